// Package electionset spreads the leaders of a set of elections over its members.
//
// It runs at a regional leader, outside the replicated state, and only gives advice.
// Members act on it with ordinary acquires and releases, so no error here can give
// an election two leaders. Members poll: each poll repeats the member's declaration
// and is answered with its whole assignment. A lost message, a new leader and a moved
// namespace therefore need no recovery protocol.
package electionset

import (
	"fmt"
	"strings"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
)

const (
	maxMembersPerSet   = 1024
	maxElectionsPerSet = 1 << 16
	// The memory of one identity's declarations, and of all, is bounded. A member counts
	// as memberSize bytes, and an election of a catalog as electionSize plus its name.
	maxIdentitySize = 128 << 20
	maxRegistrySize = 512 << 20
	memberSize      = 2048
	electionSize    = 160
	// sweepInterval is the time between searches for members that have stopped polling.
	sweepInterval = 250 * time.Millisecond
)

// Table is the planner's access to one namespace. It cannot change a lock.
type Table interface {
	// GetHolder returns 0 if the lock is free.
	GetHolder(name string) (sessionID uint64)
	// IsQueued reports whether a release of the lock could name the session as its successor.
	IsQueued(name string, sessionID uint64) bool
	// RequestPoll sends an event, which may be lost.
	RequestPoll(sender Sender, memberID uint64)
}

// Sender is the origin of a poll.
type Sender struct {
	Identity   protocol.IdentityID
	Gateway    uint32
	Connection protocol.ConnectionID
}

type setKey struct{ namespace, name string }

// account is one identity's use of the leader's memory and time.
type account struct {
	size int
	// nextPassAt is when the identity's polls may next cause a planning pass.
	nextPassAt clock.Instant
}

// Registry holds the election sets of one leader. The zero value is empty.
type Registry struct {
	sets        map[setKey]*set
	accounts    map[protocol.IdentityID]account
	size        int
	nextSweepAt clock.Instant
}

// AnswerPoll answers a valid POLL_ELECTION_SET request, which it does not retain. It
// fails only if a new member would exceed a limit.
func (r *Registry) AnswerPoll(now clock.Instant, table Table, sender Sender, request *meridianv1.Request) (*meridianv1.ElectionSetReply, error) {
	poll, s := request.ElectionSet, r.sets[setKey{request.Namespace, request.Name}]
	if s == nil {
		s = newSet(setKey{strings.Clone(request.Namespace), strings.Clone(request.Name)}, now)
	}
	key := memberKey{sender.Identity, poll.GetMemberId()}
	if s.membersByKey[key] == nil {
		if s.findCatalog(poll.GetElectionsDigest()) == nil && len(poll.GetElections()) == 0 {
			return &meridianv1.ElectionSetReply{NeedsElections: true}, nil
		}
		if err := r.addMember(s, key, poll); err != nil {
			return nil, err
		}
	}
	m := s.membersByKey[key]
	s.recordPoll(m, now, sender, poll)
	if usage := r.accounts[key.identity]; now >= usage.nextPassAt && s.isPassDue(now) {
		usage.nextPassAt = now.Add(s.runPass(now, table))
		r.accounts[key.identity] = usage
	}
	return s.buildReply(m, now, poll.AssignmentVersion), nil
}

func (r *Registry) addMember(s *set, key memberKey, poll *meridianv1.ElectionSetPoll) error {
	shared, catalogSize, electionCount := s.findCatalog(poll.ElectionsDigest), 0, len(s.elections)
	if shared == nil {
		for _, name := range poll.Elections {
			catalogSize += electionSize + len(s.key.name) + len(name)
			if s.electionsByName[name] == nil {
				electionCount++
			}
		}
	}
	switch size := memberSize + catalogSize; {
	case len(s.members) == maxMembersPerSet || electionCount > maxElectionsPerSet:
		return fmt.Errorf("election set %q would have %d members (limit %d) and %d elections (limit %d)",
			s.key.name, len(s.members)+1, maxMembersPerSet, electionCount, maxElectionsPerSet)
	case r.accounts[key.identity].size+size > maxIdentitySize || r.size+size > maxRegistrySize:
		return fmt.Errorf("election sets would use %d bytes for this identity (limit %d) and %d in this group (limit %d)",
			r.accounts[key.identity].size+size, maxIdentitySize, r.size+size, maxRegistrySize)
	}
	if r.sets == nil {
		r.sets, r.accounts = map[setKey]*set{}, map[protocol.IdentityID]account{}
	}
	if shared == nil {
		shared = &catalog{digest: string(poll.ElectionsDigest), owner: key.identity, size: catalogSize}
		s.addCatalog(shared, poll.Elections)
	}
	r.sets[s.key] = s
	r.addSize(key.identity, memberSize+catalogSize)
	s.addMember(key, shared, poll)
	return nil
}

func (r *Registry) addSize(identity protocol.IdentityID, size int) {
	usage := r.accounts[identity]
	usage.size += size
	r.accounts[identity], r.size = usage, r.size+size
	if usage.size == 0 {
		delete(r.accounts, identity)
	}
}

// RemoveSilentMembers forgets the members that have stopped polling. The leader calls
// it on every tick. Its effect does not depend on the order of the map.
func (r *Registry) RemoveSilentMembers(now clock.Instant) {
	if now < r.nextSweepAt {
		return
	}
	r.nextSweepAt = now.Add(sweepInterval)
	for key, s := range r.sets {
		s.removeSilentMembers(now, func(identity protocol.IdentityID, size int) { r.addSize(identity, -size) })
		if len(s.members) == 0 {
			delete(r.sets, key)
		}
	}
}
