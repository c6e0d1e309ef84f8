package acceptor

// A replica that restarts assumes that it has just promised every lease. During a rolling restart, its region
// would then confirm no expiry. So it asks the other acceptors of its region when their promises expire. Every
// renewal that counted its predecessor needed a majority of them, so their answers bound what it has forgotten.
//
// A peer could still acknowledge after its answer, and complete a quorum with a forgotten acknowledgement. So each
// acknowledgement that follows an answer is restricted: the owner combines it only with those of later requests.

import (
	"slices"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/lease/quorum"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

// promiseQueryInterval is the least time between an acceptor's queries.
const promiseQueryInterval = 100 * time.Millisecond

// isInheritable reports whether neither the owner of the lease nor the acceptor's own group can have a replica
// of release 0.6.0, which knows no restricted acknowledgements. Only such a group has a fast lease.
func (p *Promises) isInheritable(id directory.LeaseID) bool {
	owner := directory.FindGroup(p.directory, id.Group)
	return directory.FindLease(p.group, meridianv1.Policy_POLICY_FAST) != nil && directory.FindLease(owner, meridianv1.Policy_POLICY_FAST) != nil
}

// getInheritedFloor returns the end of every promise that an earlier process has made to lease, as far as an owner can count on it.
func (p *Promises) getInheritedFloor(id directory.LeaseID, lease *meridianv1.Lease) clock.Instant {
	floor := p.getDeadlineFloor(id.Policy)
	if bounds := p.byLease[id].peerDeadlines; len(bounds) > 0 {
		return min(floor, quorum.GetMajorityBound(quorum.ListPeerSets(lease, p.id), bounds))
	}
	return floor
}

// QueryPromises asks the peers about each lease that the acceptor has not acknowledged since its recovery.
// bootID is random, and identifies this process.
func (a *Acceptor) QueryPromises(bootID uint64, now clock.Instant) {
	a.coverPredecessors(now)
	if a.activationID == 0 || !a.isCaughtUp || now.Sub(a.queriedAt) < promiseQueryInterval {
		return
	}
	a.queriedAt, a.bootID = now, bootID
	var peers []quorum.AcceptorID
	queries := map[quorum.AcceptorID]*peerpb.PromiseQuery{}
	for id, lease := range directory.IterateLeases(a.directory) {
		for _, peer := range a.listUnansweredPeers(id, lease, now) {
			if queries[peer] == nil {
				peers, queries[peer] = append(peers, peer), &peerpb.PromiseQuery{Nonce: a.getQueryNonce()}
			}
			queries[peer].Leases = append(queries[peer].Leases, &peerpb.PromiseBound{Group: id.Group, Policy: id.Policy})
		}
	}
	for _, peer := range peers {
		a.environment.Send(&peerpb.Envelope{To: peer.Node, ToRole: peer.Role(), ToGroup: peer.Group, Body: &peerpb.Envelope_PromiseQuery{PromiseQuery: queries[peer]}})
	}
}

func (a *Acceptor) getQueryNonce() uint64 { return a.bootID + a.activationID }

// listUnansweredPeers omits voters, which cannot show by a read that they are not superseded.
func (p *Promises) listUnansweredPeers(id directory.LeaseID, lease *meridianv1.Lease, now clock.Instant) (peers []quorum.AcceptorID) {
	entry := p.byLease[id]
	if entry.acknowledgedAt >= p.allPromisedAt || now >= p.getInheritedFloor(id, lease) || !p.isInheritable(id) {
		return nil
	}
	for _, peer := range slices.Concat(quorum.ListPeerSets(lease, p.id)...) {
		if _, hasAnswered := entry.peerDeadlines[peer]; !hasAnswered && peer != p.id && peer.Group != "" && !slices.Contains(peers, peer) {
			peers = append(peers, peer)
		}
	}
	return peers
}

// AnswerPromiseQuery replies to the PromiseQuery in envelope. refresh gives the acceptor its host's applied directory.
func (a *Acceptor) AnswerPromiseQuery(envelope *peerpb.Envelope, refresh func(now clock.Instant)) {
	query := envelope.GetPromiseQuery()
	if a.log.Leader() == "" || !slices.ContainsFunc(query.Leases, func(queried *peerpb.PromiseBound) bool {
		return a.mayAnswer(directory.LeaseID{Group: queried.Group, Policy: queried.Policy}, a.environment.Now())
	}) {
		return
	}
	a.log.ReadIndex(func(confirmed bool) {
		if !confirmed { // Guard ANSWER_AFTER_READ.
			return
		}
		now := a.environment.Now()
		refresh(now)
		a.coverPredecessors(now)
		answer := &peerpb.PromiseAnswer{Nonce: query.Nonce, Leases: a.describePromises(query.Leases, now)}
		a.environment.Send(&peerpb.Envelope{To: envelope.From, ToRole: envelope.FromRole, ToGroup: envelope.FromGroup, Body: &peerpb.Envelope_PromiseAnswer{PromiseAnswer: answer}})
	})
}

// mayAnswer is false for a lease that is being renewed, so that restarts restrict none of its acknowledgements.
func (p *Promises) mayAnswer(id directory.LeaseID, now clock.Instant) bool {
	lease, entry := id.FindIn(p.directory), p.byLease[id]
	silence := 3 * directory.GetLeaseTiming(p.directory, id.Policy).GetRenewalInterval(false) / 2
	return p.isCaughtUp && lease != nil && p.knowsPromises(lease) && p.isInheritable(id) && (entry.acknowledgedAt == 0 || now.Sub(entry.acknowledgedAt) > silence)
}

// describePromises needs no allowance for drift: a promise lasts long enough on the fastest clock, and so on any sequence of clocks.
func (p *Promises) describePromises(queried []*peerpb.PromiseBound, now clock.Instant) (bounds []*peerpb.PromiseBound) {
	for _, query := range queried {
		if id := (directory.LeaseID{Group: query.Group, Policy: query.Policy}); p.mayAnswer(id, now) {
			entry := p.byLease[id]
			entry.answeredAt = now // Guard RESTRICT_ANSWER.
			p.byLease[id] = entry
			lease := id.FindIn(p.directory)
			deadline := max(entry.deadline, p.getInheritedFloor(id, lease)) // Guard ANSWER_INHERITED.
			remainingMs := clock.ToMilliseconds(deadline.Sub(now) + time.Millisecond)
			bounds = append(bounds, &peerpb.PromiseBound{Group: id.Group, Policy: id.Policy, Epoch: lease.Epoch, RemainingMs: remainingMs})
		}
	}
	return bounds
}

// ReceivePromiseAnswer records the PromiseAnswer in envelope.
func (a *Acceptor) ReceivePromiseAnswer(envelope *peerpb.Envelope) {
	now, answer := a.environment.Now(), envelope.GetPromiseAnswer()
	a.coverPredecessors(now)
	sender, _ := IdentifySender(a.environment.Config(), envelope)
	if sender.Group == "" || sender == a.id || answer.Nonce != a.getQueryNonce() { // Guard INHERIT_ACTIVATION.
		return
	}
	for _, bound := range answer.Leases {
		id := directory.LeaseID{Group: bound.Group, Policy: bound.Policy}
		// In another epoch, the sender's name can stand for a replica of another log.
		if entry, lease := a.byLease[id], id.FindIn(a.directory); lease != nil && lease.Epoch == bound.Epoch {
			if entry.peerDeadlines == nil {
				entry.peerDeadlines = map[quorum.AcceptorID]clock.Instant{}
			}
			entry.peerDeadlines[sender] = now.Add(clock.FromMilliseconds(bound.RemainingMs))
			a.byLease[id], a.reportChangesAt = entry, 0
		}
	}
}

// addGrant adds grant, an acknowledgement of a lease of group, to reply. It is restricted until
// every acknowledgement has expired that preceded the last answer of any process with this name.
func (p *Promises) addGrant(reply *peerpb.LeaseReply, group string, grant *peerpb.LeaseGrant, now clock.Instant) {
	id := directory.LeaseID{Group: group, Policy: grant.Policy}
	age := now.Sub(max(p.byLease[id].answeredAt, p.allPromisedAt)) // Guard RESTRICT_ACTIVATION.
	if grant.DurationMs == 0 || age >= directory.GetLeaseTiming(p.directory, id.Policy).GetLongestWait(p.getDrift()) || !p.isInheritable(id) {
		reply.Leases = append(reply.Leases, grant)
		return
	}
	grant.MaxRequestAgeMs = clock.ToMilliseconds(p.getDrift().SubtractMargin(age))
	reply.RestrictedLeases = append(reply.RestrictedLeases, grant)
}
