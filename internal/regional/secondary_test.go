package regional

import (
	"testing"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

func isCopyMessage(envelope *peerpb.Envelope) bool {
	return envelope.GetCopyChunk() != nil || envelope.GetCopyReply() != nil
}

func TestOnlyARegisteredLogSendsOrAcceptsChunks(t *testing.T) {
	for _, isRegistered := range []bool{true, false} {
		for _, namespace := range []*meridianv1.Namespace{
			{Group: "east", Secondary: &meridianv1.Secondary{Group: "west", Id: 1}},
			{Group: "west", Secondary: &meridianv1.Secondary{Group: "east", Id: 1}},
		} {
			n, serving := startViewTestNode(t)
			n.replica.leadership.copies.ensureLink("west").leader = "b"
			namespace.Name, namespace.Policy, namespace.Epoch, namespace.TableId = "books", meridianv1.Policy_POLICY_FAST, 1, 6
			next := serving.CloneVT()
			if next.Index, next.Namespaces = 6, []*meridianv1.Namespace{namespace}; !isRegistered {
				next.Groups[0].HistoryId++
			}
			n.pushDirectory(next)
			chunk := &peerpb.CopyChunk{Namespace: "books", SecondaryId: 1, Index: 1, IsLastPiece: true, SourceNode: "b"}
			n.replica.Receive(&peerpb.Envelope{From: "b", GlobalLogId: next.LogId, Body: &peerpb.Envelope_CopyChunk{CopyChunk: chunk}})
			n.pushDirectory(next)
			require.Equal(t, isRegistered, n.copyMessageCount > 0, namespace)
		}
	}
}
