package regional

import (
	"testing"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/regional/lockstate"
)

func TestTableMovesOnlyToAGroupThatReadsItsFormat(t *testing.T) {
	for _, version := range []uint32{lockstate.LatestVersion, lockstate.LatestVersion - 1} {
		n, _ := startViewTestNode(t)
		source, isReadable := n.replica, version == lockstate.LatestVersion
		source.leadership.pendingCommands = nil
		source.acceptor.globalLeader, source.acceptor.announcedAt = "a", n.now
		outgoing := &outgoingMove{
			move: &meridianv1.Move{DestinationGroup: "west"}, table: source.state.Tables()[0],
			stream: &exportStream{isComplete: true, destinationVersion: version},
		}
		source.queueOutcome(outgoing, false, n.now)
		require.Len(t, source.leadership.pendingCommands, 1)
		require.Equal(t, isReadable, source.leadership.pendingCommands[0].GetOwnershipRelease() != nil)

		outgoing.stream.isComplete = false // An earlier format rejects the first chunk.
		require.Equal(t, !isReadable, outgoing.getStallCause() == meridianv1.AbortCause_ABORT_CAUSE_DESTINATION_OUTDATED)
	}
}
