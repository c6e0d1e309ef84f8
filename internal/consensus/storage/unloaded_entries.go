package storage

// A log may be several times as large as the state that it builds. So Open can leave its oldest commands on disk,
// from where they are read as they are applied.

import (
	"fmt"
	"hash/crc32"
	"io"

	"github.com/cinderholt/meridian/internal/consensus/raftlog"
	"github.com/cinderholt/meridian/internal/platform/vfs"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

// LoadedEntryOverhead approximates the memory of an entry beyond its data.
const LoadedEntryOverhead = 128

// EntryLocation describes the data of an entry in a segment.
type EntryLocation struct {
	Term     raftlog.Term
	sequence uint64
	offset   int64
	Size     uint32
	// checksum is set when the entry is unloaded.
	checksum uint32
}

// unloadEntries keeps the latest entries, up to maxSize bytes, and those that are not of type 0.
func (r *Recovered) unloadEntries(maxSize int) {
	for i := len(r.Entries) - 1; i >= 0 && r.Entries[i] != nil; i-- {
		if maxSize -= len(r.Entries[i].Data) + LoadedEntryOverhead; maxSize < 0 && r.Entries[i].Type == 0 {
			r.Locations[i].checksum, r.Entries[i] = crc32.Checksum(r.Entries[i].Data, castagnoli), nil
		}
	}
}

// ReadUnloadedEntries returns the entries at locations, which are consecutive and start at firstIndex.
// No snapshot may cover them. It may run concurrently with any other method.
func (s *Store) ReadUnloadedEntries(firstIndex raftlog.Index, locations []EntryLocation) (entries []*peerpb.RaftEntry, err error) {
	for len(locations) > 0 {
		first, count := locations[0], 1
		for count < len(locations) && locations[count].sequence == first.sequence {
			count++
		}
		last, name := locations[count-1], formatSegmentName(first.sequence)
		span := make([]byte, last.offset+int64(last.Size)-first.offset)
		if err := s.useFile(name, s.options.FS.Open, func(file vfs.File) error {
			_, err := io.ReadFull(io.NewSectionReader(file, first.offset, int64(len(span))), span)
			return err
		}); err != nil {
			return nil, fmt.Errorf("read %s at offset %d: %w", s.getPath(name), first.offset, err)
		}
		for _, location := range locations[:count] {
			data := span[location.offset-first.offset:][:location.Size:location.Size]
			if crc32.Checksum(data, castagnoli) != location.checksum { // Guard UNLOADED_CHECKSUM.
				return nil, fmt.Errorf("%w: the entry at offset %d of %s has changed since the store was opened", ErrCorrupt, location.offset, s.getPath(name))
			}
			entries = append(entries, &peerpb.RaftEntry{Term: uint64(location.Term), Index: uint64(firstIndex) + uint64(len(entries)), Data: data})
		}
		locations = locations[count:]
	}
	return entries, nil
}
