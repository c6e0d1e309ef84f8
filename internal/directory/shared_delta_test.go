package directory

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

// buildTakeoverDelta changes the first changedCount entries of the largest directory.
func buildTakeoverDelta(changedCount int) (*meridianv1.Directory, *peerpb.DirectoryDelta) {
	base := &meridianv1.Directory{Index: 1}
	delta := &peerpb.DirectoryDelta{Bases: []*peerpb.DirectoryPosition{GetPosition(base).ToMessage()}, Changed: &meridianv1.Directory{Index: 2}}
	for index := range protocol.MaxNamespaceCount {
		name := fmt.Sprintf("namespace-%05d", index)
		if base.Namespaces = append(base.Namespaces, &meridianv1.Namespace{Name: name, Group: "east"}); index < changedCount {
			delta.Changed.Namespaces = append(delta.Changed.Namespaces, &meridianv1.Namespace{
				Name: name, Group: "west", HomeGroup: "east", ResidualValidity: &meridianv1.ResidualValidity{Index: 2},
			})
		}
	}
	return base, delta
}

func TestOnlyADeltaOfMostEntriesIsShared(t *testing.T) {
	for changedCount, isShared := range map[int]bool{1: false, protocol.MaxNamespaceCount / 2: false, protocol.MaxNamespaceCount - 1: true} {
		base, delta := buildTakeoverDelta(changedCount)
		copied, received := ApplyDelta(base, delta), applyDelta(base, delta, true)
		require.True(t, copied.EqualVT(received))
		require.NotSame(t, delta.Changed.Namespaces[0], copied.Namespaces[0])
		require.Equal(t, isShared, delta.Changed.Namespaces[0] == received.Namespaces[0])
	}
}

func BenchmarkTakeoverDelta(b *testing.B) {
	base, delta := buildTakeoverDelta(protocol.MaxNamespaceCount)
	for _, mayShare := range []bool{false, true} {
		b.Run(fmt.Sprint("shared=", mayShare), func(b *testing.B) {
			for b.Loop() {
				applyDelta(base, delta, mayShare)
			}
		})
	}
}
