package regional

import "github.com/cinderholt/meridian/internal/protocol/peerpb"

// probeSuccessors follows the queuing of a write batch. If the leader has nothing to propose but
// handoffs to waiters in its region, it waits for their answers until the next batch or tick.
// One commit then has both the release and the answer.
func (r *Replica) probeSuccessors(batch *peerpb.Batch) {
	answering, hasProbed := r.state.ProbeSuccessors(r.refreshContext, batch)
	if hasProbed {
		r.outbox.flush(peerpb.Lane_LANE_DATA)
	}
	r.leadership.isAwaitingSuccessor = answering != 0 && len(r.leadership.pendingCommands) == 1 && r.isLocalGateway(r.outbox.replies[answering].gateway)
}
