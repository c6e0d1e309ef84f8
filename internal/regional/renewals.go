package regional

import "github.com/cinderholt/meridian/internal/protocol/peerpb"

// fullAttachmentSize is the size at which a heartbeat takes no more batches of renewals.
const fullAttachmentSize = 256 << 10

// shareRenewals starts the confirmation of the waiting renewals, unless one is in progress. Every
// heartbeat carries them until it ends, so the majority that confirms them has recorded them.
func (r *Replica) shareRenewals() {
	leader := r.leadership
	if len(leader.sharedRenewals) > 0 {
		return
	}
	size := 0
	for _, batch := range leader.renewals.waiting {
		if size >= fullAttachmentSize {
			break
		}
		leader.sharedRenewals, size = append(leader.sharedRenewals, batch.Segments), size+len(batch.Segments)
	}
	r.confirmReads(&leader.renewals, len(leader.sharedRenewals), peerpb.Lane_LANE_CONTROL, func() {
		if leader.sharedRenewals = nil; size >= fullAttachmentSize {
			r.shareRenewals() // A backlog does not wait for the next tick.
		}
	})
	renewalAttachments{r}.ReceiveAttachments(leader.sharedRenewals) // The leader is part of the majority.
}

// renewalAttachments implements replication.Attachments.
type renewalAttachments struct{ *Replica }

func (r renewalAttachments) ListAttachments() [][]byte {
	if r.leadership == nil {
		return nil
	}
	return r.leadership.sharedRenewals
}

func (r renewalAttachments) ReceiveAttachments(attachments [][]byte) {
	for _, segments := range attachments {
		r.state.RecordRenewals(segments, r.environment.Now())
	}
}
