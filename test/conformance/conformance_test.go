// Package conformance_test runs one set of scenarios against each language's
// client, on real servers, through a proxy that delays, stalls and drops
// connections.
package conformance_test

import (
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/devcluster"
	"github.com/cinderholt/meridian/test/conformance/drivertest"
)

const region = "us-east"

var scenarios = map[string]func(*fixture){
	"TryAcquireExcludes":               checkTryAcquireExcludes,
	"WaitersAreGrantedInOrder":         checkWaitersAreGrantedInOrder,
	"MultiLockIsAtomic":                checkMultiLockIsAtomic,
	"LongTTL":                          checkLongTTL,
	"MinimumHold":                      checkMinimumHold,
	"Election":                         checkElection,
	"CloseFreesLocks":                  checkCloseFreesLocks,
	"RevokedGatewayIsRejected":         checkRevokedGatewayIsRejected,
	"RevocationMatchesIssuerAndChain":  checkRevocationMatchesIssuerAndChain,
	"IntermediateIsEnoughToTrust":      trustCase{caFile: "intermediate", isAccepted: true}.checkOutcome,
	"UnusedRevokedAuthorityIsIgnored":  trustCase{caFile: "root other", listed: "other", extra: "other", isAccepted: true}.checkOutcome,
	"RevokedRootIsRejected":            trustCase{caFile: "root other", listed: "root"}.checkOutcome,
	"RevokedRootEndsItsIntermediate":   trustCase{caFile: "intermediate root other", listed: "root"}.checkOutcome,
	"RevokedIntermediateOfCAFile":      trustCase{caFile: "intermediate root", listed: "intermediate"}.checkOutcome,
	"EmptyTrustSetRejectsAll":          trustCase{caFile: "intermediate root", listed: "root"}.checkOutcome,
	"RootOutlastsItsRevokedCopy":       trustCase{caFile: "copy root", listed: "copy", isAccepted: true}.checkOutcome,
	"RootOutlastsTheIssuerOfItsCopy":   trustCase{caFile: "intermediate copy root other", listed: "other", omitsIntermediate: true, isAccepted: true}.checkOutcome,
	"CopyWithoutItsRootIsRevoked":      trustCase{caFile: "intermediate copy other", listed: "other"}.checkOutcome,
	"ExpiredCopyHidesNoRevocation":     trustCase{caFile: "root", listed: "intermediate", extra: "expired"}.checkOutcome,
	"ElectorOutlastsInvalidGateway":    checkElectorOutlastsInvalidGateway,
	"RevocationOutlastsItsFile":        checkRevocationOutlastsItsFile,
	"RevokedGatewayEndsWaits":          checkRevokedGatewayEndsWaits,
	"PartialRotationKeepsCredentials":  checkPartialRotationKeepsCredentials,
	"TraditionalKeyFormatsAreRead":     checkTraditionalKeyFormatsAreRead,
	"ByteOrderMarksAreIgnored":         checkByteOrderMarksAreIgnored,
	"OneFileHasCertificateAndKey":      checkOneFileHasCertificateAndKey,
	"StalledFileBlocksNoReconnection":  checkStalledFileBlocksNoReconnection,
	"DamagedAuthorityKeepsCredentials": checkDamagedAuthorityKeepsCredentials,
	"RejectedAgentEndsWaits":           checkRejectedAgentEndsWaits,
	"ClientReturnsToItsAgent":          checkClientReturnsToItsAgent,
	"AgentReleasesOnExit":              checkAgentReleasesOnExit,
	"AgentReleasesAnAbandonedSession":  checkAgentReleasesAnAbandonedSession,
	"RejectedCertificateEndsConnect":   checkRejectedCertificateEndsConnect,
	"InvalidInput":                     checkInvalidInput,
	"ShorterDurationReducesTTL":        checkShorterDurationReducesTTL,
	"DefaultTTLWorksInAFastNamespace":  checkDefaultTTLWorksInAFastNamespace,
	"ForcedReleaseEndsGrant":           checkForcedReleaseEndsGrant,
	"DeadlineCountsFromSendTime":       checkDeadlineCountsFromSendTime,
	"LossPrecedesNextGrant":            checkLossPrecedesNextGrant,
	"LossIsFinal":                      checkLossIsFinal,
	"LateResponseIsNotDelivered":       checkLateResponseIsNotDelivered,
	"RetryReturnsSameToken":            checkRetryReturnsSameToken,
	"LostEventIsRecovered":             checkLostEventIsRecovered,
	"RetriedReleaseKeepsNextHolder":    checkRetriedReleaseKeepsNextHolder,
	"CancelRacesGrant":                 checkCancelRacesGrant,
	"RejectedReleaseIsRetried":         checkRejectedReleaseIsRetried,
	"RejectedCancelIsRetried":          checkRejectedCancelIsRetried,
	"IndefiniteRejectionIsCanceled":    checkIndefiniteRejectionIsCanceled,
	"LaterIncarnationEndsGrants":       checkLaterIncarnationEndsGrants,
	"LostSessionsEndCalls":             checkLostSessionsEndCalls,
	"EarlierIncarnationIsIgnored":      checkEarlierIncarnationIsIgnored,
	"ReconnectKeepsState":              checkReconnectKeepsState,
	"PrefixWatchResumes":               checkPrefixWatchResumes,
	"GatewayReportsStaleWatch":         checkGatewayReportsStaleWatch,
	"PushedStatesConfirmNoWatch":       checkPushedStatesConfirmNoWatch,
	"PushedStatesDelayNoFailover":      checkPushedStatesDelayNoFailover,
	"SlowResponseFrameCausesAFailover": checkSlowResponseFrameCausesAFailover,
	"CutOffWatchesAreStale":            checkCutOffWatchesAreStale,
	"FailoverKeepsLocks":               checkFailoverKeepsLocks,
	"StalledSocketIsReplaced":          checkStalledSocketIsReplaced,
	"EveryAddressIsDialed":             checkEveryAddressIsDialed,
	"BusyGatewayIsAwaited":             checkBusyGatewayIsAwaited,
	"UnresponsiveAttemptIsAbandoned":   checkUnresponsiveAttemptIsAbandoned,
	"StalledAttemptIsOvertaken":        checkStalledAttemptIsOvertaken,
	"HangingLookupLosesNoLock":         checkHangingLookupLosesNoLock,
	"StandbyKeepsLockAndWaiter":        checkStandbyKeepsLockAndWaiter,
	"RevokedStandbyIsNotUsed":          checkRevokedStandbyIsNotUsed,
	"SlowGatewayIsKept":                checkSlowGatewayIsKept,
	"ConnectWaitsWithBackoff":          checkConnectWaitsWithBackoff,
	"OtherAuthorityEndsWatch":          checkOtherAuthorityEndsWatch,
	"OneRejectedGatewayEndsNoWait":     checkOneRejectedGatewayEndsNoWait,
	"OtherAuthorityEndsCalls":          checkOtherAuthorityEndsCalls,
	"IdleNamespaceSessionIsNotRenewed": checkIdleNamespaceSessionIsNotRenewed,
	"LateFirstResponseIsRenewedAtOnce": checkLateFirstResponseIsRenewedAtOnce,
	"RemoteOwnerIsRenewedMoreOften":    checkRemoteOwnerIsRenewedMoreOften,
	"OutageIsReported":                 checkOutageIsReported,
	"UnansweredRequestIsSentAgain":     checkUnansweredRequestIsSentAgain,
	"RepeatedExpiryIsReported":         checkRepeatedExpiryIsReported,
}

// buildDrivers returns the executables by language. It precedes the start of a cluster, because
// the builds would take the CPU time of timed scenarios.
func buildDrivers(t *testing.T) map[string]string {
	driverPaths := map[string]string{"go": filepath.Join(t.TempDir(), "godriver")}
	output, err := exec.CommandContext(t.Context(), "go", "build", "-o", driverPaths["go"], "./godriver").CombinedOutput()
	require.NoError(t, err, "%s", output)
	for _, language := range drivertest.ListLanguages(t) {
		driverPaths[language] = drivertest.BuildDriver(t, language)
	}
	return driverPaths
}

func TestClients(t *testing.T) {
	binary, err := devcluster.BuildBinary(t.Context(), t.TempDir())
	require.NoError(t, err)
	driverPaths := buildDrivers(t)
	cluster, err := devcluster.Start(t.Context(), devcluster.Options{Binary: binary, DataDirectory: t.TempDir(), Regions: []string{region}})
	require.NoError(t, err)
	defer cluster.Stop()

	// The subtests mostly wait for timeouts, so they are not limited to GOMAXPROCS
	// as they would be by t.Parallel.
	var group sync.WaitGroup
	for language, driverPath := range driverPaths {
		startSubtest := func(name string, run func(*testing.T)) { group.Go(func() { t.Run(language+"/"+name, run) }) }
		for name, runScenario := range scenarios {
			startSubtest(name, func(t *testing.T) { runScenario(newFixture(t, cluster, binary, []string{driverPath})) })
		}
		for name, runScenario := range modeScenarios {
			if slices.Contains(languagesWithModes, language) {
				startSubtest(name, func(t *testing.T) { runScenario(newFixture(t, cluster, binary, []string{driverPath})) })
			}
		}
		if slices.Contains(datagramLanguages, language) && runtime.GOOS == "linux" {
			startSubtest("LostDatagramsAreRepeated", func(t *testing.T) {
				checkLostDatagramsAreRepeated(newFixture(t, cluster, binary, []string{driverPath}))
			})
		}
		for name, file := range readVectorFiles(t) {
			startSubtest("Vectors/"+name, func(t *testing.T) { runVectors(t, driverPath, file) })
		}
		for name, arguments := range fenceDrivers[language] {
			startSubtest("Fence/"+name, func(t *testing.T) { runFenceScenario(t, arguments...) })
		}
	}
	group.Wait()
	require.NoError(t, cluster.CheckProcesses())
}
