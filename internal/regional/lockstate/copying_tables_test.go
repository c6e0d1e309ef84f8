package lockstate

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
	"github.com/cinderholt/meridian/internal/regional/lockstate/statepb"
)

const copiedNamespaceCount = 4000

func formatCopiedNamespace(index int) string { return fmt.Sprintf("namespace-%05d", index) }

// assignManySecondaries replaces the fixture's namespace, in both groups.
func (f *copyFixture) assignManySecondaries() {
	f.skipsInvariants, f.secondary.skipsInvariants = true, true
	for group, member := range map[string]*fixture{"owner": f.fixture, "secondary": f.secondary} {
		command := f.buildView(group, f.namespace)
		view := command.GetApplyView()
		view.Namespaces = nil
		for index := range copiedNamespaceCount {
			view.Namespaces = append(view.Namespaces, f.namespace.CloneVT())
			view.Namespaces[index].Name = formatCopiedNamespace(index)
		}
		member.apply(command)
		member.createPendingTables()
	}
}

func (f *copyFixture) acquireInNamespace(index int) uint64 {
	request := buildAcquire(1, false, fmt.Sprint(f.lastRequestID))
	request.Namespace = formatCopiedNamespace(index)
	return f.send(fromRemote, request)
}

// finishWholeCopies returns the highest number that one tick has started.
func (f *copyFixture) finishWholeCopies() (maxCount int) {
	for range 2 * copiedNamespaceCount / maxWholeCopyStartCount {
		f.advanceCopies()
		maxCount = max(maxCount, len(f.backgroundWork))
		f.finishBackgroundWork()
		f.state.AdvanceCopies(f.context, f)
		f.deliverChunksAsList()
		f.logAcknowledgements()
	}
	require.Empty(f.t, f.state.copying.waiting)
	return maxCount
}

func (f *copyFixture) deliverChunksAsList() {
	if chunks := takeAll(&f.chunks); len(chunks) > 0 {
		first := chunks[0].CloneVT()
		first.FurtherChunks = chunks[1:]
		f.deliverChunk(first)
		require.Len(f.t, f.replies, 1)
		f.state.ReceiveCopyReply(f.context, f, takeAll(&f.replies)[0])
	}
}

func TestWholeCopiesStartAtABoundedRate(t *testing.T) {
	f := newCopyFixture(t)
	f.assignManySecondaries()
	f.advanceCopies()
	id := f.acquireInNamespace(copiedNamespaceCount - 1)
	f.state.AdvanceCopies(f.context, f)
	require.Len(t, f.backgroundWork, maxWholeCopyStartCount+1)
	f.finishBackgroundWork()
	f.state.AdvanceCopies(f.context, f)
	f.deliverChunksAsList()
	require.Contains(t, f.outputs, id, "a request does not wait for the other namespaces")

	require.Equal(t, maxWholeCopyStartCount, f.finishWholeCopies())
	require.Len(t, f.secondary.state.ListCopyReports(), copiedNamespaceCount)
	view := f.secondary.state.view.CloneVT()
	view.Index++
	for _, namespace := range view.Namespaces[1:] {
		namespace.Secondary.IsComplete = true
	}
	f.secondary.apply(&statepb.Command{Kind: &statepb.Command_ApplyView{ApplyView: view}})
	require.Len(t, f.secondary.state.ListCopyReports(), 1)
	require.Len(t, f.secondary.state.unreportedCopies, 1)
}

func TestFlushVisitsOnlyChangedTables(t *testing.T) {
	f := newCopyFixture(t)
	f.assignManySecondaries()
	f.finishWholeCopies()
	var ids []uint64
	for index := range copiedNamespaceCount {
		ids = append(ids, f.acquireInNamespace(index))
	}
	f.state.AdvanceCopies(f.context, f)
	require.Len(t, takeAll(&f.chunks), copiedNamespaceCount)
	require.False(t, f.state.HasCopyWork())
	f.acquireInNamespace(7)
	require.Len(t, f.state.copying.due, 1)
	f.state.AdvanceCopies(f.context, f)

	f.chunks, f.context.Now = nil, f.context.Now.Add(maxDelay+1)
	for range maxScanTickCount {
		f.advanceCopies()
		require.Len(t, takeAll(&f.chunks), copiedNamespaceCount/maxScanTickCount, "each tick probes a part")
	}
	for _, id := range ids {
		require.Equal(t, meridianv1.Status_STATUS_UNAVAILABLE, f.outputs[id].GetStatus())
	}
}

func TestFormat6IgnoresFurtherChunks(t *testing.T) {
	for version, expectedCount := range map[uint32]int{ChunkListVersion - 1: 0, ChunkListVersion: 1} {
		f := newCopyFixtureWithVersion(t, version)
		f.send(fromRemote, buildAcquire(1, false, "a"))
		f.advanceCopies()
		f.deliverChunk(&peerpb.CopyChunk{Namespace: "unknown", SentAt: 5, FurtherChunks: f.chunks})
		require.Equal(t, expectedCount, f.secondary.state.copies[testNamespace].complete.records.Locks.GetCount())
		require.Len(t, f.replies[0].FurtherReplies, expectedCount)
		require.Equal(t, version, f.replies[0].Version)
		require.EqualValues(t, 5, f.replies[0].SentAt)
	}
}

func TestWholeCopiesOfBusyTablesStartAtABoundedRate(t *testing.T) {
	f := newCopyFixture(t)
	f.assignManySecondaries()
	for index := range copiedNamespaceCount {
		f.acquireInNamespace(index)
	}
	require.Equal(t, maxAwaitedCopyStartCount, f.finishWholeCopies())
	require.Len(t, f.outputs, copiedNamespaceCount)
}

func TestOutputsThatAReplacementReleasesHastenNoWholeCopy(t *testing.T) {
	f := newCopyFixture(t)
	f.assignManySecondaries()
	f.finishWholeCopies()
	for index := range copiedNamespaceCount {
		f.acquireInNamespace(index)
	}
	f.namespace.Secondary.Id++
	f.assignManySecondaries()
	require.Equal(t, maxWholeCopyStartCount, f.finishWholeCopies())
	require.Len(t, f.outputs, copiedNamespaceCount)
}
