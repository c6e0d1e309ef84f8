package routing

import (
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/flowcontrol"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

const (
	// leaderQueryInterval applies while the leader answers.
	leaderQueryInterval = 500 * time.Millisecond
	// A local leader that has sent nothing for idleQueryInterval is queried sooner. It counts as unresponsive for steering
	// after localInactivityTimeout, which leaves the clients of a fast namespace time to move.
	idleQueryInterval      = 200 * time.Millisecond
	localInactivityTimeout = 500 * time.Millisecond
	// After leaderInactivityTimeout, or with no leader, all replicas are queried
	// every searchInterval, or every unreachableSearchInterval once the group
	// is unreachable.
	leaderInactivityTimeout   = 800 * time.Millisecond
	searchInterval            = 50 * time.Millisecond
	unreachableSearchInterval = 250 * time.Millisecond
)

// leaderState is what the router knows about a group's leader. Only a replica's
// statement about itself counts: a follower's hint shows neither that the leader
// accepts batches nor that this gateway can reach it.
type leaderState struct {
	// leader is empty while batches are held back. Otherwise every unanswered
	// batch has been sent to it in term.
	leader        string
	term          uint64
	isUnreachable bool
	// isUnregistered is the last LeaderInfo.is_unregistered of term. All replicas are queried while it is set.
	isUnregistered bool
	// lapsedPolicies is the last LeaderInfo.lapsed_policies.
	lapsedPolicies uint32
	// unresponsiveLeader is the last leader of an unreachable group, until it has been
	// unresponsive for the request timeout. It still gets renewals: two losses of one packet can
	// cause such a period of inactivity, and a rejection would discard the response that follows.
	unresponsiveLeader string
	heardAt            clock.Instant
	queriedAt          clock.Instant
	// clearedAt is when the leader of term last denied that it leads.
	clearedAt clock.Instant
	// linkEpoch is the latest LeaderInfo.link_epoch of term. It arrived at linkEpochAt.
	linkEpoch   int64
	linkEpochAt clock.Instant
	writeDeadline
}

// getRecipient returns the replica that gets batches of kind, or "".
func (g *group) getRecipient(kind peerpb.BatchKind) string {
	if g.isUnreachable && kind == peerpb.BatchKind_BATCH_KIND_RENEW {
		return g.unresponsiveLeader
	}
	return g.leader
}

func (g *group) isRejected(kind peerpb.BatchKind) bool {
	return g.isUnreachable && g.getRecipient(kind) == ""
}

func (g *group) handleLeaderInfo(from string, info *peerpb.LeaderInfo) {
	if info.Leader != from {
		if from == g.leader && info.Term >= g.term {
			g.clearLeader()
		}
		return
	}
	// A lower term is accepted from an unreachable group, which may have been
	// initialized again. The same term needs a query that was sent after the
	// denial, or a leader that rejects batches would get them back in a tight loop.
	sentAt := clock.Instant(info.SentAt)
	isStale := info.Term < g.term || info.Term == g.term && g.leader == "" && sentAt <= g.clearedAt
	// The leader's reply to a query sent after linkEpochAt is current in any term. A disk
	// rollback can lower its term while its batch replies keep the group reachable.
	isCurrent := from == g.leader && sentAt > g.linkEpochAt
	// A replaced replica that starts from a disk image leads another timeline, whose terms are not comparable.
	isPreferred := g.isUnregistered && !info.IsUnregistered && info.Term != g.term && sentAt > g.linkEpochAt
	if isStale && !isCurrent && !g.isUnreachable && !isPreferred {
		return
	}
	if info.IsUnregistered && from != g.leader && !g.isUnregistered && g.leader != "" {
		return // It would fail the batches, which the registered leader may still answer after a delay spike.
	}
	g.heardAt, g.isUnregistered, g.lapsedPolicies = g.router.environment.Now(), info.IsUnregistered, info.LapsedPolicies
	if sentAt != 0 && sentAt <= g.heardAt {
		g.flow.AddRoundTrip(g.heardAt.Sub(sentAt))
	}
	g.flow.SetDemand(flowcontrol.Demand{
		IsShared: info.IsShared, IsUncontended: info.IsUncontended, IsOverloaded: info.IsOverloaded, BulkGatewayCount: int(info.BulkGatewayCount),
		DominantIdentities: flowcontrol.NewIdentitySet(info.DominantIdentities),
	})
	if from != g.leader || info.Term != g.term {
		g.linkEpoch, g.linkEpochAt, g.writeDeadline = info.LinkEpoch, g.heardAt, writeDeadline{}
		g.setLeader(from, info.Term)
	} else if info.LinkEpoch > g.linkEpoch || info.LinkEpoch < g.linkEpoch && isCurrent {
		// A later query gets a lower epoch if a rolled-back leader repeats its term after a reboot.
		g.linkEpoch, g.linkEpochAt, g.writeDeadline = info.LinkEpoch, g.heardAt, writeDeadline{}
		g.sendBatches(func(kind peerpb.BatchKind) bool { return kind == peerpb.BatchKind_BATCH_KIND_WRITE })
	}
	if info.LinkEpoch == g.linkEpoch {
		g.recordLeaderInfo(info, g.heardAt)
	}
}

func (g *group) setLeader(leader string, term uint64) {
	if g.isUnreachable {
		g.router.environment.Logger().Info("group is reachable", "group", g.name, "leader", leader, "term", term)
	}
	hasAllBatches := leader == g.unresponsiveLeader && term == g.term
	g.leader, g.unresponsiveLeader, g.term, g.isUnreachable = leader, "", term, false
	g.router.counters.leaderChangeCount++
	g.early.held = nil // The batches are sent again, and the events are recovered.
	if !hasAllBatches {
		g.sendBatches(func(peerpb.BatchKind) bool { return true })
	}
	g.router.recoverEvents(g.ownsNamespace)
}

// clearLeader holds batches back, and starts a search at the next tick.
func (g *group) clearLeader() {
	g.leader, g.clearedAt, g.queriedAt = "", g.router.environment.Now(), 0
}

func (g *group) isSearching() bool {
	return g.leader == "" || g.router.now.Sub(g.heardAt) >= min(leaderInactivityTimeout, g.router.environment.Config().Timing.UnreachableTimeout/2)
}

func (g *group) checkLeader() {
	environment := g.router.environment
	inactivity, sinceQuery := g.router.now.Sub(g.heardAt), g.router.now.Sub(g.queriedAt)
	timeout := environment.Config().Timing.UnreachableTimeout
	// The inactivity after a pause of this process is its own, so the leader first gets time to answer a query.
	if !g.isUnreachable && inactivity >= timeout && g.router.now.Sub(g.router.resumedAt) >= min(leaderInactivityTimeout, timeout/2) {
		environment.Logger().Warn("group is unreachable or has no leader", "group", g.name, "owner_region", g.region, "inactivity", inactivity)
		g.leader, g.unresponsiveLeader, g.isUnreachable = "", g.leader, true
		g.rejectPendingRequests()
		g.router.watches.refreshSubscriptions(g.ownsNamespace)
	}
	if g.unresponsiveLeader != "" && inactivity >= flowcontrol.RequestTimeout {
		g.rejectAllBatches()
	}
	switch {
	case g.isUnreachable:
		g.rejectPendingRequests()
		if sinceQuery >= unreachableSearchInterval {
			g.queryReplicas()
		}
	case g.isSearching():
		if sinceQuery >= max(searchInterval, g.flow.GetControlInterval()) {
			g.queryReplicas()
		}
	case sinceQuery >= leaderQueryInterval || g.isWriteDeadlineOutdated() || g.isLocal() && min(sinceQuery, inactivity) >= idleQueryInterval:
		if g.isUnregistered {
			g.queryReplicas()
		} else {
			g.sendQueries(g.leader)
		}
		// Without a global quorum, restarted voters may publish an older directory than a group has applied.
		g.router.follower.Query(g.leader, meridianv1.Role_ROLE_REPLICA, g.name)
	}
}

func (g *group) queryReplicas() { g.sendQueries(g.router.environment.Config().ListReplicas(g.name)...) }

func (g *group) sendQueries(replicas ...string) {
	g.queriedAt = g.router.environment.Now()
	body := &peerpb.Envelope_LeaderQuery{LeaderQuery: &peerpb.LeaderQuery{SentAt: int64(g.queriedAt), OldestBatchId: g.getOldestBatchID()}}
	g.reportWriteDeadline(body.LeaderQuery)
	for _, replica := range replicas {
		g.router.environment.Send(&peerpb.Envelope{To: replica, ToRole: meridianv1.Role_ROLE_REPLICA, ToGroup: g.name, Body: body})
	}
}
