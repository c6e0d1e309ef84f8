package regional

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

// A group that has missed some directories applies their changes in one view, which leaves most new tables pending.
func TestMoveOfAPendingTableStartsWithoutAnotherView(t *testing.T) {
	const namespaceCount = 5000
	n, serving := startViewTestNode(t)
	next := serving.CloneVT()
	next.Index += 2
	var created []*meridianv1.Namespace
	for index := range namespaceCount {
		created = append(created, &meridianv1.Namespace{
			Name: fmt.Sprintf("partition-%05d", index), Group: "east", Policy: meridianv1.Policy_POLICY_PINNED, Epoch: 1, TableId: next.Index - 1,
		})
	}
	last := created[namespaceCount-1]
	last.Move, next.Namespaces = &meridianv1.Move{Id: next.Index, DestinationGroup: "west"}, slices.Concat(created, next.Namespaces)
	n.pushDirectory(next)

	require.NotZero(t, n.replica.state.Counters().TableSlices)
	require.Len(t, n.replica.state.Tables(), len(next.Namespaces))
	require.Len(t, n.replica.leadership.moves.outgoing, 1)
	require.Equal(t, last.Name, n.replica.leadership.moves.outgoing[0].key.namespace)
}
