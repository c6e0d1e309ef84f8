package knownissues

import (
	"errors"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/testutil/knownissuetest"
	"github.com/cinderholt/meridian/test/simulation"
)

var warningPattern = regexp.MustCompile(`level=(?:WARN|ERROR) msg="([^"]+)"`)

// warningRecorder is a trace that keeps the servers' distinct warnings and errors.
type warningRecorder struct{ messages []string }

func (r *warningRecorder) Write(line []byte) (int, error) {
	if match := warningPattern.FindSubmatch(line); match != nil && !slices.Contains(r.messages, string(match[1])) {
		r.messages = append(r.messages, string(match[1]))
	}
	return len(line), nil
}

// expectSimulatedFailure expects that at least one seed of scenario violates simulation.CheckKnownIssue. causePattern
// must match that violation, which describes the cluster's state, followed by the servers' warnings.
// The simulated tests are not parallel, so that they starve no cluster.
func expectSimulatedFailure(t *testing.T, scenario simulation.Scenario, causePattern string) {
	t.Helper()
	const seedCount uint64 = 6
	var failure error
	for seed := uint64(0); seed < seedCount && failure == nil; seed++ {
		var warnings warningRecorder
		if violation := scenario.Run(seed, simulation.Options{Trace: &warnings}).Violation; violation != nil {
			require.Equal(t, simulation.CheckKnownIssue, violation.Check, "%s", violation)
			failure = errors.New(violation.String() + "; logged: " + strings.Join(warnings.messages, "; "))
		}
	}
	knownissuetest.ExpectFailure(t, failure, causePattern)
}

func TestRegionServesAfterALongStopOfItsPeerDuringASplit(t *testing.T) {
	expectSimulatedFailure(t, simulation.LongStopDuringSplit, "a does not serve ns0; the history of b is not registered")
}

func TestPinnedNamespaceServesAfterALongStopDuringASplit(t *testing.T) {
	expectSimulatedFailure(t, simulation.LongStopOfPinnedGroup, "the history of a is not registered")
}

func TestLockSurvivesRebootsOfAllOtherRegionsWithAMachineDownInEach(t *testing.T) {
	expectSimulatedFailure(t, simulation.RebootedPeersWithMachinesDown, `b1/replica is recovering \(awaited: \[b0\].*c1/replica is recovering \(awaited: \[c0\]`)
}

func TestTakeoverIsOnTimeAfterALongStopOfTheVoters(t *testing.T) {
	expectSimulatedFailure(t, simulation.TakeoverAfterLongStopOfVoters, `recovery \(verifying: false\) awaits the groups \[\]; ns0 has no owner`)
}

func TestGlobalRecoveryEndsWithWrongWallClocks(t *testing.T) {
	expectSimulatedFailure(t, simulation.RecoveryWithWrongWallClocks, `awaits the groups \[\]; ns0 has no owner.*has wall clocks that agree`)
}

func TestOverloadDelaysNoOtherIdentity(t *testing.T) {
	expectSimulatedFailure(t, simulation.NeighborInOrdinaryOverload, "the slowest cycle rises .* with 0 elections; logged: $")
}

func TestReturningRegionDelaysNoLocalClient(t *testing.T) {
	expectSimulatedFailure(t, simulation.LocalLatencyAtRemoteOverloadOnset, "the slowest local cycle rises .* with 0 elections; logged: $")
}

func TestSaturatedCPUsKeepTheirGoodput(t *testing.T) {
	expectSimulatedFailure(t, simulation.GoodputOnSaturatedCPUs, `the answers per phase fall from 13\d\d to \d+; logged: (the leader's machine is slow)?$`)
}

func TestRevertDuringAGlobalRecoveryEndsNoOtherLock(t *testing.T) {
	expectSimulatedFailure(t, simulation.RevertDuringGlobalRecovery, "the global log has a new ID: true")
}

func TestRetryTimeHoldsAcrossAMove(t *testing.T) {
	expectSimulatedFailure(t, simulation.MoveDuringMinimumHold, `is retained for another \d{1,3} ms`)
}

func TestWaiterBehindAPausedGatewayKeepsItsTurn(t *testing.T) {
	expectSimulatedFailure(t, simulation.OfferBehindPausedGateway, "the second has the lock: true")
}
