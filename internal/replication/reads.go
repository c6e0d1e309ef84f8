package replication

import (
	"encoding/binary"
	"slices"

	"go.etcd.io/raft/v3"

	"github.com/cinderholt/meridian/internal/clock"
)

// maxReadRounds bounds the leadership confirmations in flight. Reads that arrive
// meanwhile share the next one.
const maxReadRounds = 2

type readRound struct {
	id        uint64
	startedAt clock.Instant
	// index is the commit index that a quorum confirmed, or 0.
	index     uint64
	callbacks []func(confirmed bool)
}

type readState struct {
	// lastID starts at a random value, so that a delayed answer to an earlier
	// process cannot confirm a read of this one.
	lastID  uint64
	waiting []func(confirmed bool)
	rounds  []readRound
}

// ReadIndex calls done exactly once. If confirmed is true, a quorum confirmed the
// leader after this call, and the state machine has every entry that was
// committed before it.
func (m *Member) ReadIndex(done func(confirmed bool)) {
	m.reads.waiting = append(m.reads.waiting, done)
}

func (m *Member) startRead() {
	reads := &m.reads
	if len(reads.waiting) == 0 || len(reads.rounds) == maxReadRounds || m.softState.Lead == raft.None {
		return
	}
	reads.lastID++
	reads.rounds = append(reads.rounds, readRound{id: reads.lastID, startedAt: m.environment.Now(), callbacks: reads.waiting})
	reads.waiting = nil
	m.raft.ReadIndex(binary.LittleEndian.AppendUint64(nil, reads.lastID))
}

func (m *Member) completeReads(states []raft.ReadState) {
	reads := &m.reads
	for _, state := range states {
		id := binary.LittleEndian.Uint64(state.RequestCtx)
		// A confirmation also covers the rounds that started before its own.
		for i := slices.IndexFunc(reads.rounds, func(round readRound) bool { return round.id == id }); i >= 0; i-- {
			if reads.rounds[i].index == 0 {
				reads.rounds[i].index = state.Index
			}
		}
	}
	for len(reads.rounds) > 0 && reads.rounds[0].index != 0 && reads.rounds[0].index <= m.applied.Index {
		m.finishOldestRead(true)
	}
}

func (m *Member) expireReads(now clock.Instant) {
	reads := &m.reads
	if m.softState.Lead == raft.None && len(reads.waiting) > 0 {
		reads.rounds = append(reads.rounds, readRound{callbacks: reads.waiting})
		reads.waiting = nil
		m.failReads()
	}
	for len(reads.rounds) > 0 && now.Sub(reads.rounds[0].startedAt) > 2*m.options.ElectionTimeout {
		m.finishOldestRead(false)
	}
}

func (m *Member) failReads() {
	for len(m.reads.rounds) > 0 {
		m.finishOldestRead(false)
	}
}

func (m *Member) finishOldestRead(confirmed bool) {
	callbacks := m.reads.rounds[0].callbacks
	m.reads.rounds = slices.Delete(m.reads.rounds, 0, 1)
	for _, callback := range callbacks {
		callback(confirmed)
	}
}
