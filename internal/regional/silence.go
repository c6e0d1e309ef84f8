package regional

// A leader logs once how long a session has been silent (lockstate/marks.go). A follower that
// applies that entry late, or loads a snapshot instead, would prolong the session if it were
// elected. So the leader repeats the reports after a follower has restarted, paused or lagged.

import (
	"strings"
	"time"

	"github.com/cinderholt/meridian/internal/platform/clock"
)

const (
	// A follower asks for the leader's lease deadlines at least once a second, so maxFollowerPollGap indicates a pause.
	maxFollowerPollGap = 1500 * time.Millisecond
	minRepeatInterval  = time.Second
)

// followerPolls is what a leader knows from its followers' requests for lease deadlines.
type followerPolls struct {
	latest     map[string]followerPoll
	repeatedAt clock.Instant
	// needsRepeat is set once a follower that may lack a report has caught up.
	needsRepeat bool
}

type followerPoll struct {
	bootID     uint64
	receivedAt clock.Instant
}

// recordPoll takes a request from a follower that has caught up.
func (p *followerPolls) recordPoll(node string, bootID uint64, now clock.Instant) {
	previous := p.latest[node]
	p.needsRepeat = p.needsRepeat || previous.bootID != bootID || now.Sub(previous.receivedAt) > maxFollowerPollGap
	if p.latest == nil {
		p.latest = map[string]followerPoll{}
	}
	p.latest[strings.Clone(node)] = followerPoll{bootID, now}
}

// takeRepeat reports whether the silence reports must be repeated now.
func (p *followerPolls) takeRepeat(now clock.Instant) bool {
	if !p.needsRepeat || now.Sub(p.repeatedAt) < minRepeatInterval {
		return false
	}
	p.needsRepeat, p.repeatedAt = false, now
	return true
}
