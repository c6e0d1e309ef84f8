package storage

import (
	"bytes"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/consensus/raftlog"
)

func requireClassifiedError(t *testing.T, err error) {
	require.True(t, errors.Is(err, ErrCorrupt) || errors.Is(err, ErrIdentityMismatch) || errors.Is(err, ErrUnsupportedVersion), err)
}

func requireContiguousEntries(t *testing.T, recovered Recovered) {
	for i, entry := range recovered.Entries {
		require.Equal(t, uint64(recovered.Snapshot.Index)+1+uint64(i), entry.Index)
	}
}

func FuzzReplaySegment(f *testing.F) {
	for _, file := range readGoldenImage(f) {
		f.Add(file, int64(0))
	}
	f.Fuzz(func(t *testing.T, file []byte, startOffset int64) {
		recovered := Recovered{Snapshot: raftlog.NewPosition(1, 12)}
		segment, err := recovered.replaySegment(file, testIdentity, startOffset)
		if err != nil {
			requireClassifiedError(t, err)
			return
		}
		require.True(t, bytes.HasSuffix(file[:segment.endOffset], segment.lastRecord))
		requireContiguousEntries(t, recovered)
	})
}

// FuzzApplyPayload covers the decoder that checksums hide from FuzzReplaySegment.
func FuzzApplyPayload(f *testing.F) {
	f.Add(encodeRecord(nil, HardState{1, 2, 3, 4}, 1, makeEntries(1, 3, 1, 2, 3, 2))[recordHeaderSize:], uint64(1))
	f.Fuzz(func(t *testing.T, payload []byte, snapshotIndex uint64) {
		recovered := Recovered{Snapshot: raftlog.NewPosition(1, snapshotIndex)}
		if maxIndex, err := recovered.applyPayload(payload, firstSequence, 0); err == nil {
			require.LessOrEqual(t, recovered.getLastIndex(), max(maxIndex, raftlog.Index(snapshotIndex)))
			requireContiguousEntries(t, recovered)
		}
	})
}

func FuzzDecodeSnapshot(f *testing.F) {
	f.Add(readGoldenImage(f)[snapshotName])
	f.Fuzz(func(t *testing.T, file []byte) {
		header, data, err := decodeSnapshot(file, testIdentity)
		if err != nil {
			requireClassifiedError(t, err)
			return
		}
		var encoded bytes.Buffer
		_, err = encodeSnapshot(&encoded, testIdentity, header, writeBytes(data))
		require.NoError(t, err)
		require.Equal(t, file, encoded.Bytes())
	})
}
