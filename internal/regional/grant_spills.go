package regional

// While a secondary is stalled, the blocks of its history wait on the disk (lockstate/grant_spills.go). Once they
// are final, each job stores a part of them, so that the other histories' writes and reads continue.

import (
	"cmp"
	"errors"
	"slices"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/regional/grantlog"
	"github.com/cinderholt/meridian/internal/regional/lockstate"
)

const (
	// maxSpillSizePerJob is the size at which a job takes no further spilled block.
	maxSpillSizePerJob = 2 * grantlog.MaxBlockSize
	// maxSpillFilesPerJob bounds the files that one job creates and syncs.
	maxSpillFilesPerJob = 64
)

// grantSpills is the replica's side of its spilled blocks.
type grantSpills struct {
	// unstored have yet to be put on the disk. finalWrites are final, and have their records there.
	unstored, finalWrites []grantlog.Write
	// finalCounts counts finalWrites by history.
	finalCounts  map[grantlog.HistoryID]int
	lastSequence uint64
	// unstoredSize is that of the records in unstored.
	unstoredSize int
	// isDiskClean is false at the start, because an earlier process may have left files.
	isDiskClean bool
}

// spillJob is a part of an archiveJob.
type spillJob struct {
	deletesAll            bool
	unstored, finalWrites []grantlog.Write
	// lostWrites are those of finalWrites that are not in the archive afterwards.
	lostWrites []grantlog.Write
}

// queueSpill drops write if the archive is too slow. Its block is then fetched once it is final.
func (g *grantHistory) queueSpill(write grantlog.Write) {
	s, isRestored := &g.spills, write.GetSize() == 0
	if !isRestored {
		write.Spill.Sequence = s.lastSequence + 1
	}
	s.lastSequence = max(s.lastSequence, write.Spill.Sequence)
	if g.archive == nil || !isRestored && g.queuedSize+s.unstoredSize >= maxQueuedGrantSize {
		return
	}
	if s.unstored, s.unstoredSize = append(s.unstored, write), s.unstoredSize+write.GetSize(); !isRestored {
		write.Spill.UnstoredBlock = write.Block
	}
}

// listQueuedWrites returns the final writes that the archive may lack, with the spills of each history in order.
func (g *grantHistory) listQueuedWrites() []grantlog.Write {
	job := cmp.Or(g.runningJob, &archiveJob{})
	return slices.Concat(job.spills.finalWrites, job.writes, g.spills.finalWrites, g.writes)
}

// releaseRecords follows the end of the job.
func (job *spillJob) releaseRecords() {
	for i := range job.unstored {
		job.unstored[i].Spill.UnstoredBlock = nil
	}
}

func (s *grantSpills) queueFinalWrite(write grantlog.Write) {
	if s.finalCounts == nil {
		s.finalCounts = map[grantlog.HistoryID]int{}
	}
	s.finalWrites = append(s.finalWrites, write)
	s.finalCounts[write.GetHistoryID()]++
}

// delaysReads is guard SPILLS_PRECEDE_READS: a read would list the blocks that are not yet stored as a gap.
func (s *grantSpills) delaysReads(id grantlog.HistoryID) bool { return s.finalCounts[id] > 0 }

func (s *grantSpills) hasWork() bool { return len(s.unstored)+len(s.finalWrites) > 0 }

// takeJob gets hasWaitingBlocks while the state has a spilled block.
func (s *grantSpills) takeJob(hasWaitingBlocks bool) spillJob {
	isNeeded := hasWaitingBlocks || s.hasWork()
	job, count := spillJob{deletesAll: !isNeeded && !s.isDiskClean}, 0
	for fileCount := 0; len(s.unstored) > 0 && fileCount < maxSpillFilesPerJob; s.unstored = s.unstored[1:] {
		size := s.unstored[0].GetSize()
		job.unstored, s.unstored[0] = append(job.unstored, s.unstored[0]), grantlog.Write{}
		s.unstoredSize, fileCount = s.unstoredSize-size, fileCount+min(size, 1)
	}
	// A final write may still have its records in unstored.
	for size := 0; len(s.unstored) == 0 && count < len(s.finalWrites) && size < maxSpillSizePerJob; count++ {
		id := s.finalWrites[count].GetHistoryID()
		if s.finalCounts[id]--; s.finalCounts[id] == 0 {
			delete(s.finalCounts, id)
		}
		size += s.finalWrites[count].Spill.Size
	}
	job.finalWrites, s.finalWrites = slices.Clone(s.finalWrites[:count]), s.finalWrites[count:]
	s.isDiskClean = !isNeeded
	return job
}

func (job *spillJob) run(archive grantlog.Archive, wallTime int64) error {
	if job.deletesAll {
		return archive.DeleteSpills()
	}
	firstErr := archive.PutSpills(job.unstored)
	var loaded []grantlog.Write
	for _, write := range job.finalWrites {
		if err := archive.TakeSpill(&write); err != nil {
			job.lostWrites, firstErr = append(job.lostWrites, write), cmp.Or(firstErr, err)
		} else {
			loaded = append(loaded, write)
		}
	}
	err := archive.Write(loaded, wallTime)
	if err != nil {
		job.lostWrites = job.finalWrites
	}
	return errors.Join(firstErr, err)
}

// repairLostSpill records the held grants again. Every replica deletes the same range beyond the size limit,
// so a fetch may not find their starts, and a query for a later period lists no gap.
func (r *Replica) repairLostSpill(write *grantlog.Write, context *lockstate.Context) {
	g, id := &r.grants, write.GetHistoryID()
	g.fetchLostWrite(write, context.Now)
	r.state.RestartGrantScan(id) // Guard LOST_SPILL_RESCANS.
	g.reads.reads = slices.DeleteFunc(g.reads.reads, func(read *lockstate.HistoryRead) bool {
		precedesScan := read.Query.History == id // Only a new read waits for the scan.
		if precedesScan {
			read.Reject(context, meridianv1.Status_STATUS_RETRY, "the history is recording its held grants again")
		}
		return precedesScan
	})
}
