package lockstate

import (
	"testing"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol"
)

func TestReadersShareTheSamplingWindows(t *testing.T) {
	f := newFixture(t)
	f.applyNumberedNamespaces(2 * maxSamplerCount)
	startWindows := func(identity protocol.IdentityID, firstIndex int) (count int) {
		for f.identity = identity; count < maxSamplerCount; count++ {
			query := &meridianv1.ListQuery{Kind: meridianv1.ListKind_LIST_KIND_CONTENTION, Contention: &meridianv1.ContentionQuery{}}
			if f.read(&meridianv1.Request{Operation: meridianv1.Operation_OPERATION_LIST, Namespace: getNumberedNamespace(firstIndex + count), List: query}).Status != statusOK {
				break
			}
		}
		return count
	}
	require.Equal(t, maxSamplerCount, startWindows(1, 0))
	require.Equal(t, maxSamplerCount/2, startWindows(2, maxSamplerCount))
	require.Equal(t, maxSamplerCount/2, startWindows(1, 0))
}
