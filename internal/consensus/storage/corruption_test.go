package storage

import (
	"bytes"
	"flag"
	"hash/crc32"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/consensus/raftlog"
	"github.com/cinderholt/meridian/internal/platform/vfs"
)

const goldenDirectory = "testdata/version1"

var (
	shouldCreateGolden = flag.Bool("create-golden", false, "create "+goldenDirectory+", which must not exist")

	goldenState = Recovered{HardState{7, 2, 9, 13}, raftlog.NewPosition(1, 11), []byte("state at 11"),
		slices.Concat(makeEntries(1, 20, 12), makeEntries(2, 20, 13, 14)), nil}
	goldenLastSegment = formatSegmentName(4)
)

// directoryImage maps file names to contents.
type directoryImage map[string][]byte

func readImage(t testing.TB, options Options) directoryImage {
	image := directoryImage{}
	for _, name := range listFiles(t, options) {
		data, err := options.FS.ReadFile(filepath.Join(options.Directory, name))
		require.NoError(t, err)
		image[name] = data
	}
	return image
}

func readGoldenImage(t testing.TB) directoryImage {
	return readImage(t, Options{FS: vfs.OS, Directory: goldenDirectory})
}

func writeImage(t testing.TB, options Options, image directoryImage) {
	require.NoError(t, options.FS.CreateDirectory(options.Directory))
	for name, data := range image {
		require.NoError(t, (&Store{options: options}).writeBulkFile(name, writeBytes(data)))
	}
}

// openImage also checks that a failed Open changes no file.
func openImage(t *testing.T, image directoryImage, identity Identity) (Recovered, error) {
	_, options := newMemoryOptions()
	options.Identity = identity
	writeImage(t, options, image)
	_, recovered, err := Open(options)
	if err != nil {
		require.Equal(t, image, readImage(t, options))
	}
	return recovered, err
}

func requireCorrupt(t *testing.T, image directoryImage, message ...any) {
	t.Helper()
	_, err := openImage(t, image, testIdentity)
	require.ErrorIs(t, err, ErrCorrupt, message...)
}

// writeGoldenHistory returns the directory that the calls behind goldenDirectory leave.
func writeGoldenHistory(t *testing.T, blockSize int) directoryImage {
	memory, options := newMemoryOptions()
	memory.BlockSize, options.SegmentSize = blockSize, 200
	store, _ := openStore(t, options)
	require.NoError(t, store.InstallSnapshot(HardState{MemberID: 7}, raftlog.NewPosition(1, 10), nil))
	require.NoError(t, store.Append(HardState{7, 1, 7, 11}, makeEntries(1, 20, 11, 12)))
	require.NoError(t, store.Append(HardState{7, 1, 7, 12}, makeEntries(1, 20, 13, 14, 15)))
	require.NoError(t, store.Append(HardState{7, 2, 9, 12}, makeEntries(2, 20, 13)))
	require.NoError(t, store.Append(goldenState.HardState, makeEntries(2, 20, 14)))
	_, err := store.SaveSnapshot(goldenState.Snapshot, writeBytes(goldenState.SnapshotData))
	require.NoError(t, err)
	return readImage(t, options)
}

func TestGoldenDirectory(t *testing.T) {
	if *shouldCreateGolden {
		writeImage(t, Options{FS: vfs.OS, Directory: goldenDirectory}, writeGoldenHistory(t, 1))
	}
	require.Equal(t, readGoldenImage(t), writeGoldenHistory(t, 1), "the format changed without a new version")

	padded := readGoldenImage(t)
	for name, contents := range padded {
		if name != snapshotName {
			padded[name] = append(contents, make([]byte, vfs.MaxBlockSize-len(contents))...)
		}
	}
	require.Equal(t, padded, writeGoldenHistory(t, vfs.MaxBlockSize), "whole blocks must add only zeros")

	options := newDiskOptions(t, 0)
	require.NoError(t, os.CopyFS(options.Directory, os.DirFS(goldenDirectory)))
	_, recovered := openStore(t, options)
	require.Equal(t, goldenState, recovered)
}

func TestDamageIsCorruptionExceptInTheLastRecord(t *testing.T) {
	image := readGoldenImage(t)
	lastRecordSize := len(encodeRecord(nil, HardState{}, 0, makeEntries(2, 20, 14)))
	withoutLastRecord := Recovered{HardState{7, 2, 9, 12}, goldenState.Snapshot, goldenState.SnapshotData, goldenState.Entries[:2], nil}
	for name, original := range image {
		for offset := range original {
			inverted := bytes.Clone(original)
			inverted[offset] ^= 0xff
			for _, damaged := range [][]byte{inverted, original[:offset]} {
				image[name] = damaged
				recovered, err := openImage(t, image, testIdentity)
				switch distanceToEnd := len(original) - offset; {
				case name == goldenLastSegment && distanceToEnd <= lastRecordSize:
					require.Equal(t, withoutLastRecord, recovered, err)
				case name != snapshotName && distanceToEnd <= recordHeaderSize:
					require.Equal(t, goldenState, recovered, "the seal holds no data: %v", err)
				default:
					require.ErrorIs(t, err, ErrCorrupt, "%s at offset %d", name, offset)
				}
			}
		}
		image[name] = original
	}
}

func TestInvalidRecordBeforeAnotherIsCorruption(t *testing.T) {
	_, options := newMemoryOptions()
	store, _ := openStore(t, options)
	require.NoError(t, store.Append(HardState{}, makeEntries(1, 20, 1)))
	firstRecordEnd := store.active.endOffset
	require.NoError(t, store.Append(HardState{}, makeEntries(1, 20, 2)))
	for offset := range firstRecordEnd {
		image := readImage(t, options)
		image[formatSegmentName(firstSequence)][offset]++
		requireCorrupt(t, image, "offset %d", offset)
	}
}

func TestMissingOrSwappedFileIsCorruption(t *testing.T) {
	for name := range readGoldenImage(t) {
		image := readGoldenImage(t)
		if name != goldenLastSegment {
			image[name] = image[goldenLastSegment]
			requireCorrupt(t, image, "replaced %s", name)
		}
		delete(image, name)
		requireCorrupt(t, image, "deleted %s", name)
	}
	requireCorrupt(t, directoryImage{snapshotName: readGoldenImage(t)[snapshotName]})
}

func TestMissingSnapshotIsCorruptionWithoutEntries(t *testing.T) {
	_, options := newMemoryOptions()
	store, _ := openStore(t, options)
	require.NoError(t, store.InstallSnapshot(HardState{}, raftlog.NewPosition(1, 1), nil))
	require.NoError(t, store.Append(HardState{Term: 2}, nil))
	image := readImage(t, options)
	delete(image, snapshotName)
	requireCorrupt(t, image)
}

func TestIdentityAndVersionAreChecked(t *testing.T) {
	image := readGoldenImage(t)
	for _, identity := range []Identity{
		{"other", 2, "us-east", "us-east-1"},
		{"exchange", 3, "us-east", "us-east-1"},
		{"exchange", 2, "other", "us-east-1"},
		{"exchange", 2, "us-east", "other"},
	} {
		_, err := openImage(t, image, identity)
		require.ErrorIs(t, err, ErrIdentityMismatch)
		require.NotErrorIs(t, err, ErrCorrupt)
	}
	for name, original := range image {
		header := append(bytes.Clone(original[:4]), formatVersion+1, 0, 0, 0, 0, 0, 0, 0)
		image[name] = byteOrder.AppendUint32(header, crc32.Checksum(header, castagnoli))
		_, err := openImage(t, image, testIdentity)
		require.ErrorIs(t, err, ErrUnsupportedVersion, name)
		image[name] = original
	}
}

func TestTornRecordIsNeverRecovered(t *testing.T) {
	image := readGoldenImage(t)
	segment := image[goldenLastSegment]
	tornOffset := len(segment) - 30
	missingByte := segment[tornOffset]
	segment[tornOffset]++
	memory, options := newMemoryOptions()
	writeImage(t, options, image)
	store, expected := openStore(t, options)

	// Of a later record, only the byte that the torn one lacked reaches the disk.
	file, err := memory.Open(store.getPath(goldenLastSegment))
	require.NoError(t, err)
	_, err = file.WriteAt([]byte{missingByte}, int64(tornOffset))
	require.NoError(t, err)
	_, recovered := reopenStore(t, store)
	require.Equal(t, expected, recovered)
}

func TestRecordInsideEntryDataIsIgnored(t *testing.T) {
	memory, options := newMemoryOptions()
	store, _ := openStore(t, options)
	recordOffset := store.active.endOffset
	entries := makeEntries(1, 0, 1)
	entries[0].Data = encodeRecord(nil, HardState{Term: 99}, 0, nil)
	const guessedSalt = 1
	fillRecordHeader(entries[0].Data, guessedSalt, recordOffset+recordHeaderSize+payloadPrefixSize+entryHeaderSize)
	require.NoError(t, store.Append(HardState{}, entries))
	require.NoError(t, memory.CorruptByte(store.getPath(formatSegmentName(firstSequence)), int(recordOffset)))
	_, recovered := reopenStore(t, store)
	require.Zero(t, recovered)
}

func TestQuarantineKeepsOnlyTheNewestCopy(t *testing.T) {
	_, memoryOptions := newMemoryOptions()
	for _, options := range []Options{memoryOptions, newDiskOptions(t, 0)} {
		for _, name := range []string{snapshotName, formatSegmentName(2)} {
			writeImage(t, options, directoryImage{name: []byte("invalid")})
			expected := readImage(t, options)
			_, _, err := Open(options)
			require.ErrorIs(t, err, ErrCorrupt)
			require.NoError(t, Quarantine(options))
			require.Equal(t, expected, readImage(t, Options{FS: options.FS, Directory: options.Directory + quarantineSuffix}))
			store, recovered := openStore(t, options)
			require.Zero(t, recovered)
			require.NoError(t, store.Close())
		}
	}
}

func TestDamagedStoreOfAnotherMemberIsNotReportedAsCorrupt(t *testing.T) {
	image := readGoldenImage(t)
	image[snapshotName][headerPrefixSize] ^= 1
	for range 2 {
		_, err := openImage(t, image, Identity{Cluster: "other"})
		require.ErrorIs(t, err, ErrIdentityMismatch)
		require.NotErrorIs(t, err, ErrCorrupt)
		delete(image, snapshotName)
	}
}
