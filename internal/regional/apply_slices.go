package regional

// While full entries, bulk writes, remote writes or import chunks wait for the log, each applied entry makes room for another. A pass that
// went on proposing and applying them would leave the other requests unread in its mailbox, and then log
// those behind a full window. So such a pass applies one slice, and the next pass proposes (journal/apply-slices.md).

// applySliceSize is the size of about 200 requests. Applying them takes several times as long as starting a pass.
const applySliceSize = 16 << 10

// flushMember reports whether the leader must read its mailbox before it proposes or applies more.
func (r *Replica) flushMember() (isSliceOver bool) {
	r.member.SetMaxFlushSize(r.applyMeter.GetPipelineSize())
	if r.leadership == nil || !r.hasLogBacklog() {
		r.member.Flush()
		return false
	}
	return r.member.FlushUpTo(applySliceSize) >= applySliceSize
}

func (r *Replica) hasLogBacklog() bool {
	leader := r.leadership
	return r.isEntryFull() || leader.writes.Size() > 0 || !leader.imports.IsEmpty()
}
