package regional

// A gateway fails the requests for a leader that it cannot reach, and their callers give
// up. But the batches may still be in a socket, which delivers them when the link heals.
// An acquire among them would take its lock for a session that nobody renews, and block
// it for a TTL. That is safe, but avoidable. A leader discards a write batch if
//   - the gateway has reported that it no longer waits for that batch, or
//   - the gateway may have given up since it sent the batch: the write deadline of its last query has
//     passed, or it was inactive for long. Either starts a new link epoch, and the gateway then sends
//     again the batches that it still waits for.

import (
	"strings"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/flowcontrol"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

// maxBatchIDDistance separates the processes of one gateway, whose IDs count from a random value.
const maxBatchIDDistance = 1 << 40

// gatewayLink is what a leader knows about one gateway.
type gatewayLink struct {
	heardAt clock.Instant
	// isRemote is that of the gateway's last batch.
	isRemote bool
	// epoch is when the term started, or the gateway was last found to have possibly given up.
	epoch         clock.Instant
	oldestBatchID uint64
	// writeDeadline is the last LeaderQuery.write_deadline of epoch, or 0.
	writeDeadline clock.Instant
	// reportedDemand and reportedEpoch are from the last LeaderInfo for the gateway.
	reportedDemand flowcontrol.Demand
	reportedEpoch  clock.Instant
}

func (l *leadership) ensureLink(gateway string) *gatewayLink {
	link := l.links[gateway]
	if link == nil {
		if l.links == nil {
			l.links = map[string]*gatewayLink{}
		}
		link = &gatewayLink{heardAt: l.startedAt, epoch: l.startedAt}
		l.links[strings.Clone(gateway)] = link
	}
	return link
}

// recordContact must be called for each message that the leader gets from gateway.
func (r *Replica) recordContact(gateway string, now clock.Instant) *gatewayLink {
	link := r.leadership.ensureLink(gateway)
	// The margin allows for the gateway's inactivity having started earlier than this one.
	if now.Sub(link.heardAt) >= r.environment.Config().Timing.UnreachableTimeout/8*7 {
		link.startEpoch(now)
	}
	link.heardAt = now
	return link
}

func (l *gatewayLink) startEpoch(now clock.Instant) { l.epoch, l.writeDeadline = now, 0 }

func (l *gatewayLink) isAbandoned(batch *peerpb.Batch) bool {
	isFromEarlierEpoch := batch.LinkEpoch != 0 && clock.Instant(batch.LinkEpoch) != l.epoch
	isFinished := batch.Id < l.oldestBatchID && l.oldestBatchID-batch.Id < maxBatchIDDistance
	return batch.Kind == peerpb.BatchKind_BATCH_KIND_WRITE && (isFromEarlierEpoch || isFinished)
}

// admitBatch records the arrival of batch at the leader, and reports whether to serve it.
func (r *Replica) admitBatch(batch *peerpb.Batch) bool {
	now, demand := r.environment.Now(), &r.leadership.demand
	link := r.recordContact(batch.Gateway, now)
	if batch.Kind == peerpb.BatchKind_BATCH_KIND_WRITE && link.writeDeadline != 0 && now >= link.writeDeadline {
		link.startEpoch(now)
	}
	demand.AddBatch(batch, now)
	link.isRemote = batch.IsRemote
	// Other gateways learn of a change from their next query.
	needsDemand := batch.HasBulk || demand.IsUrgent(now)
	if batch.LinkEpoch != 0 && link.reportedEpoch != link.epoch || needsDemand && link.reportedDemand != demand.GetDemand(link.isRemote, now) {
		r.sendLeaderInfo(batch.Gateway, 0)
	}
	return !link.isAbandoned(batch)
}

func (r *Replica) receiveLeaderQuery(gateway string, query *peerpb.LeaderQuery) {
	if r.leadership != nil {
		link := r.recordContact(gateway, r.environment.Now())
		link.oldestBatchID = query.OldestBatchId
		if clock.Instant(query.LinkEpoch) == link.epoch {
			link.writeDeadline = clock.Instant(query.WriteDeadline)
		}
	}
	r.sendLeaderInfo(gateway, query.SentAt)
}

func (r *Replica) sendLeaderInfo(gateway string, sentAt int64) {
	info := &peerpb.LeaderInfo{Group: r.group, Leader: r.member.Leader(), Term: r.member.Term(), SentAt: sentAt}
	if leader := r.leadership; leader != nil {
		link := leader.ensureLink(gateway)
		demand := leader.demand.GetDemand(link.isRemote, r.environment.Now())
		link.reportedDemand, link.reportedEpoch = demand, link.epoch
		info.LinkEpoch, info.IsShared, info.BulkGatewayCount = int64(link.epoch), demand.IsShared, uint32(demand.BulkGatewayCount)
		info.IsUncontended, info.IsOverloaded, info.LeaderTime = demand.IsUncontended, demand.IsOverloaded, int64(r.environment.Now())
		info.DominantIdentities = demand.DominantIdentities.EncodeIDs()
		info.IsUnregistered, info.LapsedPolicies = !r.isRegistered() || !r.hasRecordedVoters, leader.lapsedPolicies
	}
	r.environment.Send(&peerpb.Envelope{To: gateway, ToRole: meridianv1.Role_ROLE_GATEWAY, Body: &peerpb.Envelope_LeaderInfo{LeaderInfo: info}})
}
