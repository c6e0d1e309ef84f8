package regional

// The replica passes final blocks and the reads of histories to its archive, in one background job at a time.
// Nothing else waits for that job (docs/design/grant-history.md).

import (
	"errors"
	"fmt"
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
	// idleArchiveInterval is the time between the jobs that have nothing to write. They repeat a conversion that has failed.
	idleArchiveInterval = 10 * time.Second
	// idleEntryInterval bounds the time without an entry in a group with histories, and so how long before an outage a gap starts.
	idleEntryInterval = 5 * time.Second
	// idleScanInterval is the time between two searches for idle histories.
	idleScanInterval = time.Second
	// maxQueryClockSkew is how far in the future the period of a query may start.
	maxQueryClockSkew = 2 * time.Second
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
	spills     grantSpills
	reads      historyReadQueue
	// peerFetches has envelopes with a GrantFetch or a GrantOffer.
	peerFetches []*peerpb.Envelope
	fetches     grantFetches
	retention   retentionRounds
	// limits is nil unless the next job deletes.
	limits      *grantlog.Limits
	maintenance grantlog.Maintenance
	// offers is nil before the first query about the replica's removal. The next job fills it if isListingDue.
	offers       *grantOffers
	isListingDue bool

	// runningJob is nil between two jobs.
	runningJob *archiveJob

	jobStartedAt, warnedAt, stampedAt, idleScannedAt clock.Instant
}

// archiveJob has the input and the results of one job.
type archiveJob struct {
	writes      []grantlog.Write
	spills      spillJob
	limits      *grantlog.Limits
	reads       []*lockstate.HistoryRead
	peerFetches []*peerpb.Envelope
	checks      []fetchCheck
	// offers is nil unless the job lists the histories that directory has.
	offers    *grantOffers
	directory *meridianv1.Directory

	maintenance       grantlog.Maintenance
	stored            []grantlog.StoredRanges
	writeErr, listErr error
	// pages has nil for a failure.
	pages   []*meridianv1.ListPage
	answers []peerAnswer
}

// peerAnswer has the reply to a GrantFetch, or the ranges that the archive lacks up to the end of a GrantOffer.
type peerAnswer struct {
	reply   *peerpb.GrantFetchReply
	missing []*peerpb.RevisionRange
	err     error
}

// SetGrantArchive lets the replica keep the histories of its namespaces. It must precede the first input.
func (r *Replica) SetGrantArchive(archive grantlog.Archive, readWallClock func() time.Time) {
	r.grants.archive, r.grants.readWallClock, r.grants.retention.readings = archive, readWallClock, clockReadings{}
}

// getEntryStamp returns what the history needs in an entry that the leader proposes now.
func (r *Replica) getEntryStamp() (stamp lockstate.EntryStamp) {
	if r.grants.archive == nil {
		return stamp
	}
	// The time is in every entry, because a directory in the pipeline may enable a history.
	if stamp.WallTime = r.grants.readWallClock().UnixMicro(); !r.state.RecordsGrants() {
		stamp.UnleasedPolicies = 1<<lockstate.PolicyCount - 1 // Its first block then awaits a later entry. Guard FIRST_BLOCK_AWAITS_LEASE.
		return stamp
	}
	now := r.environment.Now()
	r.grants.stampedAt = now
	for policy := range lockstate.PolicyCount {
		if r.getLeaseRemainder(policy, now) == 0 {
			stamp.UnleasedPolicies |= 1 << policy
		}
	}
	return stamp
}

// needsIdleEntry reports whether the leader should log the time, even without commands.
func (r *Replica) needsIdleEntry() bool {
	return r.state.RecordsGrants() && r.grants.archive != nil && r.environment.Now().Sub(r.grants.stampedAt) >= idleEntryInterval
}

func (r *Replica) tickGrantHistory(now clock.Instant) {
	g := &r.grants
	r.removals.Tick(r.environment)
	if g.archive != nil && (g.maintenance.HasHistories || r.state.RecordsGrants()) {
		if limits := r.advanceRetention(now); limits != nil {
			g.limits = limits
		}
	}
	if now.Sub(g.idleScannedAt) >= idleScanInterval {
		g.idleScannedAt = now
		r.state.CloseIdleBlocks()
	}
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
		for _, write := range work.Spills {
			g.queueSpill(write)
		}
		for _, read := range work.Reads {
			if err := g.checkPeriod(read.Query.List.History, now); err != nil {
				read.Reject(r.refreshContext(), meridianv1.Status_STATUS_INVALID_ARGUMENT, err.Error())
				continue
			}
			g.reads.reads = append(g.reads.reads, read)
			g.fetches.hurryFetch(read.Query.History, now)
		}
	}
	g.reads.reads = slices.DeleteFunc(g.reads.reads, func(read *lockstate.HistoryRead) bool {
		isRejected := g.archive == nil || read.IsOverdue(now)
		if isRejected {
			read.Reject(r.refreshContext(), meridianv1.Status_STATUS_UNAVAILABLE, "the archive of the history is too slow")
		}
		return isRejected
	})
	r.outbox.flush(peerpb.Lane_LANE_DATA)
	if g.archive != nil && g.runningJob == nil {
		r.startArchiveJob(now)
	}
}

// checkPeriod rejects a period in the future, during which every grant without an end would count as held.
func (g *grantHistory) checkPeriod(query *meridianv1.HistoryQuery, now clock.Instant) error {
	if g.archive == nil || query.GetSinceUs() == 0 || query.Follow {
		return nil
	}
	since, present := time.UnixMicro(query.SinceUs), time.UnixMicro(max(g.readWallClock().UnixMicro(), g.estimateWallTime(now)))
	if since.Sub(present) > maxQueryClockSkew {
		return fmt.Errorf("the start of the period (%s) is in the future: the owner's time is %s", since.UTC().Format(time.RFC3339), present.UTC().Format(time.RFC3339))
	}
	return nil
}

func (g *grantHistory) queueWrite(write grantlog.Write, now clock.Instant) {
	switch {
	case g.archive == nil:
	case write.Spill != nil:
		g.spills.queueFinalWrite(write)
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
	reads := g.reads.takeReads(maxQueriesPerJob, func(read *lockstate.HistoryRead) bool {
		return !g.fetches.delaysReads(read.Query.History, now) && !g.spills.delaysReads(read.Query.History)
	})
	checks, interval := g.fetches.takeDueChecks(r.state.View(), r.group, now), idleArchiveInterval
	if len(g.writes) > 0 {
		interval = minArchiveInterval
	}
	isAwaited := len(reads)+len(checks)+len(g.peerFetches) > 0 || g.isListingDue || g.limits != nil || g.maintenance.HasMoreWork || g.spills.hasWork()
	if !isAwaited && g.jobStartedAt != 0 && now.Sub(g.jobStartedAt) < interval && g.queuedSize < grantlog.MaxBlockSize {
		return
	}
	fetchCount := min(len(g.peerFetches), maxQueriesPerJob)
	job := &archiveJob{writes: g.writes, reads: reads, checks: checks, peerFetches: g.peerFetches[:fetchCount:fetchCount]}
	// Later blocks are stored ahead of the spills. If a limit deleted those, the archive would skip the spills, with their held grants.
	if len(g.spills.finalWrites) == 0 { // Guard SPILLS_PRECEDE_LIMITS.
		job.limits, g.limits = g.limits, nil
	}
	if job.spills = g.spills.takeJob(r.state.HasSpilledGrants()); g.isListingDue {
		job.offers, job.directory, g.isListingDue = g.offers, r.directory.Current(), false
	}
	g.writes, g.queuedSize, g.peerFetches, g.runningJob, g.jobStartedAt = nil, 0, g.peerFetches[fetchCount:], job, now
	wallTime := g.estimateWallTime(now)
	r.environment.RunInBackground(func() error { return job.run(g.archive, wallTime) }, func(err error) { r.finishArchiveJob(job, err) })
}

func (job *archiveJob) run(archive grantlog.Archive, wallTime int64) error {
	var maintenanceErr error
	job.maintenance, maintenanceErr = archive.Maintain(job.limits)
	spillErr := job.spills.run(archive, wallTime)
	job.writeErr = archive.Write(job.writes, wallTime)
	if job.offers != nil {
		job.stored, job.listErr = archive.ListStored(func(id grantlog.HistoryID) bool { return findHistoryNamespace(job.directory, id) != nil })
	}
	failures := []error{maintenanceErr, spillErr, job.writeErr, job.listErr}
	for _, read := range job.reads {
		page, err := archive.ReadPage(&read.Query)
		if failures = append(failures, err); err != nil {
			page = nil
		}
		job.pages = append(job.pages, page)
	}
	for _, envelope := range job.peerFetches {
		var answer peerAnswer
		if offer := envelope.GetGrantOffer(); offer != nil {
			answer.missing, answer.err = archive.ListMissing(grantlog.GetMessageHistoryID(offer), getLastRevision(offer.Ranges))
		} else {
			answer.reply, answer.err = archive.AnswerFetch(envelope.GetGrantFetch())
		}
		job.answers, failures = append(job.answers, answer), append(failures, answer.err)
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
	job.spills.releaseRecords()
	if g.runningJob = nil; err != nil && (g.warnedAt == 0 || context.Now.Sub(g.warnedAt) > time.Minute) {
		g.warnedAt = context.Now
		r.environment.Logger().Error("the archive of grants has failed, so this replica's histories may have gaps", "error", err)
	}
	for i := 0; job.writeErr != nil && i < len(job.writes); i++ {
		g.fetchLostWrite(&job.writes[i], context.Now)
	}
	for i := range job.spills.lostWrites {
		r.repairLostSpill(&job.spills.lostWrites[i], context)
	}
	isReplaced := errors.Is(err, grantlog.ErrCorrupt)
	for i, read := range job.reads {
		switch {
		case job.pages[i] == nil:
			read.Reject(context, meridianv1.Status_STATUS_UNAVAILABLE, "the archive of the history cannot be read; the leader's log has the cause")
		case isReplaced: // Guard READS_AWAIT_RESCAN.
			g.reads.reads = append(g.reads.reads, read)
		default:
			read.Answer(context, job.pages[i])
		}
	}
	if isReplaced {
		r.state.RestartGrantScans()
		g.fetches.restartFetches(context.Now)
		for _, read := range g.reads.reads { // The new file lacks the held grants, and only a new read waits for their scan.
			read.Reject(context, meridianv1.Status_STATUS_RETRY, "the archive of the history has been replaced")
		}
		g.reads.reads = nil
	}
	for i, envelope := range job.peerFetches {
		if answer := &job.answers[i]; envelope.GetGrantOffer() == nil {
			r.sendFetchReply(envelope, answer.reply)
		} else if answer.err == nil {
			r.answerOffer(envelope, answer.missing, context.Now)
		}
	}
	if job.offers != nil && job.listErr == nil {
		job.offers.setStoredRanges(job.stored)
	}
	if g.maintenance = job.maintenance; g.maintenance.HasMoreWork && g.limits == nil {
		g.limits = job.limits
	}
	for _, trimmed := range job.maintenance.Incomplete {
		g.fetches.extendFetch(trimmed.History, trimmed.TrimmedRevision, context.Now)
		g.fetches.hurryFetch(trimmed.History, context.Now)
	}
	for i := range job.checks {
		r.continueFetch(&job.checks[i], job.writeErr == nil, context.Now)
	}
	r.advanceGrantHistory(context.Now)
}
