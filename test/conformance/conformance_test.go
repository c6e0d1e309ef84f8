// Package conformance_test runs one set of scenarios against each language's
// client, on real servers, through a proxy that delays, stalls and drops
// connections.
package conformance_test

import (
	"os/exec"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/devcluster"
	"github.com/cinderholt/meridian/test/conformance/typescripttest"
)

const region = "us-east"

var scenarios = map[string]func(*fixture){
	"TryAcquireExcludes":            checkTryAcquireExcludes,
	"WaitersAreGrantedInOrder":      checkWaitersAreGrantedInOrder,
	"MultiLockIsAtomic":             checkMultiLockIsAtomic,
	"Election":                      checkElection,
	"CloseFreesLocks":               checkCloseFreesLocks,
	"RevokedGatewayIsRejected":      checkRevokedGatewayIsRejected,
	"InvalidInput":                  checkInvalidInput,
	"ForcedReleaseEndsGrant":        checkForcedReleaseEndsGrant,
	"DeadlineCountsFromSendTime":    checkDeadlineCountsFromSendTime,
	"LossPrecedesNextGrant":         checkLossPrecedesNextGrant,
	"LossIsFinal":                   checkLossIsFinal,
	"LateResponseIsNotDelivered":    checkLateResponseIsNotDelivered,
	"LateEventIsNotDelivered":       checkLateEventIsNotDelivered,
	"RetryReturnsSameToken":         checkRetryReturnsSameToken,
	"LostEventIsRecovered":          checkLostEventIsRecovered,
	"RetriedReleaseKeepsNextHolder": checkRetriedReleaseKeepsNextHolder,
	"CancelRacesGrant":              checkCancelRacesGrant,
	"RefusedReleaseIsRetried":       checkRefusedReleaseIsRetried,
	"RefusedCancelIsRetried":        checkRefusedCancelIsRetried,
	"IndefiniteRefusalIsCanceled":   checkIndefiniteRefusalIsCanceled,
	"LaterIncarnationEndsGrants":    checkLaterIncarnationEndsGrants,
	"LostSessionsEndCalls":          checkLostSessionsEndCalls,
	"EarlierIncarnationIsIgnored":   checkEarlierIncarnationIsIgnored,
	"ReconnectKeepsState":           checkReconnectKeepsState,
	"PrefixWatchResumes":            checkPrefixWatchResumes,
	"GatewayReportsStaleWatch":      checkGatewayReportsStaleWatch,
	"CutOffWatchesAreStale":         checkCutOffWatchesAreStale,
	"FailoverKeepsLocks":            checkFailoverKeepsLocks,
	"StalledSocketIsReplaced":       checkStalledSocketIsReplaced,
	"EveryAddressIsDialed":          checkEveryAddressIsDialed,
	"BusyGatewayIsAwaited":          checkBusyGatewayIsAwaited,
	"SilentAttemptIsAbandoned":      checkSilentAttemptIsAbandoned,
	"SlowGatewayIsKept":             checkSlowGatewayIsKept,
	"ConnectWaitsWithBackoff":       checkConnectWaitsWithBackoff,
	"OtherAuthorityEndsWatch":       checkOtherAuthorityEndsWatch,
	"OtherAuthorityEndsCalls":       checkOtherAuthorityEndsCalls,
	"IdleAttachmentIsNotRenewed":    checkIdleAttachmentIsNotRenewed,
	"OutageIsReported":              checkOutageIsReported,
	"SlowResponseIsUsed":            checkSlowResponseIsUsed,
	"UnansweredRequestIsSentAgain":  checkUnansweredRequestIsSentAgain,
	"RepeatedExpiryIsReported":      checkRepeatedExpiryIsReported,
}

func TestGoClient(t *testing.T) {
	t.Parallel()
	driver := filepath.Join(t.TempDir(), "godriver")
	runBuild(t, "go", "build", "-o", driver, "./godriver")
	runScenarios(t, driver)
}

func TestTypeScriptClient(t *testing.T) {
	t.Parallel()
	runScenarios(t, "node", typescripttest.BuildDriver(t))
}

func runBuild(t *testing.T, program string, arguments ...string) {
	output, err := exec.CommandContext(t.Context(), program, arguments...).CombinedOutput()
	require.NoError(t, err, "%s", output)
}

func runScenarios(t *testing.T, driverArguments ...string) {
	binary, err := devcluster.BuildBinary(t.Context(), t.TempDir())
	require.NoError(t, err)
	cluster, err := devcluster.Start(t.Context(), devcluster.Options{Binary: binary, DataDirectory: t.TempDir(), Regions: []string{region}})
	require.NoError(t, err)
	defer cluster.Stop()

	// The scenarios mostly wait for timeouts, so they are not limited to GOMAXPROCS
	// as they would be by t.Parallel.
	var group sync.WaitGroup
	for name, runScenario := range scenarios {
		group.Go(func() {
			t.Run(name, func(t *testing.T) { runScenario(newFixture(t, cluster, driverArguments)) })
		})
	}
	group.Wait()
	require.NoError(t, cluster.CheckProcesses())
}
