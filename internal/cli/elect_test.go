package cli

import (
	"bufio"
	"io"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

func isValidityProbe(request *meridianv1.Request) bool {
	return strings.HasPrefix(request.Name, "validity-probe/")
}

func TestElectEndsItsOutputOneStopTimeoutBeforeItResigns(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		sharesStderr, isSignaled bool
		validityMs               uint32
	}{
		"signal":                    {isSignaled: true, validityMs: 300_000},
		"signal with shared stderr": {isSignaled: true, sharesStderr: true, validityMs: 300_000},
		"approaching deadline":      {validityMs: 125_000},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			startedAt := time.Now()
			record, releases := recordRequests(meridianv1.Operation_OPERATION_RELEASE)
			process := newCommandProcess(t, func(request *meridianv1.Request, response *meridianv1.Response) {
				if response.ValidityMs = 300_000; isValidityProbe(request) {
					return
				}
				record(request, response)
				response.ValidityMs = test.validityMs
				if request.Operation == meridianv1.Operation_OPERATION_RENEW && !test.isSignaled {
					response.ValidityMs = 1000
				}
			}, "elect", "--ttl", "5m", "--stop-timeout", "2m", "ns/a", "value")
			stdout, err := process.StdoutPipe()
			require.NoError(t, err)
			if process.stdout = bufio.NewReader(stdout); test.sharesStderr {
				process.Stderr = process.Stdout
			}
			require.NoError(t, process.Start())
			if test.isSignaled {
				process.readLine()
				require.NoError(t, process.Process.Signal(syscall.SIGTERM))
			}
			_, err = io.ReadAll(process.stdout)
			require.NoError(t, err)
			require.Empty(t, releases)
			require.Less(t, time.Since(startedAt), time.Minute, "only the test's timeout has ended the output")
			require.NoError(t, process.Process.Kill())
			process.requireExit(-1)
		})
	}
}

func TestElectRejectsAStopTimeoutThatDoesNotFit(t *testing.T) {
	t.Parallel()
	require.Contains(t, runCommandLine(t, nil, "elect --stop-timeout 6s ns/a value", exitUsage), "half of --ttl (10s)")
	limitValidity := func(request *meridianv1.Request, response *meridianv1.Response) {
		response.ValidityMs = 35_000
		assert.True(t, request.Operation != meridianv1.Operation_OPERATION_ACQUIRE || isValidityProbe(request), "the command has campaigned")
	}
	require.Contains(t, runCommandLine(t, limitValidity, "elect --ttl 1m --stop-timeout 20s ns/a value", exitUsage), "a grant in namespace ns is valid")

	shortenLaterValidity := func(request *meridianv1.Request, response *meridianv1.Response) {
		if isValidityProbe(request) {
			response.ValidityMs = 60_000
		}
	}
	output := runCommandLine(t, shortenLaterValidity, "elect --ttl 1m --stop-timeout 20s ns/a value", exitLockLost)
	require.Contains(t, output, "--stop-timeout (20s)")
	require.NotContains(t, output, mockTokenText)
}

func TestElectWaitsBeforeItResignsByDefault(t *testing.T) {
	t.Parallel()
	record, releases := recordRequests(meridianv1.Operation_OPERATION_RELEASE)
	process := startCommand(t, record, "elect", "ns/a", "value")
	process.readLine()
	signaledAt := time.Now()
	require.NoError(t, process.Process.Signal(syscall.SIGTERM))
	<-releases
	require.GreaterOrEqual(t, time.Since(signaledAt), 500*time.Millisecond)
	process.requireExit(0)
}

// The time from the deadline to the next term is an allowance for clock drift, which may be near 0.
func TestElectEndsItsOutputOneDefaultStopTimeoutBeforeItsDeadline(t *testing.T) {
	t.Parallel()
	// Each response leaves time for its successor, but after the first 3 s not for the stop timeout.
	output := runCommandLine(t, func(request *meridianv1.Request, response *meridianv1.Response) {
		if response.ValidityMs = 3000; request.Operation == meridianv1.Operation_OPERATION_RENEW {
			response.ValidityMs = 490
		}
	}, "elect ns/a value", exitLockLost)
	require.Contains(t, output, mockTokenText)
	require.Contains(t, output, "--stop-timeout (500ms)")
}
