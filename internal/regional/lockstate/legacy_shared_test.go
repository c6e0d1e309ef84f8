package lockstate

import (
	"path"
	"reflect"
	"runtime"
	"testing"
)

// TestFormat5 repeats the tests of what both sets of rules do alike. newFixture recognizes its name.
func TestFormat5(t *testing.T) {
	for _, test := range []func(*testing.T){
		TestSupersededProclaimHasNoEffect,
		TestRejectedReleaseIsFinalForItsCopies,
		TestCancelForAnEndedClientSessionDoesNotRenew,
		TestSingleUseIDStartsAtMostOneAcquisition,
		TestUsedIDStaysUsedBeyondTheRangeLimit,
		TestCounterWithGapsWorksBeyondTheRangeLimit,
		TestFullGroupRejectsOnlyCancellationsOfUnusedIDs,
		TestSingleUseCancelReleasesTheLocksThatItOmits,
		TestOmittedLocksAreReleasedInOrderOfName,
		TestCancelOfOtherLocksKeepsTheGrantWithItsID,
		TestCancelAfterAPartialReleaseKeepsLaterGrants,
		TestCancelReleasesAtMostOneAcquisitionOfARepeatedID,
		TestWaitersAreGrantedInOrderWithOneEventEach,
		TestRetryReturnsTheTokenAndDuplicateHasNoEffect,
		TestCancelReleasesAGrantThatRacedWithIt,
		TestMultiLockAcquisitionIsAtomicAndFair,
		TestReleaseToNamedSuccessor,
		TestSessionIsBoundToIdentityAndNonce,
		TestLeaseBoundsValidityAndTTL,
		TestExhaustedSequenceRejectsUntilTheNextEpoch,
		TestListingReturnsEachStableLockOnce,
		TestNoFieldExemptsADuplicateFromTheOrderingRule,
		TestExpiryWaitsForDriftAndStopsRenewals,
		TestMassExpiryHandsOnContendedLocksFirstAndSkipsEndedWaiters,
		TestWaiterThatIgnoresAProbeIsSkipped,
		TestExpiryHandsOnElectionsFirst,
		TestDisconnectedWaiterIsSkipped,
		TestForcedReleaseWaitsOutTheHolder,
		TestRepeatedElectionsExpireOnlyTheUnresponsiveSession,
		TestExpiryIsReportedOnlyOnceItIsApplied,
		TestDelayedAttachDoesNotReviveAnEndedSession,
		TestTombstonesAreDroppedOnlyAfterTheirRetention,
		TestTrimDropsOnlyTheTombstonesBelowItsIndex,
	} {
		t.Run(path.Ext(runtime.FuncForPC(reflect.ValueOf(test).Pointer()).Name())[1:], test)
	}
}
