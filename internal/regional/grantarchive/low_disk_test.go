package grantarchive

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/regional/grantlog"
)

func TestSmallWritesOnALowDiskKeepTheSizeOfAHistory(t *testing.T) {
	const largeCount, largeSize = 24, 1 << 20
	archive, m, random := newTestArchive(t), newModel(rand.New(rand.NewPCG(1, 1)), 0), rand.NewChaCha8([32]byte{})
	writeGrant := func(labelSize int) {
		label := make([]byte, labelSize)
		_, err := random.Read(label)
		require.NoError(t, err)
		m.revision++
		m.grants = []grantlog.Record{{Token: m.revision, EndRevision: m.revision, EndCause: released, Name: []byte("a"), Label: label, HasStart: true}}
		require.NoError(t, archive.Write([]grantlog.Write{m.buildWrite(m.revision-1, m.revision)}, getTime(0)))
	}
	requireTrimmedRevision := func(expected int64) {
		require.NoError(t, archive.viewHistory(testHistory, func(h *history) { require.Equal(t, expected, h.TrimmedRevision) }))
	}
	archive.isDiskLow = func(string) bool { return false }
	for range largeCount {
		writeGrant(largeSize)
	}
	archive.isDiskLow = func(string) bool { return true }
	for range 10 {
		writeGrant(10)
	}
	requireTrimmedRevision(1)
	for range 3 {
		writeGrant(largeSize)
	}
	requireTrimmedRevision(4)
}
