package routing

// A gateway keeps one mirror of each prefix that its clients watch, and polls the leader's log
// for it (lockstate/prefixfeed.go). Pages are staged until one is complete, so the mirror's own
// log is always the namespace's state at one revision. A new leader or owner restarts the
// gateway, which logs only the differences, so its clients resume.
//
// Invariant: the mirror never goes backward. It accepts responses only to its latest read, which
// is linearizable and was sent after the previous page arrived, and only until one moves the cursor.

import (
	"cmp"
	"maps"
	"slices"
	"strconv"
	"strings"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/flowcontrol"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
	"github.com/cinderholt/meridian/internal/protocol/prefixlog"
)

type prefixKey struct{ namespace, prefix string }

type prefixMirror struct {
	setIndex
	key      prefixKey
	log      *prefixlog.Log
	revision int64
	// The log reflects everything that preceded the read confirmedReadID.
	confirmedReadID uint64
	// polledAt has the time of each identity's last poll. The mirror exists while it has an entry.
	polledAt map[protocol.IdentityID]clock.Instant
	// waiting holds the polls for which the log has no update yet.
	waiting []*prefixPoll

	// leaderCursor follows the pages in staged. If isRestarting is set, they replace the log's locks.
	leaderCursor string
	staged       map[string]*meridianv1.LockState
	isRestarting bool

	// readID is the latest read, for which reader was charged. isReading is set until its first response.
	readID    uint64
	reader    protocol.IdentityID
	isReading bool
	// needsRead is set while the mirror is in prefixTable.unread, or will be after the response.
	needsRead bool
	// readAt is when the next read is due at the latest. answeredAt is the time of the last OK.
	readAt, answeredAt clock.Instant
}

// ensureMirror does not retain the strings of key.
func (t *prefixTable) ensureMirror(key prefixKey) *prefixMirror {
	mirror := t.mirrorsByKey[key]
	if mirror == nil {
		mirror = &prefixMirror{
			key: prefixKey{strings.Clone(key.namespace), strings.Clone(key.prefix)}, log: prefixlog.New(strconv.FormatUint(t.router.allocateID(), 16)),
			polledAt: map[protocol.IdentityID]clock.Instant{}, answeredAt: t.router.now,
		}
		t.mirrorsByKey[mirror.key] = mirror
		t.mirrors.add(mirror)
	}
	return mirror
}

// removeIdentities ends the use of mirror by the selected identities, and removes it after the last.
func (t *prefixTable) removeIdentities(mirror *prefixMirror, isSelected func(protocol.IdentityID, clock.Instant) bool) {
	if maps.DeleteFunc(mirror.polledAt, isSelected); len(mirror.polledAt) == 0 {
		delete(t.mirrorsByKey, mirror.key)
		delete(t.mirrorsByReadID, mirror.readID)
		t.mirrors.remove(mirror)
	}
}

// refreshMirrors reads the prefixes of namespaces whose leader or owner may have changed.
func (t *prefixTable) refreshMirrors(isAffected func(namespace string) bool) {
	for _, mirror := range t.mirrors {
		if isAffected(mirror.key.namespace) {
			mirror.readAt = t.router.now
		}
	}
}

func (t *prefixTable) scheduleRead(mirror *prefixMirror) {
	if !mirror.needsRead && !mirror.isReading {
		t.unread = append(t.unread, mirror)
	}
	mirror.needsRead = true
}

// finishRead stops waiting for the first response to the latest read.
func (t *prefixTable) finishRead(mirror *prefixMirror) {
	if mirror.isReading && mirror.needsRead {
		t.unread = append(t.unread, mirror)
	}
	mirror.isReading = false
}

// sendReads runs in each Flush.
func (t *prefixTable) sendReads() {
	for range min(len(t.unread), maxRequestsPerFlush) {
		mirror := t.unread[0]
		if t.unread[0], t.unread = nil, t.unread[1:]; len(mirror.polledAt) > 0 {
			t.sendRead(mirror)
		}
	}
}

func (t *prefixTable) sendRead(mirror *prefixMirror) {
	request := protocol.NewPrefixPoll(mirror.key.namespace, mirror.key.prefix, mirror.leaderCursor)
	request.Id = t.router.allocateID()
	delete(t.mirrorsByReadID, mirror.readID)
	t.mirrorsByReadID[request.Id] = mirror
	mirror.readID, mirror.reader, mirror.readAt = request.Id, t.selectReader(mirror), t.router.now.Add(protocol.ResponseTimeout)
	mirror.isReading, mirror.needsRead = true, false
	segment := protocol.Segment{Identity: mirror.reader, Items: protocol.AppendItem(nil, request)}
	t.router.forward(request.Namespace, peerpb.BatchKind_BATCH_KIND_READ, segment, len(segment.Items)+flowcontrol.PrefixReadCost, 1)
}

// selectReader returns the identity with the shortest backlog, so that one identity's flood of
// reads does not delay the other followers.
func (t *prefixTable) selectReader(mirror *prefixMirror) protocol.IdentityID {
	getBacklogSize := func(identity protocol.IdentityID) int {
		if owner := t.router.routes[mirror.key.namespace].group; owner != nil {
			return owner.flow.GetBacklogSize(peerpb.BatchKind_BATCH_KIND_READ, &protocol.Segment{Identity: identity})
		}
		return 0
	}
	return slices.MinFunc(slices.Sorted(maps.Keys(mirror.polledAt)), func(a, b protocol.IdentityID) int {
		return cmp.Compare(getBacklogSize(a), getBacklogSize(b))
	})
}

func (t *prefixTable) handleResponse(response *meridianv1.Response) {
	mirror, now := t.mirrorsByReadID[response.Id], t.router.now
	if mirror == nil {
		return
	}
	t.finishRead(mirror)
	if response.Status != meridianv1.Status_STATUS_OK {
		delete(t.mirrorsByReadID, response.Id)
		t.handleFailure(mirror, response)
		return
	}
	mirror.answeredAt, mirror.readAt = now, min(mirror.readAt, now.Add(refreshInterval))
	update := response.PrefixUpdate
	if update == nil {
		return
	}
	if update.Cursor != mirror.leaderCursor {
		// Waiting for the next tick coalesces the changes of a busy prefix.
		delete(t.mirrorsByReadID, response.Id)
		mirror.readAt = now
	}
	if mirror.stageUpdate(update); update.Complete {
		mirror.commitStaged(update.Revision)
		t.wakePolls(mirror)
	} else {
		t.scheduleRead(mirror)
	}
}

func (t *prefixTable) handleFailure(mirror *prefixMirror, failure *meridianv1.Response) {
	mirror.readAt = min(mirror.readAt, t.router.now.Add(readRetryInterval))
	if failure.Status == meridianv1.Status_STATUS_RETRY {
		t.router.follower.Refresh()
		return
	}
	// A limit may apply only to the reader, so each other identity gets its own read.
	isUnavailable := failure.Status == meridianv1.Status_STATUS_UNAVAILABLE
	isAffected := func(identity protocol.IdentityID, _ clock.Instant) bool {
		return isUnavailable || identity == mirror.reader
	}
	mirror.answerWaiting(func(poll *prefixPoll) *meridianv1.Response {
		if isAffected(poll.connection.options.Identity, 0) {
			return failure
		}
		return nil
	})
	// A mirror that has a state outlasts an outage or an overload, so that its followers resume.
	isTemporary := isUnavailable || isTransient(failure) && len(mirror.polledAt) == 1
	if !isTemporary || mirror.confirmedReadID == 0 {
		t.removeIdentities(mirror, isAffected)
	}
}

func (m *prefixMirror) stageUpdate(update *meridianv1.PrefixUpdate) {
	if update.Restart || m.staged == nil {
		m.staged, m.isRestarting = map[string]*meridianv1.LockState{}, update.Restart
	}
	m.leaderCursor = update.Cursor
	for _, state := range update.Locks {
		if state.Held || m.log.FindHeld(state.Name) != nil {
			m.staged[state.Name] = state
		} else {
			delete(m.staged, state.Name)
		}
	}
}

func (m *prefixMirror) commitStaged(revision int64) {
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
	m.staged, m.revision, m.confirmedReadID = nil, max(m.revision, revision), m.readID
}
