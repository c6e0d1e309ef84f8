// Package electionset spreads the leaders of a set of elections over its members.
//
// It runs at a regional leader, outside the replicated state, and only gives advice.
// Members act on it with ordinary acquires and releases, so no error here can give
// an election two leaders. Members poll: each poll repeats the member's declaration
// and is answered with its whole assignment. A lost message, a new leader and a moved
// namespace therefore need no recovery protocol.
package electionset

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/tidwall/btree"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
)

const (
	maxMembersPerSet   = 1024
	maxElectionsPerSet = 1 << 16
	// The memory of one identity's declarations, and of all, is bounded. A member or a catalog
	// counts as memberSize bytes, and an election of a catalog as electionSize plus its name.
	maxIdentitySize = 256 << 20
	maxRegistrySize = 1 << 30
	memberSize      = 2048
	electionSize    = 320
	// sweepInterval is the time between searches for members that have stopped polling.
	sweepInterval = 250 * time.Millisecond
	// maxCooldownDebt is how far ahead of its cooldowns an identity's passes may run. It covers a wave of crashes.
	maxCooldownDebt = 50 * time.Millisecond
)

var errMemoryLimit = errors.New("planner memory limit exceeded")

// Lock is the state of an election's lock.
type Lock struct {
	// SessionID and Token are 0 if the lock is free.
	SessionID uint64
	Token     int64
	// IsRetained is set if the grant has outlasted its holder. SessionID is then that of no member.
	IsRetained bool
	// WaiterSessionIDs has the first waiters that a release could name as its successor.
	WaiterSessionIDs []uint64
}

// Table is the planner's access to one namespace. It cannot change a lock.
type Table interface {
	// ReadLock overwrites lock, and reuses its slice.
	ReadLock(name string, lock *Lock)
	// GetSessionStart returns a value above the tokens that precede the session, and below all later ones.
	// It is 0 if the session is unknown.
	GetSessionStart(sessionID uint64) int64
	// ListRevocations returns the namespace's revoked grants that are still held.
	ListRevocations() []Revocation
	// HasSetRecord reports whether the next leader or owner would know of the set name.
	HasSetRecord(name string) bool
	// GetLeaseAnswerTime returns when the owner sent the last request that a quorum of its lease's acceptors has answered.
	GetLeaseAnswerTime() clock.Instant
	// KeepsRemoteSessions reports whether the namespace has a policy under which those outlast a takeover.
	KeepsRemoteSessions() bool
	// GetTakeoverTime returns when an empty table or a secondary's copy replaced that of another owner, or 0.
	GetTakeoverTime() clock.Instant
	// RequestPoll sends an event, which may be lost.
	RequestPoll(sender Sender, memberID uint64)
}

// Sender is the origin of a poll.
type Sender struct {
	Identity   protocol.IdentityID
	Gateway    uint32
	Connection protocol.ConnectionID
	// IsRemote says that the gateway is outside the owner's region.
	IsRemote bool
	// IsInSecondaryRegion says that it is in the region of the namespace's secondary.
	IsInSecondaryRegion bool
}

type setKey struct{ namespace, name string }

type sessionKey struct {
	namespace string
	id        uint64
}

// account is one identity's use of the leader's memory and time.
type account struct {
	size int
	// nextPassAt is when the cooldowns of the identity's planning passes end.
	nextPassAt clock.Instant
}

// Registry holds the election sets of one leader. The zero value is empty.
type Registry struct {
	// sets is in the order of creation, so that no output depends on the order of a map.
	sets                      btree.Map[Cursor, *set]
	lastPosition, sweepCursor Cursor
	// emptySets is nil until the first set is registered.
	emptySets        *btree.BTreeG[emptySet]
	setsByKey        map[setKey]*set
	membersBySession map[sessionKey]*member
	accounts         map[protocol.IdentityID]account
	uploads          pendingUploads
	size             int
	// startedAt is the time of the first tick.
	startedAt, nextSweepAt clock.Instant
	// urgentSets includes every set with isUrgent.
	urgentSets []*set
	// hasNewEnd is set from the end of a member's session until the next tick.
	hasNewEnd bool
	handovers handoverHistory
}

// DropSets is for a replica that no longer leads. Members declare themselves to the next leader.
func (r *Registry) DropSets() { *r = Registry{handovers: r.handovers} }

// AnswerPoll answers a valid POLL_ELECTION_SET request, which it does not retain. It
// fails with ErrAwaitingUpload, or if a new member or a new list of elections would exceed a limit.
func (r *Registry) AnswerPoll(now clock.Instant, table Table, sender Sender, request *meridianv1.Request) (*meridianv1.ElectionSetReply, error) {
	poll, s := request.ElectionSet, r.setsByKey[setKey{request.Namespace, request.Name}]
	if s == nil {
		s = newSet(setKey{strings.Clone(request.Namespace), strings.Clone(request.Name)}, r.addSize, &r.handovers)
	}
	m := s.findMember(instanceKey{sender.Identity, poll.Label}, poll.MemberId)
	switch {
	case m != nil && poll.MemberId < m.id: // A delayed poll must not restore an earlier list.
		return &meridianv1.ElectionSetReply{PollAfterMs: clock.ToMilliseconds(idleInterval)}, nil
	case m != nil && poll.MemberId == m.id:
	case s.findCatalog(poll.ElectionsDigest) == nil && len(poll.Elections) == 0 && string(poll.ElectionsDigest) != emptyListDigest:
		if m == nil && !r.uploads.admitUploader(newUploadKey(s, sender, poll), poll.MemberId, now) {
			return nil, ErrAwaitingUpload
		}
		return &meridianv1.ElectionSetReply{NeedsElections: true}, nil
	default:
		var err error
		m, err = r.registerMember(s, m, now, sender.Identity, poll)
		r.uploads.finishUpload(newUploadKey(s, sender, poll), err != nil)
		if err != nil {
			if len(s.members) == 0 && r.setsByKey[s.key] != nil {
				r.dropSet(s)
				return r.AnswerPoll(now, table, sender, request)
			}
			if errors.Is(err, errMemoryLimit) && r.dropEmptySets(sender.Identity, s.getCatalogSize(poll.Elections)+memberSize) {
				return r.AnswerPoll(now, table, sender, request)
			}
			return nil, err
		}
	}
	if poll.SessionId != m.sessionID {
		r.unindexSession(m)
		r.indexSession(m, poll.SessionId)
	}
	if m.sessionStart == 0 && poll.SessionId != 0 {
		m.sessionStart = table.GetSessionStart(poll.SessionId)
	}
	m.recordPoll(now, sender, poll)
	r.runPassIfDue(s, now, table, sender.Identity)
	if !m.isLeaving && !table.HasSetRecord(s.key.name) { // A set that crashes after its first term must be known.
		m.pollDueAt = now.Add(recordInterval)
		return &meridianv1.ElectionSetReply{PollAfterMs: clock.ToMilliseconds(recordInterval)}, nil
	}
	return s.buildReply(m, now, poll.AssignmentVersion), nil
}

// registerMember gives m the list of poll. If m is nil, it adds a member.
func (r *Registry) registerMember(s *set, m *member, now clock.Instant, identity protocol.IdentityID, poll *meridianv1.ElectionSetPoll) (*member, error) {
	shared, size, electionCount, memberCount := s.findCatalog(poll.ElectionsDigest), 0, len(s.elections), len(s.members)
	if shared == nil {
		size = s.getCatalogSize(poll.Elections)
		for _, name := range poll.Elections {
			if s.electionsByName[name] == nil {
				electionCount++
			}
		}
	}
	if m == nil {
		size, memberCount = size+memberSize, memberCount+1
	}
	switch {
	case memberCount > maxMembersPerSet || electionCount > maxElectionsPerSet:
		return nil, fmt.Errorf("election set %q would have %d members (limit %d) and %d elections (limit %d)",
			s.key.name, memberCount, maxMembersPerSet, electionCount, maxElectionsPerSet)
	case !r.hasMemory(identity, size):
		return nil, fmt.Errorf("%w: election sets would use %d bytes for this identity (limit %d) and %d in this group (limit %d)",
			errMemoryLimit, r.accounts[identity].size+size, maxIdentitySize, r.size+size, maxRegistrySize)
	}
	if r.setsByKey == nil {
		r.setsByKey, r.membersBySession, r.accounts = map[setKey]*set{}, map[sessionKey]*member{}, map[protocol.IdentityID]account{}
		r.emptySets = btree.NewBTreeGOptions(emptySet.precedesSet, btree.Options{NoLocks: true})
	}
	if r.setsByKey[s.key] == nil {
		r.lastPosition++
		s.position, r.setsByKey[s.key] = r.lastPosition, s
		r.sets.Set(s.position, s)
	} else if len(s.members) == 0 {
		r.unlistEmptySet(s)
	}
	if shared == nil {
		shared = s.addCatalog(identity, poll)
	}
	if m == nil {
		return s.addMember(now, identity, shared, poll), nil
	}
	m.changeCatalog(shared, poll.MemberId)
	return m, nil
}

func (r *Registry) addSize(identity protocol.IdentityID, size int) {
	usage := r.accounts[identity]
	usage.size += size
	r.accounts[identity], r.size = usage, r.size+size
	if usage.size == 0 {
		delete(r.accounts, identity)
	}
}

func (r *Registry) indexSession(m *member, sessionID uint64) {
	if sessionID != 0 {
		r.membersBySession[sessionKey{m.set.key.namespace, sessionID}] = m
	}
}

func (r *Registry) unindexSession(m *member) {
	if key := (sessionKey{m.set.key.namespace, m.sessionID}); r.membersBySession[key] == m {
		delete(r.membersBySession, key)
	}
}

// RecordSessionEnd follows the close or expiry of any session. If it is a member's, the
// next Tick replaces that member, with no timeout.
func (r *Registry) RecordSessionEnd(now clock.Instant, namespace string, sessionID uint64) {
	if m := r.membersBySession[sessionKey{namespace, sessionID}]; m != nil {
		m.recordEnd(now)
		r.listIfUrgent(m.set)
		r.hasNewEnd = true
	}
}

func (r *Registry) runPassIfDue(s *set, now clock.Instant, table Table, identity protocol.IdentityID) {
	nextPassAt := max(r.accounts[identity].nextPassAt, now)
	switch {
	case nextPassAt.Sub(now) > maxCooldownDebt:
		return
	case s.needsFailover:
		nextPassAt = nextPassAt.Add(s.runFailoverPass(now, table))
	case s.isPassDue(now):
		nextPassAt = nextPassAt.Add(s.runPass(now, table))
	default:
		return
	}
	if usage, exists := r.accounts[identity]; exists { // The pass may have removed the identity's last catalog.
		r.accounts[identity] = account{usage.size, nextPassAt}
	}
}

// NeedsTick reports whether Tick should run before its next regular time.
func (r *Registry) NeedsTick() bool { return r.hasNewEnd }
