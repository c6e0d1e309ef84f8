package replication

// A follower applies at least as much as it receives, so the leader's window bounds its backlog. But it answers no
// heartbeat while it applies, and a slow one would need seconds for that window. So each Flush applies a bounded size, and
// further appends wait here meanwhile. That is only a delay of those messages.

import (
	"github.com/cinderholt/meridian/internal/consensus/raftadapter"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

type appendBacklog struct {
	// maxSize is 0 for no limit.
	maxSize int
	// unappliedSize counts the bytes of entries that have arrived, and for which no Flush has applied as many.
	unappliedSize int
	waiting       []waitingAppend
}

type waitingAppend struct {
	from string
	// message is nil for a report of the sender's exit.
	message *peerpb.RaftMessage
}

// SetMaxFlushSize bounds the bytes of received entries that one Flush applies.
func (m *Member) SetMaxFlushSize(size int) { m.appends.maxSize = size }

func (b *appendBacklog) isFull() bool { return b.maxSize > 0 && b.unappliedSize >= b.maxSize }

// delayAppend reports whether message now waits for a later Flush.
func (b *appendBacklog) delayAppend(from string, message *peerpb.RaftMessage) bool {
	if raftadapter.MessageType(message.Type) != raftadapter.MessageAppend || len(b.waiting) == 0 && !b.isFull() {
		return false
	}
	b.waiting = append(b.waiting, waitingAppend{from, message})
	return true
}

// takeAppends receives the waiting appends that fit. It returns the bytes that this Flush must apply for the received ones.
func (m *Member) takeAppends() (size int) {
	backlog := &m.appends
	for len(backlog.waiting) > 0 && !backlog.isFull() {
		next := backlog.waiting[0]
		backlog.waiting[0], backlog.waiting = waitingAppend{}, backlog.waiting[1:]
		if next.message != nil {
			m.receiveRaftMessage(next.from, next.message)
		} else {
			m.ReportExit(next.from)
		}
	}
	if size = backlog.unappliedSize; backlog.isFull() {
		size = backlog.maxSize
	}
	if backlog.unappliedSize -= size; len(backlog.waiting) > 0 || backlog.unappliedSize > 0 {
		m.environment.ScheduleFlush(0)
	}
	return size
}
