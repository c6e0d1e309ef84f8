package lockstate

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/regional/lockstate/statepb"
)

func newIdleDirectory(namespaceCount int) *meridianv1.Directory {
	full := &meridianv1.Directory{Index: 2, DurationMs: 15_000, Groups: []*meridianv1.Group{{Name: "local"}, {Name: "remote"}}}
	for index := range namespaceCount {
		full.Namespaces = append(full.Namespaces, &meridianv1.Namespace{
			Name: fmt.Sprintf("n%05d", index), Group: "local", Epoch: 1, TableId: 1, Policy: meridianv1.Policy_POLICY_ANY_PEER,
		})
	}
	return full
}

func (f *fixture) applyViewDelta(base, full *meridianv1.Directory) {
	f.apply(&statepb.Command{Kind: &statepb.Command_ApplyViewDelta{ApplyViewDelta: BuildViewDelta(base, full, "local")}})
	f.createPendingTables()
}

// reassignNamespace returns the next directory, in which group has an empty table for the namespace at index.
func reassignNamespace(base *meridianv1.Directory, index int, group string) *meridianv1.Directory {
	next, namespace := directory.ReplaceNamespaces(base, slices.Clone(base.Namespaces)), base.Namespaces[index].CloneVT()
	next.Index++
	namespace.Group, namespace.TableId, namespace.Epoch, next.Namespaces[index] = group, next.Index, namespace.Epoch+1, namespace
	return next
}

func (f *fixture) acquireIn(namespace string, sessionID uint64) *meridianv1.Response {
	request := buildAcquire(sessionID, false, fmt.Sprint(sessionID))
	request.Namespace = namespace
	return f.write(request)
}

func TestViewDeltasGiveTheSameStateAsWholeViews(t *testing.T) {
	f, whole, random, full := newFixture(t), newFixture(t), rand.New(rand.NewPCG(1, 2)), newIdleDirectory(6)
	for step, base := uint64(1), f.state.view; step < 200; step++ {
		f.applyViewDelta(base, full)
		whole.apply(&statepb.Command{Kind: &statepb.Command_ApplyView{ApplyView: BuildView(full, "local")}})
		name := full.Namespaces[random.IntN(6)].Name
		require.Equal(t, whole.acquireIn(name, step).Status, f.acquireIn(name, step).Status)
		require.Equal(t, encodeSnapshot(t, whole.state), encodeSnapshot(t, f.state))

		size := f.state.capacity.Size
		f.state.recountCapacity()
		require.Equal(t, f.state.capacity.Size, size)
		require.Len(t, f.state.worklist.scans, len(f.state.tables))
		require.Subset(t, f.state.tables, f.state.ActiveTables())
		base, full = full, reassignNamespace(full, random.IntN(6), []string{"local", "remote"}[random.IntN(2)])
	}
}

func TestViewDeltaVisitsOnlyItsChanges(t *testing.T) {
	f, full := newFixture(t), newIdleDirectory(4000)
	f.applyViewDelta(f.state.view, full)
	changeCount := f.state.counters.ViewChanges
	f.applyViewDelta(full, reassignNamespace(full, 7, "remote"))
	require.Less(t, len(f.entries[len(f.entries)-1]), 200)
	require.Equal(t, changeCount+1, f.state.counters.ViewChanges)
	require.Len(t, f.state.tables, 3999)
	require.Empty(t, f.state.ActiveTables())
}

func TestTableIsActiveUntilItIsEmptyAndUnused(t *testing.T) {
	f := newFixture(t)
	checkIdleTablesTwice := func() {
		for range 2 {
			f.context.Now = f.context.Now.Add(idleCheckInterval)
			f.state.DeactivateIdleTables(f.context.Now)
		}
	}
	for sessionID := uint64(1); sessionID <= 2; sessionID++ {
		require.Equal(t, statusOK, f.acquire(sessionID, "a").Status)
		checkIdleTablesTwice()
		require.Len(t, f.state.ActiveTables(), 1, "it has a session")

		f.apply(f.advanceClock(testTTL)...)
		f.reclaim(100)
		checkIdleTablesTwice()
		require.Empty(t, f.state.ActiveTables())
		require.Zero(t, f.getTable().Sessions.GetCapacity())
	}
}

func TestIdleTableTakesLittleMemory(t *testing.T) {
	const namespaceCount = 4000
	f, full := newFixture(t), newIdleDirectory(namespaceCount)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	require.NoError(t, f.state.applyViewDelta(BuildViewDelta(f.state.view, full, "local"), f.context.Now))
	runtime.ReadMemStats(&after)
	size := (after.TotalAlloc - before.TotalAlloc) / namespaceCount
	t.Logf("%d bytes for each table", size)
	require.Less(t, size, uint64(4<<10))
}
