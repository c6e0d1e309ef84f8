package regional

// The replica passes final blocks and the reads of histories to its archive, in one background job at a time.
// Nothing else waits for that job (docs/design/grant-history.md).

import (
	"errors"
	"slices"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
	"github.com/cinderholt/meridian/internal/regional/grantlog"
	"github.com/cinderholt/meridian/internal/regional/lockstate"
)

const (
	// maxQueuedGrantSize bounds the blocks that wait for a slow archive. Further ones are fetched later.
	maxQueuedGrantSize = 64 << 20
	// minArchiveInterval is the time between two jobs that no request waits for. Each syncs the disk.
	minArchiveInterval = 500 * time.Millisecond
	// idleArchiveInterval is the time between the jobs that only enforce retentions.
	idleArchiveInterval = 10 * time.Second
	// maxQueriesPerJob bounds how long reads and fetches delay the next write.
	maxQueriesPerJob = 8
)

// grantHistory is the replica's side of its archive.
type grantHistory struct {
	// archive is nil if the replica keeps no history. readWallClock is nil too then.
	archive       grantlog.Archive
	readWallClock func() time.Time

	writes     []grantlog.Write
	queuedSize int
	reads      []*lockstate.HistoryRead
	// peerFetches has envelopes with a GrantFetch.
	peerFetches []*peerpb.Envelope
	fetches     grantFetches
	retention   retentionClock

	isJobRunning           bool
	jobStartedAt, warnedAt clock.Instant
}

// archiveJob has the input and the results of one job.
type archiveJob struct {
	writes      []grantlog.Write
	reads       []*lockstate.HistoryRead
	peerFetches []*peerpb.Envelope
	checks      []fetchCheck

	writeErr error
	// pages and replies have nil for a failure.
	pages   []*meridianv1.ListPage
	replies []*peerpb.GrantFetchReply
}

// SetGrantArchive lets the replica keep the histories of its namespaces. It must precede the first input.
func (r *Replica) SetGrantArchive(archive grantlog.Archive, readWallClock func() time.Time) {
	r.grants.archive, r.grants.readWallClock = archive, readWallClock
}

// getEntryStamp returns what the history needs in an entry that the leader proposes now.
func (r *Replica) getEntryStamp() (stamp lockstate.EntryStamp) {
	if r.grants.archive == nil {
		return stamp
	}
	// The time is in every entry, because a directory in the pipeline may enable a history.
	if stamp.WallTime = r.grants.readWallClock().UnixMicro(); r.state.RecordsGrants() {
		now := r.environment.Now()
		for policy := range lockstate.PolicyCount {
			if r.getLeaseRemainder(policy, now) == 0 {
				stamp.UnleasedPolicies |= 1 << policy
			}
		}
	}
	return stamp
}

func (r *Replica) tickGrantHistory(now clock.Instant) {
	if r.state.HasGrantWork() {
		r.state.TickGrantRecorders(r.refreshContext())
	}
	r.advanceGrantHistory(now)
}

// flushGrantHistory lets a read proceed without waiting for a tick.
func (r *Replica) flushGrantHistory() {
	if r.state.HasHistoryReads() {
		r.advanceGrantHistory(r.environment.Now())
	}
}

func (r *Replica) advanceGrantHistory(now clock.Instant) {
	g := &r.grants
	if r.state.HasGrantWork() {
		work := r.state.TakeGrantWork(r.refreshContext(), uint64(r.member.Applied().Index))
		for _, started := range work.Started {
			g.fetches.startFetch(started, now)
		}
		for _, write := range work.Writes {
			g.queueWrite(write, now)
		}
		for _, read := range work.Reads {
			g.reads = append(g.reads, read)
			g.fetches.hurryFetch(read.Query.History, now)
		}
	}
	g.reads = slices.DeleteFunc(g.reads, func(read *lockstate.HistoryRead) bool {
		isRejected := g.archive == nil || read.IsOverdue(now)
		if isRejected {
			read.Reject(r.refreshContext(), meridianv1.Status_STATUS_UNAVAILABLE, "the archive of the history is too slow")
		}
		return isRejected
	})
	r.outbox.flush(peerpb.Lane_LANE_DATA)
	if g.archive != nil && !g.isJobRunning {
		r.startArchiveJob(now)
	}
}

func (g *grantHistory) queueWrite(write grantlog.Write, now clock.Instant) {
	switch {
	case g.archive == nil:
	case g.queuedSize < maxQueuedGrantSize:
		g.writes, g.queuedSize = append(g.writes, write), g.queuedSize+len(write.Block.Records)+len(write.HeldRecords)
	default:
		g.fetchLostWrite(&write, now)
	}
}

func (g *grantHistory) fetchLostWrite(write *grantlog.Write, now clock.Instant) {
	g.fetches.startFetch(lockstate.StartedRecording{Namespace: write.Namespace, Settings: write.Settings, Revision: write.Block.Last}, now)
}

func (r *Replica) startArchiveJob(now clock.Instant) {
	g := &r.grants
	g.retention.observeLog(r.state.GetLogWallTime(), r.member.Leader() != "", now)
	var reads []*lockstate.HistoryRead
	g.reads = slices.DeleteFunc(g.reads, func(read *lockstate.HistoryRead) bool {
		isTaken := len(reads) < maxQueriesPerJob && !g.fetches.delaysReads(read.Query.History, now)
		if isTaken {
			reads = append(reads, read)
		}
		return isTaken
	})
	checks, interval := g.fetches.takeDueChecks(r.state.View(), r.group, now), idleArchiveInterval
	if len(g.writes) > 0 {
		interval = minArchiveInterval
	}
	if len(reads)+len(checks)+len(g.peerFetches) == 0 && g.jobStartedAt != 0 && now.Sub(g.jobStartedAt) < interval && g.queuedSize < grantlog.MaxBlockSize {
		return
	}
	fetchCount := min(len(g.peerFetches), maxQueriesPerJob)
	job := &archiveJob{writes: g.writes, reads: reads, checks: checks, peerFetches: g.peerFetches[:fetchCount:fetchCount]}
	g.writes, g.queuedSize, g.peerFetches, g.isJobRunning, g.jobStartedAt = nil, 0, g.peerFetches[fetchCount:], true, now
	wallTime := g.retention.getTime(g.readWallClock().UnixMicro(), now)
	r.environment.RunInBackground(func() error { return job.run(g.archive, wallTime) }, func(err error) { r.finishArchiveJob(job, err) })
}

func (job *archiveJob) run(archive grantlog.Archive, wallTime int64) error {
	job.writeErr = archive.Write(job.writes, wallTime)
	failures := []error{job.writeErr}
	for _, read := range job.reads {
		page, err := archive.ReadPage(&read.Query)
		if failures = append(failures, err); err != nil {
			page = nil
		}
		job.pages = append(job.pages, page)
	}
	for _, envelope := range job.peerFetches {
		reply, err := archive.AnswerFetch(envelope.GetGrantFetch())
		job.replies, failures = append(job.replies, reply), append(failures, err)
	}
	for i := range job.checks {
		check := &job.checks[i]
		check.missing, check.err = archive.ListMissing(check.history, check.lastRevision)
		failures = append(failures, check.err)
	}
	return errors.Join(failures...)
}

func (r *Replica) finishArchiveJob(job *archiveJob, err error) {
	g, context := &r.grants, r.refreshContext()
	if g.isJobRunning = false; err != nil && (g.warnedAt == 0 || context.Now.Sub(g.warnedAt) > time.Minute) {
		g.warnedAt = context.Now
		r.environment.Logger().Error("the archive of grants has failed, so this replica's histories may have gaps", "error", err)
	}
	for i := 0; job.writeErr != nil && i < len(job.writes); i++ {
		g.fetchLostWrite(&job.writes[i], context.Now)
	}
	if errors.Is(err, grantlog.ErrCorrupt) {
		r.state.RestartGrantScans()
	}
	for i, read := range job.reads {
		if job.pages[i] == nil {
			read.Reject(context, meridianv1.Status_STATUS_UNAVAILABLE, "the archive of the history cannot be read; the leader's log has the cause")
		} else {
			read.Answer(context, job.pages[i])
		}
	}
	for i, envelope := range job.peerFetches {
		r.sendFetchReply(envelope, job.replies[i])
	}
	for i := range job.checks {
		r.continueFetch(&job.checks[i], job.writeErr == nil, context.Now)
	}
	r.advanceGrantHistory(context.Now)
}
