package routing

import (
	"slices"
	"strconv"
	"strings"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
	"github.com/cinderholt/meridian/internal/protocol/prefixlog"
)

// prefixMirror is a gateway's copy of the held locks under a prefix. Pages are staged until one is
// complete, so the log is always the namespace's state at one revision. After a restart of the
// feed, only the differences are logged, so the followers resume.
//
// Invariant: the mirror never goes backward. Each page is from a linearizable read that was sent after
// the previous page or change arrived, and no change with an earlier revision is staged.
type prefixMirror struct {
	log      *prefixlog.Log
	revision int64
	// polledAt has the time of each identity's last poll. The mirror exists while it has an entry.
	polledAt map[protocol.IdentityID]clock.Instant
	// startTimeouts has the recent times at which a connection's poll ended before the read for its first state was answered.
	startTimeouts map[protocol.ConnectionID]clock.Instant

	// leaderCursor follows the last page. isReading is set while the next one is awaited.
	leaderCursor string
	isReading    bool

	// If isRestarting is set, staged replaces the log's locks.
	staged         map[string]*meridianv1.LockState
	stagedSize     mirrorSize
	stagedRevision int64
	isRestarting   bool
}

// mirrorSize counts held locks and their encoded bytes.
type mirrorSize struct{ lockCount, byteCount int }

func (s *mirrorSize) addState(state *meridianv1.LockState, sign int) {
	if state.GetHeld() {
		s.lockCount, s.byteCount = s.lockCount+sign, s.byteCount+sign*state.SizeVT()
	}
}

func (s *mirrorSize) exceedsLimits(factor int) bool {
	return s.lockCount > factor*protocol.MaxPrefixLocks || s.byteCount > factor*protocol.MaxPrefixSize
}

func newPrefixMirror(id uint64) *prefixMirror {
	return &prefixMirror{
		log:      prefixlog.New(strconv.FormatUint(id, 16)),
		polledAt: map[protocol.IdentityID]clock.Instant{}, startTimeouts: map[protocol.ConnectionID]clock.Instant{},
	}
}

// sumMirrorSizes counts the larger of each mirror's log and its staged states.
func sumMirrorSizes(subscriptions ...*subscription) *mirrorSize {
	var sum mirrorSize
	for _, subscription := range subscriptions {
		mirror := subscription.feed.mirror
		sum.lockCount += max(mirror.log.HeldCount(), mirror.stagedSize.lockCount)
		sum.byteCount += max(mirror.log.HeldSize(), mirror.stagedSize.byteCount)
	}
	return &sum
}

// hasStagedStates is false for nil.
func (m *prefixMirror) hasStagedStates() bool { return m != nil && m.staged != nil }

// convertChange copies the states of change, whose strings would retain the whole reply.
func convertChange(change *peerpb.LockChange) *meridianv1.PrefixUpdate {
	page := &meridianv1.PrefixUpdate{Complete: !change.HasMore, Revision: change.State.Revision}
	for _, state := range append(slices.Clip(change.EarlierStates), change.State) {
		state = state.CloneVT()
		state.Name, state.Label, state.Revision = strings.Clone(state.Name), strings.Clone(state.Label), 0
		page.Locks = append(page.Locks, state)
	}
	return page
}

func (m *prefixMirror) stagePage(page *meridianv1.PrefixUpdate) {
	if page.Restart || m.staged == nil {
		m.staged, m.stagedSize, m.isRestarting = map[string]*meridianv1.LockState{}, mirrorSize{}, page.Restart
	}
	m.stagedRevision = page.Revision
	for _, state := range page.Locks {
		m.stagedSize.addState(m.staged[state.Name], -1)
		if m.stagedSize.addState(state, 1); state.Held || m.log.FindHeld(state.Name) != nil {
			m.staged[state.Name] = state
		} else {
			delete(m.staged, state.Name)
		}
	}
}

func (m *prefixMirror) commitStaged() {
	if m.isRestarting {
		for _, name := range m.log.ListHeldNames() {
			if m.staged[name] == nil {
				m.log.PutState(&meridianv1.LockState{Name: name})
			}
		}
	}
	for _, state := range listByKey(m.staged) {
		m.log.PutState(state)
	}
	m.staged, m.stagedSize, m.revision = nil, mirrorSize{}, max(m.revision, m.stagedRevision)
}
