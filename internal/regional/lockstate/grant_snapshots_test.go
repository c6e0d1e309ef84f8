package lockstate

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// The other replicas have restarted too, so no fetch finds the block.
func TestRestartDuringAStallLeavesNoGapInTheHistory(t *testing.T) {
	owner := newCopyFixture(t)
	f := newHistoryFixture(t, owner.fixture)
	owner.namespace.History = newHistorySettings()
	f.apply(owner.buildView("owner", owner.namespace))
	f.archiveGrants(f.context.Index)
	owner.send(fromRemote, buildAcquire(1, false, "uncopied"))
	held := owner.outputs[owner.send(fromLocal, buildAcquire(2, false, "local"))]
	owner.send(fromLocal, buildRelease(2, held.Token, "local"))
	f.archiveGrants(f.context.Index)

	for range 2 {
		owner.replaceLeader(owner.restoreSnapshot())
		f.apply()
		require.Empty(t, f.archiveGrants(f.context.Index), "a takeover would still undo the grants")
	}
	owner.synchronize()
	require.Equal(t, []string{"GAP_CAUSE_NOT_ENABLED", "uncopied session-b END_CAUSE_UNSPECIFIED", "local session-c END_CAUSE_RELEASED"}, f.listHistory())
}

func TestSnapshotKeepsTheBlockThatItCloses(t *testing.T) {
	f := newHistoryFixture(t, newFixture(t))
	f.enableHistory()
	f.write(buildRelease(1, f.acquire(1, "a").Token, "a"))
	f.state = f.restoreSnapshot()
	require.Equal(t, []string{"a", "a"}, f.archiveGrants(0))
}
