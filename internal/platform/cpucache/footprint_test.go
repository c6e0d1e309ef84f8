package cpucache

import (
	"testing"

	"github.com/stretchr/testify/require"
)

type testObject struct {
	next   any
	buffer []byte
	run    func()
}

func TestFootprintFollowsUnexportedFields(t *testing.T) {
	root := &testObject{next: &testObject{next: new([1 << 20]byte), buffer: make([]byte, 1), run: t.Helper}}
	var footprint Footprint
	for _, name := range []string{"next", "buffer", "run"} {
		footprint.AddObject(root, "next", name)
	}
	require.True(t, footprint.IsComplete())
	footprint.Prefetch()
}

func TestFootprintSkipsWhatItCannotAdd(t *testing.T) {
	for _, fieldNames := range [][]string{{"unknown"}, {"unknown", "next"}, {"next"}, {"next", "next"}, {"buffer"}, {"buffer", "next"}, {"run"}} {
		var footprint Footprint
		footprint.AddObject(&testObject{}, fieldNames...)
		require.False(t, footprint.IsComplete(), fieldNames)
		footprint.Prefetch()
	}
	var full Footprint
	for range maxSpanCount + 1 {
		full.AddObject(&testObject{})
	}
	require.False(t, full.IsComplete())
	full.Prefetch()
}
