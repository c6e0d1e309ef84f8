package grantarchive

// Each spilled block is a file in a directory beside the archive. Like the memory that they replace, those files
// last only as long as the process, so they are not synced.

import (
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/klauspost/compress/s2"

	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/regional/grantlog"
)

// spillFiles lists the files of the spilled blocks.
type spillFiles struct {
	directory  string
	lastNumber int
	byHistory  map[grantlog.HistoryID]*spillQueue
	// withHeldRecords is in no queue, because no size limit applies to the records of held grants.
	withHeldRecords map[*grantlog.Spill]spillFile
}

// spillQueue has the files of one history, oldest first.
type spillQueue struct {
	files []spillFile
	size  uint64
}

type spillFile struct {
	spill *grantlog.Spill
	path  string
	// recordsSize divides the content into Block.Records and HeldRecords. size is that of the file.
	recordsSize int
	size        uint64
	checksum    uint32
}

// removeOldestFile leaves a file that it cannot remove to DeleteSpills.
func (q *spillQueue) removeOldestFile() {
	_ = os.Remove(q.files[0].path)
	q.files, q.size = q.files[1:], q.size-q.files[0].size
}

// PutSpill implements grantlog.Archive. Beyond the history's size limit, it deletes the oldest spills.
func (a *Archive) PutSpill(write *grantlog.Write) error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	spills, id := &a.spills, write.GetHistoryID()
	content := s2.Encode(nil, slices.Concat(write.Block.Records, write.HeldRecords))
	spills.lastNumber++
	path := filepath.Join(spills.directory, strconv.Itoa(spills.lastNumber))
	if err := errors.Join(os.MkdirAll(spills.directory, 0o700), os.WriteFile(path, content, 0o600)); err != nil {
		return err
	}
	file := spillFile{write.Spill, path, len(write.Block.Records), uint64(len(content)), crc32.Checksum(content, checksumTable)}
	if len(write.HeldRecords) > 0 { // Guard SPILLS_KEEP_HELD_RECORDS.
		spills.withHeldRecords[write.Spill] = file
		return nil
	}
	queue := spills.byHistory[id]
	if queue == nil {
		queue = &spillQueue{}
		spills.byHistory[id] = queue
	}
	maxSize, size := protocol.GetHistorySize(write.Settings), file.size
	if a.isDiskLow(a.path) {
		maxSize = min(maxSize, max(queue.size-min(size, queue.size), minGrownSize))
	}
	queue.files = append(queue.files, file)
	for queue.size += size; queue.size-queue.files[0].size >= maxSize; {
		queue.removeOldestFile()
	}
	return nil
}

// TakeSpill implements grantlog.Archive. It also deletes the earlier spills of that history, whose blocks were discarded.
func (a *Archive) TakeSpill(write *grantlog.Write) error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	queue := a.spills.byHistory[write.GetHistoryID()]
	for queue != nil && len(queue.files) > 0 && queue.files[0].spill.Sequence < write.Spill.Sequence {
		queue.removeOldestFile()
	}
	file, hasHeldRecords := a.spills.withHeldRecords[write.Spill]
	switch {
	case hasHeldRecords:
		delete(a.spills.withHeldRecords, write.Spill)
		defer func() { _ = os.Remove(file.path) }()
	case queue != nil && len(queue.files) > 0 && queue.files[0].spill == write.Spill:
		file = queue.files[0]
		defer queue.removeOldestFile()
	default:
		return fmt.Errorf("the records of namespace %s up to revision %d were not kept while they waited for its secondary", write.Namespace, write.Block.Last)
	}
	content, err := os.ReadFile(file.path)
	if err != nil {
		return err
	}
	if crc32.Checksum(content, checksumTable) != file.checksum {
		return fmt.Errorf("%s is damaged", file.path)
	}
	data, err := s2.Decode(nil, content)
	if err != nil {
		return fmt.Errorf("%s: %w", file.path, err)
	}
	write.Block = grantlog.CopyBlockHeader(write.Block)
	write.Block.Records, write.HeldRecords = data[:file.recordsSize], data[file.recordsSize:]
	return nil
}

// DeleteSpills implements grantlog.Archive.
func (a *Archive) DeleteSpills() error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	clear(a.spills.byHistory)
	clear(a.spills.withHeldRecords)
	return os.RemoveAll(a.spills.directory)
}
