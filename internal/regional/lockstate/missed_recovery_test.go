package lockstate

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/regional/lockstate/statepb"
)

// A group that returns to a disk from before a global recovery never applies its barrier round.
func TestNewNamespaceAfterAMissedRecoveryOutlastsLostHolds(t *testing.T) {
	f := newFixture(t)
	view := &meridianv1.Directory{LogId: 2, Index: 1, DurationMs: 15_000, MayReplaceCluster: true, Groups: []*meridianv1.Group{{Name: "local"}}}
	f.apply(&statepb.Command{Kind: &statepb.Command_ApplyView{ApplyView: BuildView(view, "local")}})
	f.context.Now = f.context.Now.Add(time.Hour)
	f.apply(&statepb.Command{Kind: &statepb.Command_StartHistory{StartHistory: 9}})
	view.Index, view.Namespaces = 2, []*meridianv1.Namespace{
		{Name: testNamespace, Group: "local", Policy: meridianv1.Policy_POLICY_ANY_PEER, Epoch: 1, TableId: 2},
	}
	f.apply(&statepb.Command{Kind: &statepb.Command_ApplyView{ApplyView: BuildView(view, "local")}})
	require.Equal(t, statusLocked, f.write(buildAcquireWithHold(1)).Status)
}
