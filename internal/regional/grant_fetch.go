package regional

// A replica that lacks part of a history asks all replicas whether they have any of it, and fetches from the first that
// answers. That one mechanism serves moves, takeovers, snapshots and lost disks. A gap that nobody can fill stays.

import (
	"cmp"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/actor"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
	"github.com/cinderholt/meridian/internal/regional/grantlog"
	"github.com/cinderholt/meridian/internal/regional/lockstate"
)

const (
	// The time between unanswered probes doubles from minProbeInterval to maxProbeInterval.
	minProbeInterval = 500 * time.Millisecond
	maxProbeInterval = 10 * time.Minute
	// fetchTimeout is when a replica that does not send its blocks is replaced.
	fetchTimeout = 10 * time.Second
	// A read waits for this long after the start of a fetch, so that it shows no gap that is about to be filled.
	fetchGracePeriod = 2500 * time.Millisecond
	// maxChecksPerJob also bounds the probes of one tick.
	maxChecksPerJob = 16
	// maxFetchedRangeCount bounds a request, which has the latest ranges.
	maxFetchedRangeCount = 256
	// maxQueuedPeerFetches bounds the requests of other replicas. They repeat one that is dropped.
	maxQueuedPeerFetches = 256
)

// grantFetch is the search for the missing ranges of one history, up to lastRevision.
type grantFetch struct {
	history       grantlog.HistoryID
	settings      *meridianv1.HistorySettings
	lastRevision  int64
	missing       []*peerpb.RevisionRange
	probeInterval time.Duration
	// source is the zero value unless a replica has answered the last probe, and may have more.
	source           replicaAddress
	startedAt, dueAt clock.Instant
	// firstOpenToken is that of the next GrantFetch to source.
	firstOpenToken int64
	// hasProgress is set if source has sent records since the last check.
	hasProgress bool
	// firstProbeAt is the time of the first probe since the fetch last had a source, or 0.
	firstProbeAt clock.Instant
}

type replicaAddress struct{ node, group string }

// grantFetches keeps its fetches in a ring, of which each tick visits a bounded part.
type grantFetches struct {
	byHistory map[grantlog.HistoryID]*grantFetch
	ring      []*grantFetch
	nextIndex int
}

// fetchCheck asks the archive what a fetch still lacks.
type fetchCheck struct {
	history      grantlog.HistoryID
	lastRevision int64
	missing      []*peerpb.RevisionRange
	err          error
}

func (f *grantFetches) startFetch(started lockstate.StartedRecording, now clock.Instant) {
	id := grantlog.NewHistoryID(started.Namespace, started.Settings)
	isNew := f.byHistory[id] == nil
	fetch := f.extendFetch(id, started.Revision, now)
	if isNew || fetch.probeInterval > fetchGracePeriod {
		fetch.startedAt, fetch.dueAt = now, now
	}
	fetch.settings, fetch.probeInterval, fetch.firstOpenToken = started.Settings, minProbeInterval, 1 // A write may have been lost.
}

// extendFetch makes a fetch cover lastRevision. It delays no read, and may be repeated without effect.
func (f *grantFetches) extendFetch(id grantlog.HistoryID, lastRevision int64, now clock.Instant) *grantFetch {
	fetch := f.byHistory[id]
	if fetch == nil {
		if f.byHistory == nil {
			f.byHistory = map[grantlog.HistoryID]*grantFetch{}
		}
		fetch = &grantFetch{history: id, startedAt: now.Add(-fetchGracePeriod), dueAt: now, probeInterval: minProbeInterval}
		f.byHistory[id], f.ring = fetch, append(f.ring, fetch)
	}
	fetch.lastRevision = max(fetch.lastRevision, lastRevision)
	return fetch
}

func (f *grantFetches) delaysReads(id grantlog.HistoryID, now clock.Instant) bool {
	fetch := f.byHistory[id]
	return fetch != nil && now.Sub(fetch.startedAt) < fetchGracePeriod
}

// restartFetches follows the loss of the archive.
func (f *grantFetches) restartFetches(now clock.Instant) {
	for _, fetch := range f.ring {
		fetch.startedAt, fetch.dueAt, fetch.firstProbeAt, fetch.firstOpenToken = now, now.Add(minProbeInterval), 0, 1
	}
}

// countActiveFetches omits those that no replica answers.
func (f *grantFetches) countActiveFetches(now clock.Instant) (count uint32) {
	for _, fetch := range f.byHistory {
		if fetch.firstProbeAt == 0 || now.Sub(fetch.firstProbeAt) < fetchGracePeriod {
			count++
		}
	}
	return count
}

// hurryFetch follows a read, so that a region which has returned is asked soon, and not only after maxProbeInterval.
func (f *grantFetches) hurryFetch(id grantlog.HistoryID, now clock.Instant) {
	if fetch := f.byHistory[id]; fetch != nil && fetch.dueAt.Sub(now) > fetchTimeout {
		fetch.dueAt, fetch.probeInterval = now, fetchTimeout
	}
}

// takeDueChecks also ends the fetches of histories that the group no longer records.
func (f *grantFetches) takeDueChecks(view *meridianv1.Directory, group string, now clock.Instant) (checks []fetchCheck) {
	for range min(len(f.ring), 16*maxChecksPerJob) {
		f.nextIndex = (f.nextIndex + 1) % len(f.ring)
		fetch := f.ring[f.nextIndex]
		if f.byHistory[fetch.history] == fetch && now < fetch.dueAt {
			continue
		}
		namespace := findHistoryNamespace(view, fetch.history)
		if f.byHistory[fetch.history] == fetch && (namespace == nil || directory.GetTableGroup(namespace) != group) {
			delete(f.byHistory, fetch.history)
		}
		if f.byHistory[fetch.history] != fetch {
			last := len(f.ring) - 1
			f.ring[f.nextIndex], f.ring = f.ring[last], f.ring[:last]
			continue
		}
		fetch.settings, fetch.dueAt = namespace.History, now.Add(fetchTimeout)
		if checks = append(checks, fetchCheck{history: fetch.history, lastRevision: fetch.lastRevision}); len(checks) == maxChecksPerJob {
			break
		}
	}
	return checks
}

// continueFetch sends the next request. An archive that cannot write gets none before fetchTimeout.
func (r *Replica) continueFetch(check *fetchCheck, isWritable bool, now clock.Instant) {
	fetches := &r.grants.fetches
	fetch := fetches.byHistory[check.history]
	check.missing = check.missing[max(len(check.missing)-maxFetchedRangeCount, 0):]
	switch {
	case fetch == nil || check.err != nil || !isWritable:
	case len(check.missing) == 0 && check.lastRevision == fetch.lastRevision:
		delete(fetches.byHistory, check.history)
	case fetch.hasProgress:
		fetch.missing, fetch.hasProgress = check.missing, false
		r.sendFetch(fetch, fetch.source, false)
	default:
		fetch.missing, fetch.source, fetch.firstProbeAt = check.missing, replicaAddress{}, cmp.Or(fetch.firstProbeAt, now)
		fetch.dueAt, fetch.probeInterval = now.Add(fetch.probeInterval), min(2*fetch.probeInterval, maxProbeInterval)
		for _, peer := range r.listOtherReplicas() {
			r.sendFetch(fetch, peer, true)
		}
	}
}

func (r *Replica) getOwnAddress() replicaAddress {
	return replicaAddress{r.environment.Node().Name, r.group}
}

func (r *Replica) getSenderAddress(envelope *peerpb.Envelope) replicaAddress {
	return replicaAddress{envelope.From, actor.GetSenderGroup(r.environment.Config(), envelope)}
}

// listOtherReplicas returns the recorded members of all groups, without this one.
func (r *Replica) listOtherReplicas() (replicas []replicaAddress) {
	for _, group := range r.state.View().Groups {
		for _, node := range group.Members.GetNodes() {
			if address := (replicaAddress{node, group.Name}); address != r.getOwnAddress() {
				replicas = append(replicas, address)
			}
		}
	}
	return replicas
}

func (r *Replica) sendToReplica(recipient replicaAddress, envelope *peerpb.Envelope) {
	envelope.To, envelope.ToRole, envelope.ToGroup = recipient.node, meridianv1.Role_ROLE_REPLICA, recipient.group
	r.environment.Send(envelope)
}

func (r *Replica) sendFetch(fetch *grantFetch, recipient replicaAddress, isProbe bool) {
	id := fetch.history
	request := &peerpb.GrantFetch{
		Namespace: id.Namespace, StartIndex: id.StartIndex, HistoryId: id.RandomID, Ranges: fetch.missing, IsProbe: isProbe, FirstOpenToken: fetch.firstOpenToken,
	}
	r.sendToReplica(recipient, &peerpb.Envelope{Lane: peerpb.Lane_LANE_BULK, Body: &peerpb.Envelope_GrantFetch{GrantFetch: request}})
}

// queuePeerRequest passes a GrantFetch or a GrantOffer to the archive.
func (r *Replica) queuePeerRequest(envelope *peerpb.Envelope) {
	if g := &r.grants; g.archive != nil && len(g.peerFetches) < maxQueuedPeerFetches {
		g.peerFetches = append(g.peerFetches, envelope)
		r.advanceGrantHistory(r.environment.Now())
	}
}

// sendFetchReply does nothing if reply is nil.
func (r *Replica) sendFetchReply(request *peerpb.Envelope, reply *peerpb.GrantFetchReply) {
	if reply != nil {
		r.sendToReplica(r.getSenderAddress(request), &peerpb.Envelope{Lane: peerpb.Lane_LANE_BULK, Body: &peerpb.Envelope_GrantFetchReply{GrantFetchReply: reply}})
	}
}

func (r *Replica) receiveGrantFetchReply(envelope *peerpb.Envelope, reply *peerpb.GrantFetchReply) {
	g, now := &r.grants, r.environment.Now()
	fetch, sender := g.fetches.byHistory[grantlog.GetMessageHistoryID(reply)], r.getSenderAddress(envelope)
	switch {
	case fetch == nil || fetch.settings == nil:
	case reply.IsProbe && fetch.source == replicaAddress{}:
		fetch.source, fetch.dueAt, fetch.firstProbeAt, fetch.firstOpenToken = sender, now.Add(fetchTimeout), 0, 1
		r.sendFetch(fetch, sender, false)
	case !reply.IsProbe && fetch.source == sender:
		if fetch.firstOpenToken = cmp.Or(reply.NextOpenToken, fetch.firstOpenToken); len(reply.OpenRecords) > 0 {
			g.queueWrite(grantlog.Write{Namespace: fetch.history.Namespace, Settings: fetch.settings, Block: &peerpb.GrantBlock{}, HeldRecords: reply.OpenRecords}, now)
		}
		for _, block := range reply.Blocks {
			g.queueWrite(grantlog.Write{Namespace: fetch.history.Namespace, Settings: fetch.settings, Block: block, IsFetched: true}, now)
		}
		fetch.hasProgress, fetch.dueAt, fetch.probeInterval = len(reply.Blocks) > 0 || reply.NextOpenToken != 0, now, minProbeInterval
		r.advanceGrantHistory(now)
	}
}
