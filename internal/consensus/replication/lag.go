package replication

import (
	"cmp"
	"math"
	"time"

	"github.com/cinderholt/meridian/internal/consensus/raftadapter"
	"github.com/cinderholt/meridian/internal/consensus/raftlog"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

const (
	// lagReportTimeout is how long a follower may lack committed entries before its state is "catching_up".
	lagReportTimeout = time.Second
	// unknownCommit follows a snapshot, whose message has no commit index.
	unknownCommit raftlog.Index = math.MaxInt64
)

// lagState is what a follower knows of the committed entries that it lacks.
type lagState struct {
	leaderCommit raftlog.Index
	// startedAt is zero if the latest append reached its own commit index.
	startedAt clock.Instant
}

func (m *Member) observeLag(message *peerpb.RaftMessage) {
	switch kind, commit := raftadapter.MessageType(message.Type), raftlog.Index(message.Commit); {
	case kind == raftadapter.MessageSnapshot:
		m.lag = lagState{unknownCommit, cmp.Or(m.lag.startedAt, m.environment.Now())}
	case kind == raftadapter.MessageAppend && message.Commit > message.Index+uint64(len(message.Entries)):
		m.lag = lagState{commit, cmp.Or(m.lag.startedAt, m.environment.Now())}
	case kind == raftadapter.MessageAppend:
		m.lag = lagState{}
	case kind == raftadapter.MessageHeartbeat && m.lag.leaderCommit == unknownCommit && commit >= m.node.LastPosition().Index:
		m.lag.leaderCommit = commit // An idle leader sends no append after a snapshot.
	}
}

func (m *Member) isCatchingUp() bool {
	return m.receiver.incoming != nil || m.node.LastPosition().Index < m.lag.leaderCommit && m.environment.Now().Sub(m.lag.startedAt) > lagReportTimeout
}
