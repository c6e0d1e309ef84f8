package delegation

import (
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/lease/acceptor"
	"github.com/cinderholt/meridian/internal/lease/quorum"
	"github.com/cinderholt/meridian/internal/platform/clock"
)

// PromiseTable is a voter's applied state and its acceptor's promises. Besides the
// renewals that it acknowledges, a voter promises a lease whose holders may have
// deadlines from another lease. Replicas do not, so every proof of expiry includes
// a voter. The state changes only through the table, so that no entry is applied
// without the promises that it implies.
type PromiseTable struct {
	*acceptor.Promises
	// state is nil until the first snapshot.
	state *State
	// Residuals follows state.
	Residuals ResidualTimers
}

// NewPromiseTable returns the table of the voter on node, which starts at now.
func NewPromiseTable(node string, getDrift func() clock.Drift, now clock.Instant) *PromiseTable {
	return &PromiseTable{Promises: acceptor.NewPromises(quorum.AcceptorID{Node: node}, getDrift, now)}
}

// State returns the applied state, or nil before the first snapshot.
func (p *PromiseTable) State() *State { return p.state }

// InstallSnapshot replaces the state.
func (p *PromiseTable) InstallSnapshot(state *State, now clock.Instant) {
	p.state, p.Residuals = state, ResidualTimers{} // After a rollback, the snapshot may use an index again.
	p.Residuals.ObserveState(state, now)
	p.PromiseEveryLease(now) // Guard SNAPSHOT_PROMISE: the snapshot may include a transfer, or a group that was added again.
	p.SetDirectory(state.Directory, now)
}

// Apply applies a committed command to the state.
func (p *PromiseTable) Apply(index uint64, command *Command, now clock.Instant) Result {
	previous := p.state
	result := previous.Apply(index, command)
	p.state = result.State
	p.Residuals.ObserveState(p.state, now)
	p.SetDirectory(p.state.Directory, now)
	for _, id := range result.TransferredTo {
		// Guard TRANSFER_PROMISE: the holders' deadlines come from another lease.
		// A pinned destination is promised too, since attestation can expire it.
		p.PromiseLease(directory.LeaseID(id), now)
	}
	for id := range directory.IterateLeases(p.state.Directory) {
		if id.FindIn(previous.Directory) == nil {
			// A group that was removed may return with a deadline from other terms.
			p.PromiseLease(id, now)
		}
	}
	return result
}
