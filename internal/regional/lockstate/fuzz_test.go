package lockstate

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol"
)

// FuzzValidRequests checks that no request that a gateway admits makes a replica
// panic, or leaves a state whose snapshot cannot be restored.
func FuzzValidRequests(fuzzer *testing.F) {
	const token = 1<<protocol.SequenceBits + 2
	seed := &meridianv1.RequestFrame{Requests: []*meridianv1.Request{
		buildAcquire(1, true, "0", "a"), buildAcquire(2, true, "a"), buildAcquire(1, true, "a", "b"), buildRenewal(1, token-1),
		{Operation: meridianv1.Operation_OPERATION_PROCLAIM, SessionId: 1, Name: "a", Token: token, Value: []byte("value")},
		{Operation: meridianv1.Operation_OPERATION_RELEASE, SessionId: 1, Name: "a", Token: token, Successor: getSessionLabel(2)},
		{Operation: meridianv1.Operation_OPERATION_LIST, List: &meridianv1.ListQuery{Kind: meridianv1.ListKind_LIST_KIND_WAITERS, PageToken: "1.0.2.1"}},
		{Operation: meridianv1.Operation_OPERATION_CANCEL, SessionId: 1, Name: "b", AcquireId: 3},
		{Operation: meridianv1.Operation_OPERATION_FORCE_RELEASE, Name: "a"},
		{Operation: meridianv1.Operation_OPERATION_CLOSE_SESSION, SessionId: 2},
	}}
	for commandCount := range uint8(8) {
		fuzzer.Add(commandCount*30, protocol.Marshal(seed))
	}
	fuzzer.Fuzz(func(t *testing.T, commandCount uint8, encoded []byte) {
		var frame meridianv1.RequestFrame
		if frame.UnmarshalVT(encoded) != nil {
			return
		}
		f := newFixture(t)
		f.applyRandomCommands(rand.New(rand.NewPCG(uint64(commandCount), 0)), int(commandCount))
		for _, request := range frame.Requests {
			switch f.buildBatch(request); { // It sets the ID, the namespace and attach.
			case protocol.ValidateRequest(request) != nil:
			case protocol.IsLogged(request.Operation):
				f.write(request)
			default:
				f.read(request)
			}
		}
		restored, err := Restore(encodeSnapshot(t, f.state), 1)
		require.NoError(t, err)
		require.Equal(t, dumpTable(t, f.getTable()), dumpTable(t, restored.tables[0]))
		require.Equal(t, f.state.capacity, restored.capacity)
	})
}
