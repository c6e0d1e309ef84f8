package removalgate

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

func TestRemovalNeedsACurrentAnswerOrSilence(t *testing.T) {
	var gate Gate
	now, namespace := clock.Instant(time.Hour), &meridianv1.Namespace{Name: "orders", TableId: 1}
	current := &meridianv1.Directory{Index: 5, Namespaces: []*meridianv1.Namespace{namespace}}
	checkRemoval := func() error { return gate.CheckRemoval(current, "east", []string{"a"}, now) }
	receiveReply := func(directoryIndex uint64, obstacle string) {
		gate.ReceiveReply("a", &peerpb.HistoryRemovalReply{Group: "east", DirectoryIndex: directoryIndex, Obstacle: obstacle}, now)
	}
	require.NoError(t, checkRemoval(), "no namespace has a history")
	namespace.History = &meridianv1.HistorySettings{StartIndex: 2}
	require.ErrorContains(t, checkRemoval(), "has not yet answered")
	receiveReply(5, "")
	require.NoError(t, checkRemoval())

	current.Index, namespace.TableId = 7, 6
	require.Error(t, checkRemoval(), "the namespace has moved")
	receiveReply(5, "")
	require.Error(t, checkRemoval(), "that answer precedes the move")
	receiveReply(7, "is busy")
	now = now.Add(answerTimeout - 1)
	require.ErrorContains(t, checkRemoval(), "replica a of group east is busy")
	now++
	require.NoError(t, checkRemoval())
}
