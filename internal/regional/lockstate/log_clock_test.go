package lockstate

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/regional/lockstate/statepb"
)

const minHold = time.Minute

func buildAcquireWithHold(sessionID uint64) *meridianv1.Request {
	request := buildAcquire(sessionID, false, "job")
	request.MinHoldMs = clock.ToMilliseconds(minHold)
	return request
}

// A leader that has restarted has lost the time since the last entry. Its successor has not.
func TestSuccessorOfALateLeaderShortensNoHold(t *testing.T) {
	successor := newFixture(t)
	successor.context.Now = successor.context.Now.Add(time.Hour)
	restarted := successor.newLeader()
	token := restarted.write(buildAcquireWithHold(1)).Token
	require.Equal(t, statusOK, restarted.write(buildRelease(1, token, "job")).Status)

	successor.catchUpWith(restarted)
	successor.state.StartLeading(successor.context.Now)
	successor.runFor(successor.context.Drift.AddMargin(minHold) - time.Second)
	require.Equal(t, statusLocked, successor.write(buildAcquireWithHold(2)).Status)
	successor.runFor(2 * time.Second)
	require.Equal(t, statusOK, successor.write(buildAcquireWithHold(2)).Status)
}

func TestIdleGroupLogsItsTimeOnlyDuringAHold(t *testing.T) {
	f := newFixture(t)
	countEntries := func(duration time.Duration) int {
		previousCount := len(f.entries)
		for range duration / time.Second {
			if f.context.Now = f.context.Now.Add(time.Second); f.state.NeedsClockEntry(f.context) {
				f.apply()
			}
		}
		return len(f.entries) - previousCount
	}
	require.Zero(t, countEntries(minHold))
	f.write(buildAcquireWithHold(1))
	require.InDelta(t, int(minHold/clockEntryInterval), countEntries(2*minHold), 6)
	require.Zero(t, countEntries(minHold))
}

// A cluster that is rebuilt without a backup gives its namespaces the epoch 1 again.
func TestRebuiltClusterOutlastsTheHoldsOfItsPredecessor(t *testing.T) {
	f := newFixture(t)
	view := &meridianv1.Directory{
		LogId: 2, DurationMs: 15_000, MayReplaceCluster: true, Groups: []*meridianv1.Group{{Name: "local"}},
		Recovery: &meridianv1.Recovery{},
	}
	applyViewAfter := func(duration time.Duration) {
		f.context.Now, view.Index = f.context.Now.Add(duration), view.Index+1
		f.apply(&statepb.Command{Kind: &statepb.Command_ApplyView{ApplyView: BuildView(view, "local")}})
	}
	applyViewAfter(time.Hour)
	view.Recovery = nil
	applyViewAfter(time.Hour)
	f = f.newLeader()
	view.Namespaces = []*meridianv1.Namespace{
		{Name: testNamespace, Group: "local", Policy: meridianv1.Policy_POLICY_ANY_PEER, Epoch: 1, TableId: 3},
	}
	applyViewAfter(minHold)
	require.Equal(t, statusLocked, f.write(buildAcquireWithHold(1)).Status)
	f.context.Now = f.context.Now.Add(minHold / 4)
	require.Equal(t, statusOK, f.write(buildAcquireWithHold(1)).Status)
}
