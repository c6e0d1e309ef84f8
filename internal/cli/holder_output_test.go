package cli

import (
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

// openBrokenOutput returns a pipe that is full, and whose reader has exited if isClosed.
func openBrokenOutput(t *testing.T, isClosed bool) *os.File {
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = reader.Close(), writer.Close() })
	descriptor := int(writer.Fd())
	require.NoError(t, syscall.SetNonblock(descriptor, true))
	for err == nil {
		_, err = syscall.Write(descriptor, make([]byte, 512))
	}
	require.NoError(t, syscall.SetNonblock(descriptor, false))
	if isClosed {
		require.NoError(t, reader.Close())
	}
	return writer
}

func TestElectResignsDespiteBrokenStderr(t *testing.T) {
	t.Parallel()
	for name, isClosed := range map[string]bool{"blocked": false, "closed": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			record, releases := recordRequests(meridianv1.Operation_OPERATION_RELEASE)
			process := newCommandProcess(t, record, "elect", "--successor", "absent", "ns/a", "value", "--", "true")
			process.Stderr = openBrokenOutput(t, isClosed)
			require.NoError(t, process.Run())
			require.NotEmpty(t, releases)
		})
	}
}

func TestElectDoesNotWaitForBrokenOutput(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		arguments                       []string
		isClosed, isExpired, isSignaled bool
		expectedCode                    int
	}{
		"command":       {arguments: []string{"--", "sh", "-c", "exit 3"}, expectedCode: 3},
		"signal":        {isSignaled: true},
		"loss":          {isExpired: true, expectedCode: exitLockLost},
		"closed stdout": {isClosed: true, expectedCode: exitFailure},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			recordRelease, releases := recordRequests(meridianv1.Operation_OPERATION_RELEASE)
			recordRenewal, renewals := recordRequests(meridianv1.Operation_OPERATION_RENEW)
			process := newCommandProcess(t, func(request *meridianv1.Request, response *meridianv1.Response) {
				recordRelease(request, response)
				recordRenewal(request, response)
				if test.isExpired {
					response.Renewals = []uint64{0}
				}
			}, append([]string{"elect", "ns/a", "value"}, test.arguments...)...)
			output := openBrokenOutput(t, test.isClosed)
			process.Stdout, process.Stderr = output, output
			require.NoError(t, process.Start())
			if test.isSignaled {
				require.Eventually(t, func() bool { return len(renewals) > 0 }, time.Minute, time.Millisecond)
				require.NoError(t, process.Process.Signal(syscall.SIGTERM))
			}
			_ = process.Wait()
			require.Equal(t, test.expectedCode, process.ProcessState.ExitCode())
			require.True(t, test.isExpired || len(releases) > 0, "elect did not resign")
		})
	}
}
