package lockstate

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/regional/lockstate/statepb"
)

func TestChangeOfPolicyProlongsADeadHolderOnlyByItsFreeze(t *testing.T) {
	const freezeDuration = time.Second
	for _, wasInherited := range []bool{false, true} {
		f, step := newFixture(t), &statepb.MoveStep{Namespace: testNamespace, MoveId: 5}
		f.acquire(1, "dead")
		live := f.acquire(2, "live")
		if table := f.getTable(); wasInherited {
			table.InheritedRevision = table.Revision
		}
		expiresAt := f.context.Now.Add(f.context.Drift.AddMargin(testTTL) + freezeDuration)
		f.measureTicks(testTTL / 2)
		f.applyView(5, &meridianv1.Namespace{Group: "local", Epoch: 1, TableId: 1, Move: &meridianv1.Move{Id: 5, DestinationGroup: "local", RecordsSource: true}})
		f.apply(&statepb.Command{Kind: &statepb.Command_Freeze{Freeze: step}}, &statepb.Command{Kind: &statepb.Command_OwnershipRelease{OwnershipRelease: step}})
		f.measureTicks(freezeDuration)
		require.NotZero(t, f.read(buildRenewal(2, live.Incarnation)).ValidityMs)
		residual := &meridianv1.ResidualValidity{Index: 6, DurationMs: 15_000, SourceGroup: "local"}
		f.applyView(6, &meridianv1.Namespace{Group: "local", Epoch: 1, TableId: 1, ResidualValidity: residual})
		f.applyView(7, &meridianv1.Namespace{Group: "local", Epoch: 1, TableId: 1})
		f.measureTicks(expiresAt.Sub(f.context.Now) - testTick)
		require.True(t, f.getLock("dead").Held)
		f.measureTicks(3 * testTick)
		require.False(t, f.getLock("dead").Held, "inherited: %t", wasInherited)
		f.measureTicks(testTTL/2 - 4*testTick)
		require.True(t, f.getLock("live").Held)
	}
}
