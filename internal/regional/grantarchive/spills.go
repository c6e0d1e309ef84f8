package grantarchive

// Each spilled block is a file in a directory beside the archive. A snapshot may name it, so it is synced, and stays
// until the archive has its records.

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/klauspost/compress/s2"

	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
	"github.com/cinderholt/meridian/internal/regional/grantlog"
)

// spillFiles lists the files to which the size limits apply.
type spillFiles struct {
	directory string
	byHistory map[grantlog.HistoryID]*spillQueue
	// writeFile is replaced by tests.
	writeFile func(path string, content []byte) error
}

// spillQueue has the files of one history, oldest first.
type spillQueue struct {
	files []spillFile
	size  uint64
}

type spillFile struct {
	path           string
	sequence, size uint64
}

// getPath includes the checksum, because the snapshot of another replica has sequence numbers of its own.
func (s *spillFiles) getPath(spill *grantlog.Spill) string {
	return filepath.Join(s.directory, fmt.Sprintf("%d-%08x", spill.Sequence, spill.Checksum))
}

// removeFile leaves a file that it cannot remove to DeleteSpills.
func (s *spillFiles) removeFile(spill *grantlog.Spill) { _ = os.Remove(s.getPath(spill)) }

func (q *spillQueue) popOldestPath() string {
	oldest := q.files[0]
	q.files, q.size = q.files[1:], q.size-oldest.size
	return oldest.path
}

// writeFiles returns the error of each write. It syncs the files concurrently, because each history may spill one per second.
func (s *spillFiles) writeFiles(writes []grantlog.Write) []error {
	failures := make([]error, len(writes))
	var group sync.WaitGroup
	for i := range writes {
		write := &writes[i]
		if write.GetSize() == 0 {
			continue
		}
		if failures[i] = os.MkdirAll(s.directory, 0o700); failures[i] == nil {
			content := s2.Encode(nil, slices.Concat(write.Block.Records, write.HeldRecords))
			group.Go(func() { failures[i] = s.writeFile(s.getPath(write.Spill), content) })
		}
	}
	group.Wait()
	return failures
}

// PutSpills implements grantlog.Archive.
func (a *Archive) PutSpills(writes []grantlog.Write) (firstErr error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for i, err := range a.spills.writeFiles(writes) {
		if err == nil {
			err = a.enqueueSpill(&writes[i])
		}
		firstErr = cmp.Or(firstErr, err)
	}
	return firstErr
}

// enqueueSpill deletes the oldest spills beyond the history's size limit.
func (a *Archive) enqueueSpill(write *grantlog.Write) error {
	spills, id := &a.spills, write.GetHistoryID()
	if write.Spill.HasHeldRecords() { // Guard SPILLS_KEEP_HELD_RECORDS.
		return nil
	}
	queue, path := spills.byHistory[id], spills.getPath(write.Spill)
	if queue == nil {
		queue = &spillQueue{}
		spills.byHistory[id] = queue
	}
	if count := len(queue.files); count > 0 && queue.files[count-1].sequence >= write.Spill.Sequence { // A rollback has restored it.
		return nil
	}
	info, err := os.Stat(path)
	if errors.Is(err, fs.ErrNotExist) { // TakeSpill reports that, unless the archive has the records by then.
		return nil
	} else if err != nil {
		return err
	}
	maxSize, size := protocol.GetHistorySize(write.Settings), uint64(info.Size())
	if write.GetSize() > 0 && a.isDiskLow(a.path) {
		maxSize = min(maxSize, max(queue.size-min(size, queue.size), minGrownSize))
	}
	queue.files = append(queue.files, spillFile{path, write.Spill.Sequence, size})
	for queue.size += size; queue.size-queue.files[0].size >= maxSize; {
		_ = os.Remove(queue.popOldestPath())
	}
	return nil
}

// TakeSpill implements grantlog.Archive. It also deletes the earlier spills of that history, whose blocks were discarded.
func (a *Archive) TakeSpill(write *grantlog.Write) error {
	content, err := a.readSpill(write)
	if errors.Is(err, fs.ErrNotExist) {
		return a.skipStoredSpill(write)
	} else if err != nil {
		return err
	}
	data, err := s2.Decode(nil, content)
	if spill := write.Spill; err != nil || len(data) != spill.Size || grantlog.ComputeSpillChecksum(data, nil) != spill.Checksum {
		return fmt.Errorf("%s is damaged", a.spills.getPath(spill))
	}
	write.Block = grantlog.CopyBlockHeader(write.Block)
	write.Block.Records, write.HeldRecords = data[:write.Spill.RecordsSize], data[write.Spill.RecordsSize:]
	return nil
}

func (a *Archive) readSpill(write *grantlog.Write) ([]byte, error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	queue, path := a.spills.byHistory[write.GetHistoryID()], a.spills.getPath(write.Spill)
	for queue != nil && len(queue.files) > 0 && queue.files[0].sequence <= write.Spill.Sequence {
		if oldestPath := queue.popOldestPath(); oldestPath != path {
			_ = os.Remove(oldestPath)
		}
	}
	return os.ReadFile(path)
}

// skipStoredSpill empties the range of write if the archive has it, as after a restart from an earlier snapshot.
func (a *Archive) skipStoredSpill(write *grantlog.Write) error {
	var isStored bool
	err := a.viewHistory(write.GetHistoryID(), func(h *history) { isStored = len(h.listMissing(write.Block.After, write.Block.Last)) == 0 })
	if err != nil || !isStored || write.Spill.HasHeldRecords() || write.Block.Last == write.Block.After {
		return errors.Join(err, fmt.Errorf("the records of namespace %s up to revision %d were not kept while they waited for its secondary", write.Namespace, write.Block.Last))
	}
	write.Block = &peerpb.GrantBlock{After: write.Block.Last, Last: write.Block.Last}
	return nil
}

// DeleteSpills implements grantlog.Archive.
func (a *Archive) DeleteSpills() error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	clear(a.spills.byHistory)
	return os.RemoveAll(a.spills.directory)
}
