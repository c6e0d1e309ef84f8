package lockstate

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
	"github.com/cinderholt/meridian/internal/regional/lockstate/statepb"
	"github.com/cinderholt/meridian/internal/regional/lockstore"
)

// prepareTakeover returns a secondary with count copies that each have one remote holder, and the command that activates them.
func prepareTakeover(t testing.TB, count int) (*fixture, *statepb.Command) {
	owner := newCopyFixture(t)
	owner.complete(true, buildAcquire(1, false, "a"))
	var chunks lockstore.ChunkList
	_, err := owner.getTable().NewCopyEncoder().WriteChunks(&chunks, 2)
	require.NoError(t, err)
	copied, activated := owner.buildView("secondary", owner.namespace).GetApplyView(), owner.buildTakeover("secondary").GetApplyView()
	for _, view := range []*meridianv1.Directory{copied, activated} {
		template := view.Namespaces[0]
		view.Namespaces = nil
		for index := range count {
			view.Namespaces = append(view.Namespaces, template.CloneVT())
			view.Namespaces[index].Name = fmt.Sprintf("namespace-%05d", index)
		}
	}
	f := owner.secondary
	f.skipsInvariants = true
	commands := []*statepb.Command{{Kind: &statepb.Command_ApplyView{ApplyView: copied}}}
	for _, namespace := range copied.Namespaces {
		commands = append(commands, &statepb.Command{Kind: &statepb.Command_CopyChunk{CopyChunk: &peerpb.CopyChunk{
			Namespace: namespace.Name, SecondaryId: namespace.Secondary.Id, Index: 1, Term: 1, IsLastPiece: true, Data: chunks[0],
		}}})
	}
	f.apply(commands...)
	return f, &statepb.Command{Kind: &statepb.Command_ApplyViewDelta{ApplyViewDelta: BuildViewDelta(copied, activated, "secondary")}}
}

// createPendingTables returns the visits of the costliest command.
func (f *fixture) createPendingTables() (maxCount int) {
	for command := f.state.BuildCreationCommand(); command != nil; command = f.state.BuildCreationCommand() {
		maxCount = max(maxCount, countVisits(func() { f.apply(command) }))
	}
	return maxCount
}

func TestStepWorkOfTakeover(t *testing.T) {
	requireBoundedWork(t, 2500, func(_ *fixture, size int) int {
		f, takeover := prepareTakeover(t, size)
		count := max(countVisits(func() { f.apply(takeover) }), f.createPendingTables())
		require.Len(t, f.state.ActiveTables(), size)
		return count
	})
}

func TestPendingCopyOutlastsSnapshotsAndViews(t *testing.T) {
	const namespaceCount = 5000
	f, takeover := prepareTakeover(t, namespaceCount)
	f.apply(takeover)
	lastName := f.state.view.Namespaces[namespaceCount-1].Name
	getLastLock := func() *meridianv1.Response {
		return f.read(&meridianv1.Request{Operation: meridianv1.Operation_OPERATION_GET, Namespace: lastName, Name: "a"})
	}
	require.Equal(t, statusRetry, getLastLock().Status)
	require.Empty(t, f.state.ListCopyReports())

	view := f.state.view.CloneVT()
	view.Index, view.Namespaces = view.Index+1, slices.Delete(view.Namespaces, namespaceCount-2, namespaceCount-1)
	for _, namespace := range view.Namespaces {
		namespace.MaxTtlMs = 20_000
	}
	f.apply(&statepb.Command{Kind: &statepb.Command_ApplyView{ApplyView: view}})
	require.Equal(t, statusRetry, getLastLock().Status)
	restored := f.restoreSnapshot()
	require.NotNil(t, restored.BuildCreationCommand())
	f.onApply = func(entry []byte) { require.NoError(t, restored.Apply(f.context, entry)) }
	f.createPendingTables()
	require.Nil(t, restored.BuildCreationCommand())
	require.True(t, getLastLock().State.Held)
	require.Len(t, f.state.tables, namespaceCount-1)
	require.Empty(t, f.state.copies)
	require.True(t, bytes.Equal(encodeSnapshot(t, f.state), encodeSnapshot(t, restored)))
}

func TestEmptyTablesAreCreatedInSlicesFromFormat7(t *testing.T) {
	const namespaceCount = 5000
	for version, isSliced := range map[uint32]bool{pendingTableVersion - 1: false, pendingTableVersion: true} {
		f := newFixture(t)
		f.setVersion(version)
		view := f.state.view.CloneVT()
		view.Index, view.Namespaces = view.Index+1, nil
		for index := range namespaceCount {
			view.Namespaces = append(view.Namespaces, &meridianv1.Namespace{Name: fmt.Sprintf("namespace-%05d", index), Group: "local", Epoch: 2, TableId: 2})
		}
		f.apply(&statepb.Command{Kind: &statepb.Command_ApplyView{ApplyView: view}})
		require.Equal(t, isSliced, len(f.state.tables) < namespaceCount)
		f.createPendingTables()
		require.Len(t, f.state.tables, namespaceCount)
		require.Nil(t, f.getTable(), "the view has removed the first namespace")
	}
}

// BenchmarkTakeoverOfManyNamespaces times the entry with the view, and reports the longest of those that follow it.
func BenchmarkTakeoverOfManyNamespaces(b *testing.B) {
	var maxDuration time.Duration
	for range b.N {
		b.StopTimer()
		f, takeover := prepareTakeover(b, protocol.MaxNamespaceCount)
		entry := EncodeEntry(nil, LatestVersion, []*statepb.Command{takeover})
		b.StartTimer()
		require.NoError(b, f.state.Apply(f.context, entry))
		b.StopTimer()
		for command := f.state.BuildCreationCommand(); command != nil; command = f.state.BuildCreationCommand() {
			start := time.Now()
			f.apply(command)
			maxDuration = max(maxDuration, time.Since(start))
		}
	}
	b.ReportMetric(float64(maxDuration.Milliseconds()), "ms/slice")
}
