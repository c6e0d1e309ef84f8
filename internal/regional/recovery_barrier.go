package regional

// A recovering global log may have lost any change of this group's members, so its record does not
// show which replicas can serve as this group. A group that is not intact therefore answers a round,
// and any group measures its wait, only with a barrier quorum: all of config.ListKnownReplicas.

import (
	"cmp"
	"slices"

	"github.com/cinderholt/meridian/internal/consensus/replication"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

// quorumBarrier is an interval in which the group has had a barrier quorum of one set of replicas.
type quorumBarrier struct {
	replicaSetHash uint64
	nodes          []string
	since, until   clock.Instant
}

// recoveryBarrier has the instant since which this log has served no table that a barrier round drops.
type recoveryBarrier struct {
	recoveryID uint64
	since      clock.Instant
}

func (r *Replica) listBarredNodes(now clock.Instant) []string {
	r.member.QueryBarriers(now)
	return r.member.ListBarredNodes(now)
}

// refreshQuorumBarrier tolerates a short gap, such as the restart of a barred process.
func (r *Replica) refreshQuorumBarrier(now clock.Instant) {
	if now.Sub(r.quorumBarrier.until) > replication.MaxBarrierAge {
		r.quorumBarrier = quorumBarrier{}
	}
	if r.barrier.since == 0 && r.state.View().Recovery == nil {
		return
	}
	cfg, barred := r.environment.Config(), r.listBarredNodes(now)
	nodes := cfg.ListKnownReplicas(r.group, r.state.Group().GetMembers().GetNodes())
	if slices.ContainsFunc(nodes, func(node string) bool { return !slices.Contains(barred, node) }) { // Guard BARRIER_AGE_QUORUM
		return
	}
	if hash := cfg.HashReplicaSet(); hash != r.quorumBarrier.replicaSetHash || !slices.Equal(nodes, r.quorumBarrier.nodes) {
		r.quorumBarrier = quorumBarrier{replicaSetHash: hash, nodes: nodes, since: now}
	}
	r.quorumBarrier.until = now
}

func (r *Replica) refreshRecoveryBarrier(now clock.Instant) {
	r.refreshQuorumBarrier(now)
	switch recovery := r.state.View().Recovery; {
	case recovery == nil || recovery.Verifying || !r.mayReportRecovery():
		r.recoveryBarrier = recoveryBarrier{}
	case recovery.Id != r.recoveryBarrier.recoveryID:
		r.recoveryBarrier = recoveryBarrier{recovery.Id, cmp.Or(r.barrier.since, now)} // Guard BARRIER_UNREGISTERED
	}
}

func (r *Replica) describeRecoveryBarrier(now clock.Instant) *peerpb.RecoveryBarrier {
	if r.recoveryBarrier.recoveryID == 0 || r.quorumBarrier.since == 0 {
		return nil
	}
	age := now.Sub(max(r.recoveryBarrier.since, r.quorumBarrier.since))
	return &peerpb.RecoveryBarrier{RecoveryId: r.recoveryBarrier.recoveryID, AgeMs: r.toClientMilliseconds(age), ReplicaSetHash: r.quorumBarrier.replicaSetHash}
}
