package cli

import (
	"cmp"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

func answerAcquireWith(status meridianv1.Status) requestHandler {
	return func(request *meridianv1.Request, response *meridianv1.Response) {
		if request.Operation == meridianv1.Operation_OPERATION_ACQUIRE {
			response.Status, response.Token = status, 0
		}
	}
}

func TestLockRunsCommandAndReleases(t *testing.T) {
	record, releases := recordRequests(meridianv1.Operation_OPERATION_RELEASE)
	output := startCommand(t, record, "lock", "ns/a", "ns/b", "--", "sh", "-c", `echo "$MERIDIAN_TOKEN $MERIDIAN_LOCK"; exit 3`).requireExit(3)
	require.Equal(t, mockTokenText+" ns/a\nns/b\n", output)
	require.NotEmpty(t, releases)
	require.Equal(t, []string{"b"}, (<-releases).AdditionalNames)
}

func TestMinHoldIsLeftToTheService(t *testing.T) {
	record, acquires := recordRequests(meridianv1.Operation_OPERATION_ACQUIRE)
	startCommand(t, record, "lock", "--min-hold", "24h", "ns/a", "--", "sh", "-c", "exit 3").requireExit(3)
	require.EqualValues(t, (24 * time.Hour).Milliseconds(), (<-acquires).MinHoldMs)
	for _, minHold := range []string{"-1s", "24h1ms"} {
		output := runCommandLine(t, nil, "lock --min-hold="+minHold+" ns/a -- echo executed", exitUsage)
		require.Contains(t, output, "must be from 0 to 24h")
	}
}

func TestRejectedLockDoesNotRunCommand(t *testing.T) {
	for status, expectedCode := range map[meridianv1.Status]int{
		meridianv1.Status_STATUS_LOCKED:             exitLocked,
		meridianv1.Status_STATUS_UNAVAILABLE:        exitUnavailable,
		meridianv1.Status_STATUS_RESOURCE_EXHAUSTED: exitResourceExhausted,
		meridianv1.Status_STATUS_NOT_FOUND:          exitNotFound,
		meridianv1.Status_STATUS_PERMISSION_DENIED:  exitPermissionDenied,
	} {
		output := runCommandLine(t, answerAcquireWith(status), "lock --try ns/a -- echo executed", expectedCode)
		require.Contains(t, output, "ns/a")
		require.NotContains(t, output, "executed")
	}
}

func TestLockWaitsForAvailabilityOnRequest(t *testing.T) {
	attemptCount := 0
	output := runCommandLine(t, func(request *meridianv1.Request, response *meridianv1.Response) {
		if attemptCount++; attemptCount == 1 {
			answerAcquireWith(meridianv1.Status_STATUS_UNAVAILABLE)(request, response)
		}
	}, "lock --wait-for-availability ns/a -- echo executed", 0)
	require.Equal(t, "executed\n", output)
}

// answerFirstGrantTooLate gives the first session less than a quarter of a TTL of 20 s, and ends it at its first renewal.
func answerFirstGrantTooLate() requestHandler {
	var firstSession uint64
	hasSecondSession := false
	return func(request *meridianv1.Request, response *meridianv1.Response) {
		if request.Operation == meridianv1.Operation_OPERATION_ACQUIRE {
			firstSession = cmp.Or(firstSession, request.SessionId)
			hasSecondSession = hasSecondSession || request.SessionId != firstSession
		}
		if !hasSecondSession {
			response.ValidityMs, response.Renewals = 4900, []uint64{0}
		}
	}
}

func TestLossBeforeTheStartOfTheCommand(t *testing.T) {
	for _, commandLine := range []string{"lock --ttl 20s --min-hold 1s ns/a", "elect --ttl 20s ns/a value"} {
		t.Run(commandLine, func(t *testing.T) {
			t.Parallel()
			output := runCommandLine(t, answerFirstGrantTooLate(), commandLine+" -- echo executed", exitLockLost)
			require.Contains(t, output, "the command was not started")
			require.NotRegexp(t, "executed|terminated|incomplete work|--min-hold", output)

			output = runCommandLine(t, answerFirstGrantTooLate(), commandLine+" --wait-for-availability -- echo executed", 0)
			require.Equal(t, 1, strings.Count(output, "executed"))
		})
	}
}

func TestTimeoutBoundsOnlyTheWaitForTheLock(t *testing.T) {
	t.Parallel()
	running := startCommand(t, nil, "lock", "--timeout", "2s", "ns/a", "--", "sleep", "2.5")
	output := runCommandLine(t, answerAcquireWith(meridianv1.Status_STATUS_QUEUED), "lock --timeout 2s ns/a -- true", exitTimeout)
	require.Contains(t, output, "timed out after 2s")
	running.requireExit(0)
}

func TestSignalEndsWaitForLock(t *testing.T) {
	record, acquires := recordRequests(meridianv1.Operation_OPERATION_ACQUIRE)
	process := startCommand(t, func(request *meridianv1.Request, response *meridianv1.Response) {
		answerAcquireWith(meridianv1.Status_STATUS_QUEUED)(request, response)
		record(request, response)
	}, "lock", "ns/a", "--", "echo", "executed")
	<-acquires
	require.NoError(t, process.Process.Signal(syscall.SIGINT))
	require.Empty(t, process.requireExit(-1))
	require.Equal(t, syscall.SIGINT, process.ProcessState.Sys().(syscall.WaitStatus).Signal())
}

func TestIgnoredInterruptDoesNotEndWaitForLock(t *testing.T) {
	t.Parallel()
	var isAvailable atomic.Bool
	record, acquires := recordRequests(meridianv1.Operation_OPERATION_ACQUIRE)
	process := newCommandProcess(t, func(request *meridianv1.Request, response *meridianv1.Response) {
		if !isAvailable.Load() {
			answerAcquireWith(meridianv1.Status_STATUS_UNAVAILABLE)(request, response)
			record(request, response)
		}
	}, "lock", "--wait-for-availability", "ns/a", "--", "sh", "-c", "exit 3")
	process.Path, process.Args = "/bin/sh", append([]string{"sh", "-c", `trap '' INT; exec "$0" "$@"`}, process.Args...)
	require.NoError(t, process.Start())
	<-acquires
	require.NoError(t, process.Process.Signal(syscall.SIGINT))
	time.Sleep(300 * time.Millisecond) // The signal must precede the grant.
	isAvailable.Store(true)
	require.EqualError(t, process.Wait(), "exit status 3")
}

func TestExpiredSessionEndsHolder(t *testing.T) {
	t.Parallel()
	expireSession := func(_ *meridianv1.Request, response *meridianv1.Response) { response.Renewals = []uint64{0} }
	leader := startCommand(t, expireSession, "elect", "ns/a", "value")
	var hasStarted atomic.Bool
	holder := startCommand(t, func(request *meridianv1.Request, response *meridianv1.Response) {
		if hasStarted.Load() {
			expireSession(request, response)
		}
	}, "lock", "--wait-for-availability", "ns/a", "--", "sh", "-c", "echo started; exec sleep 50")
	holder.readLine()
	hasStarted.Store(true)
	require.Regexp(t, "^meridian: ns/a: .*the command was terminated", holder.requireExit(exitLockLost))
	leader.requireExit(exitLockLost)
}

// No renewal is valid for the 5 s that are a quarter of the TTL.
func TestCommandSurvivesReductionOfDelegationDuration(t *testing.T) {
	t.Parallel()
	runCommandLine(t, func(request *meridianv1.Request, response *meridianv1.Response) {
		response.ValidityMs, response.Admin = 4900, &meridianv1.AdminResponse{Directory: &meridianv1.Directory{DurationMs: 5000}}
		if request.Operation == meridianv1.Operation_OPERATION_ACQUIRE {
			response.ValidityMs = 10_000
		}
	}, "lock --ttl 20s ns/a -- sleep 7", 0)
}

// The grant has just more than a quarter of the TTL left, so the command starts.
func TestWaiterSurvivesAnEarlierReductionOfDelegationDuration(t *testing.T) {
	t.Parallel()
	runCommandLine(t, func(request *meridianv1.Request, response *meridianv1.Response) {
		response.ValidityMs, response.Admin = 5600, &meridianv1.AdminResponse{Directory: &meridianv1.Directory{DurationMs: 7000}}
		if read := request.Admin.GetGetDirectory(); read != nil && !read.Cached {
			response.Status = meridianv1.Status_STATUS_UNAVAILABLE // There is no global majority.
		}
	}, "lock --ttl 20s ns/a -- sleep 2", 0)
}

// Each renewal is valid for less than a quarter of the TTL.
func TestCommandRunsInAFastNamespace(t *testing.T) {
	t.Parallel()
	runCommandLine(t, func(_ *meridianv1.Request, response *meridianv1.Response) {
		response.ValidityMs, response.Admin = 3200, &meridianv1.AdminResponse{Directory: &meridianv1.Directory{
			DurationMs: 15_000, Namespaces: []*meridianv1.Namespace{{Name: "ns", Policy: meridianv1.Policy_POLICY_FAST}},
		}}
	}, "lock --ttl 15s ns/a -- sleep 1", 0)
}

// The directory has the longer duration before any renewal does.
func TestCommandSurvivesRestorationOfDelegationDuration(t *testing.T) {
	t.Parallel()
	durationMs := uint32(8000)
	runCommandLine(t, func(request *meridianv1.Request, response *meridianv1.Response) {
		response.ValidityMs, response.Admin = 4900, &meridianv1.AdminResponse{Directory: &meridianv1.Directory{DurationMs: durationMs}}
		if request.Operation == meridianv1.Operation_OPERATION_ADMIN {
			durationMs = 20_000
		}
	}, "lock --ttl 20s ns/a -- sleep 6", 0)
}

func TestElectResignsOnSignal(t *testing.T) {
	for candidate, expectedSuccessor := range map[string]string{"green": "green", "red": ""} {
		record, releases := recordRequests(meridianv1.Operation_OPERATION_RELEASE)
		process := startCommand(t, func(request *meridianv1.Request, response *meridianv1.Response) {
			response.Page = &meridianv1.ListPage{Waiters: []*meridianv1.WaiterState{{Name: "a", Label: candidate}}}
			record(request, response)
		}, "elect", "--successor", "green", "ns/a", "value")
		require.Equal(t, mockTokenText, process.readLine())
		require.Empty(t, releases)
		require.NoError(t, process.Process.Signal(syscall.SIGTERM))
		process.requireExit(0)
		require.NotEmpty(t, releases)
		require.Equal(t, expectedSuccessor, (<-releases).Successor)
	}
}

func TestInvalidCommandLinesNameTheCause(t *testing.T) {
	record, adminRequests := recordRequests(meridianv1.Operation_OPERATION_ADMIN)
	for commandLine, expected := range map[string]string{
		"get --endpoints= ns/a":                         `eval "$(meridian dev env --region us-east)"`,
		"get name":                                      "NAMESPACE/NAME",
		"get --timeout -1s ns/a":                        "--timeout (-1s)",
		"lock ns/a true":                                "-- COMMAND",
		"lock ns/a --":                                  "COMMAND must follow",
		"lock --ttl 1ms ns/a -- true":                   "1ms",
		"lock ns/a other/b -- true":                     "one namespace",
		"elect ns/a":                                    "2 arg(s)",
		"validate ns/a 0x10":                            `token ("0x10")`,
		"force-release --token= ns/a":                   `token ("")`,
		"namespace rename":                              "unknown command",
		"namespace move ns":                             "--to REGION",
		"namespace set-policy ns strict":                `policy ("strict")`,
		"member remove --group= node":                   "exactly one of",
		"delegation set-duration 15":                    "unit",
		"attest destroyed --region east":                "TWO HOLDERS",
		"attest destroyed --region east --confirm west": "--confirm east",
		"attest disk-current node --role voter":         "LOSES ALL OF ITS LOCKS",
	} {
		require.Contains(t, runCommandLine(t, record, commandLine, exitUsage), expected, commandLine)
	}
	require.Empty(t, adminRequests)
	runCommandLine(t, nil, "lock ns/a -- missing-command", exitCommandNotFound)
	runCommandLine(t, nil, "lock ns/a -- ./lock.go", exitCannotExecute)
}
