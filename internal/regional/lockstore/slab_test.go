package lockstore

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSlabKeepsPointersAndCapturesAcrossPageSizes(t *testing.T) {
	const recordCount = 3 * RecordsPerPage
	var records slab[int]
	pointers := make([]*int, recordCount+1)
	for expected := range Slot[int](recordCount) {
		index, pointer := records.Allocate()
		require.Equal(t, expected+1, index)
		require.Greater(t, records.GetCapacity(), index)
		require.Zero(t, *records.Get(records.GetCapacity() - 1))
		pointers[index] = pointer
	}
	for index, pointer := range pointers[1:] {
		*pointer = index + 1
	}
	captured := records.capture()
	for index := range records.Iterate(0, records.GetCapacity()) {
		*records.Edit(index) *= -1
	}
	for index := range Slot[int](recordCount + 1) {
		require.Equal(t, int(index), *captured.Get(index))
		require.Equal(t, -int(index), *records.Get(index))
	}
}
