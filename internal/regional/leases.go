package regional

import (
	"maps"
	"slices"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/clock"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/lockstate"
	"github.com/cinderholt/meridian/internal/peerpb"
	"github.com/cinderholt/meridian/internal/protocol"
)

// pinnedRemainder stands for a lease without expiry. It exceeds every TTL.
const pinnedRemainder = 24 * time.Hour

// leaseTracker holds the group's delegation deadlines on this replica's clock.
type leaseTracker struct {
	bootID      uint64
	requestedAt clock.Instant
	// requestedViewIndex is the view whose epochs were last requested.
	requestedViewIndex uint64
	byPolicy           [lockstate.PolicyCount]leaseState
}

type leaseState struct {
	deadline clock.Instant
	// quorumAt is the latest send time that a renewal quorum has answered.
	quorumAt clock.Instant
	// promises and answers are by voter, for epoch only: a quorum must come
	// from one set of terms.
	epoch             uint64
	promises, answers map[string]clock.Instant
}

func (l *leaseTracker) startLeading(now clock.Instant) {
	l.requestedViewIndex = 0
	for i := range l.byPolicy {
		l.byPolicy[i].quorumAt = now
	}
}

// getState returns the state of the adopted epoch of lease. A deadline carries
// over only a change of terms, whose previous voters are still part of the proof
// of expiry. A group that was removed and added again may have other voters.
func (l *leaseTracker) getState(lease *meridianv1.Lease) *leaseState {
	state := &l.byPolicy[lease.Policy]
	if state.epoch != lease.Epoch {
		if state.epoch+1 != lease.Epoch || lease.PreviousTerms == nil {
			state.deadline = 0
		}
		state.epoch, state.promises, state.answers = lease.Epoch, map[string]clock.Instant{}, map[string]clock.Instant{}
	}
	return state
}

// getLeaseRemainder returns how long the group may serve namespaces of policy.
func (r *Replica) getLeaseRemainder(policy meridianv1.Policy, now clock.Instant) time.Duration {
	lease := directory.FindLease(r.state.Group(), policy)
	switch {
	case lease == nil || !r.isRegistered() || lease.Revoked || r.state.Group().Destroyed:
		return 0
	case policy == meridianv1.Policy_POLICY_PINNED:
		return pinnedRemainder
	default:
		return max(r.leases.getState(lease).deadline.Sub(now), 0)
	}
}

func (r *Replica) tickLeases(now clock.Instant) {
	view := r.state.View()
	interval := protocol.GetLeaseRenewalInterval(clock.FromMilliseconds(view.DurationMs))
	if !r.isRegistered() || r.leases.requestedViewIndex == view.Index && now.Sub(r.leases.requestedAt) < interval {
		return
	}
	r.leases.requestedAt, r.leases.requestedViewIndex = now, view.Index
	if r.leadership == nil {
		if leader := r.member.Leader(); leader != "" {
			r.sendLeaseRequest([]string{leader}, meridianv1.Role_ROLE_REPLICA, false, r.state.Group().Leases)
		}
		return
	}
	// A leader without a quorum must not keep the promises alive.
	r.member.ReadIndex(func(confirmed bool) {
		if confirmed && r.leadership != nil {
			r.renewLeases()
		}
	})
}

// renewLeases only probes for a lease whose quorum has been silent for a whole
// duration. Otherwise a region that can send but not receive would block its
// takeover forever.
func (r *Replica) renewLeases() {
	now := r.environment.Now()
	var renewed, probed []*meridianv1.Lease
	for _, lease := range r.state.Group().GetLeases() {
		if now.Sub(r.leases.byPolicy[lease.Policy].quorumAt) > clock.FromMilliseconds(lease.Terms.GetDurationMs()) {
			probed = append(probed, lease)
		} else {
			renewed = append(renewed, lease)
		}
	}
	voters := r.environment.Config().ListVoters()
	r.sendLeaseRequest(voters, meridianv1.Role_ROLE_VOTER, false, renewed)
	r.sendLeaseRequest(voters, meridianv1.Role_ROLE_VOTER, true, probed)
}

func (r *Replica) sendLeaseRequest(nodes []string, role meridianv1.Role, isProbe bool, leases []*meridianv1.Lease) {
	request := &peerpb.LeaseRequest{Group: r.group, BootId: r.leases.bootID, SentAt: int64(r.environment.Now()), Probe: isProbe}
	for _, lease := range leases {
		if lease.Terms != nil {
			request.Leases = append(request.Leases, &peerpb.LeaseGrant{Policy: lease.Policy, Epoch: lease.Epoch})
		}
	}
	if len(request.Leases) == 0 {
		return
	}
	for _, node := range nodes {
		r.environment.Send(&peerpb.Envelope{To: node, ToRole: role, Body: &peerpb.Envelope_LeaseRequest{LeaseRequest: request}})
	}
}

// findAdoptedLease returns the renewable lease that grant names, if the group
// has adopted exactly that epoch.
func (r *Replica) findAdoptedLease(grant *peerpb.LeaseGrant) *meridianv1.Lease {
	if lease := directory.FindLease(r.state.Group(), grant.Policy); lease.GetTerms() != nil && lease.Epoch == grant.Epoch {
		return lease
	}
	return nil
}

// shareLeases gives another replica of the group deadlines nested in this one's,
// so that it can serve as soon as it is elected.
func (r *Replica) shareLeases(from string, request *peerpb.LeaseRequest) {
	if request.Group != r.group {
		return
	}
	reply, context := &peerpb.LeaseReply{BootId: request.BootId, SentAt: request.SentAt}, r.refreshContext()
	for _, grant := range request.Leases {
		if r.findAdoptedLease(grant) != nil {
			reply.Leases = append(reply.Leases, &peerpb.LeaseGrant{
				Policy: grant.Policy, Epoch: grant.Epoch, DurationMs: context.LeaseMilliseconds[grant.Policy],
			})
		}
	}
	r.environment.Send(&peerpb.Envelope{To: from, ToRole: meridianv1.Role_ROLE_REPLICA, Body: &peerpb.Envelope_LeaseReply{LeaseReply: reply}})
}

func (r *Replica) receiveLeaseReply(envelope *peerpb.Envelope, reply *peerpb.LeaseReply) {
	if reply.BootId != r.leases.bootID {
		return
	}
	if reply.DirectoryIndex > r.directory.Current().GetIndex() {
		r.directory.Refresh()
	}
	sentAt := clock.Instant(reply.SentAt)
	for _, grant := range reply.Leases {
		lease := r.findAdoptedLease(grant)
		if lease == nil {
			continue
		}
		state, expiry := r.leases.getState(lease), sentAt.Add(clock.FromMilliseconds(grant.DurationMs))
		switch {
		case envelope.FromRole == meridianv1.Role_ROLE_REPLICA:
			state.deadline = max(state.deadline, expiry)
		case slices.Contains(lease.Terms.Voters, envelope.From):
			state.recordAnswer(lease, envelope.From, sentAt, expiry)
		}
	}
}

// recordAnswer counts a voter's answer. For a probe, expiry equals sentAt.
func (s *leaseState) recordAnswer(lease *meridianv1.Lease, voter string, sentAt, expiry clock.Instant) {
	s.promises[voter], s.answers[voter] = max(s.promises[voter], expiry), max(s.answers[voter], sentAt)
	quorum := int(lease.Terms.RenewalQuorum)
	s.deadline = max(s.deadline, getQuorumInstant(s.promises, quorum))
	s.quorumAt = max(s.quorumAt, getQuorumInstant(s.answers, quorum))
}

// getQuorumInstant returns the latest instant that quorum voters have reached.
func getQuorumInstant(instants map[string]clock.Instant, quorum int) clock.Instant {
	if len(instants) < quorum {
		return 0
	}
	return slices.Sorted(maps.Values(instants))[len(instants)-quorum]
}
