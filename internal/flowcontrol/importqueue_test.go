package flowcontrol

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

func addChunks(queue *ImportQueue, namespace string, firstSequence, count, size int) {
	for index := range count {
		queue.AddChunk(&peerpb.ImportChunk{Namespace: namespace, Sequence: uint64(firstSequence + index), Data: make([]byte, size)})
	}
}

// proposeChunks returns the names of the chunks in the next entry, and their size.
func proposeChunks(queue *ImportQueue) (names []string, size int) {
	queue.LogWaitingChunks(func(chunk *peerpb.ImportChunk) {
		names, size = append(names, fmt.Sprint(chunk.Namespace, chunk.Sequence)), size+GetImportSize(chunk)
	})
	queue.RecordProposal(size)
	return names, size
}

func applyAllChunks(queue *ImportQueue) (applied []string) {
	for names, size := proposeChunks(queue); size > 0; names, size = proposeChunks(queue) {
		applied = append(applied, names...)
		queue.RecordApply(size)
	}
	return applied
}

func TestUnappliedChunksAreBounded(t *testing.T) {
	var queue ImportQueue
	addChunks(&queue, "a", 0, 100, importEntrySize)
	entrySize := 0
	for range importWindow / importEntrySize {
		names, size := proposeChunks(&queue)
		require.Len(t, names, 1)
		entrySize = size
	}
	names, _ := proposeChunks(&queue)
	require.Empty(t, names)
	queue.RecordApply(entrySize)
	names, _ = proposeChunks(&queue)
	require.Len(t, names, 1)
}

func TestSmallTablesShareAnEntry(t *testing.T) {
	var queue ImportQueue
	for index := range 100 {
		addChunks(&queue, fmt.Sprint(index), 0, 1, 200)
	}
	names, _ := proposeChunks(&queue)
	require.Len(t, names, 100)
}

func TestLastChangesOvertakeFirstCopies(t *testing.T) {
	var queue ImportQueue
	addChunks(&queue, "a", 0, 3, importEntrySize)
	addChunks(&queue, "b", 0, 1, importEntrySize)
	addChunks(&queue, "frozen", 7, 2, importEntrySize)
	require.Equal(t, []string{"frozen7", "a0", "b0", "frozen8", "a1", "a2"}, applyAllChunks(&queue))
}

func TestRepeatedAndExcessChunksAreDropped(t *testing.T) {
	const chunkSize = RemoteQueueLimit / 4
	var queue ImportQueue
	addChunks(&queue, "a", 0, 2, chunkSize)
	addChunks(&queue, "a", 0, 6, chunkSize)
	require.Equal(t, []string{"a0", "a1", "a2", "a3"}, applyAllChunks(&queue))
	addChunks(&queue, "a", 3, 2, chunkSize)
	require.Equal(t, []string{"a3", "a4"}, applyAllChunks(&queue))
}
