package recovery

import (
	"errors"
	"math/rand/v2"
	"time"

	"github.com/cinderholt/meridian/internal/clock"
	"github.com/cinderholt/meridian/internal/protocol/raftlog"
)

// ErrJoining reports an attestation of a disk that has nothing to attest.
var ErrJoining = errors.New("is empty or belongs to a replaced member; the node can only rejoin through a leader")

// Options describes a Machine.
type Options struct {
	// Node is the name of this node.
	Node                           string
	Random                         *rand.Rand
	ElectionTimeout, QueryInterval time.Duration
}

// Machine is the recovery of one start of a member. It is not safe for concurrent use.
type Machine struct {
	options Options
	// startID is random, and identifies this start of the member.
	startID  uint64
	isActive bool
	// voteFloor is the least log position that this member may support.
	voteFloor raftlog.Position
	// reportedMembership and reportedCommitted are the newest in any reply.
	reportedMembership Membership
	reportedCommitted  CommittedEntry
	round              round
	// joinRequestID identifies the outstanding JoinRequest, or is 0.
	joinRequestID uint64
	// campaigns has each node's latest request for a vote.
	campaigns map[string]campaign

	actions []Action
}

// New returns the machine of an inactive member.
func New(options Options) *Machine {
	m := &Machine{options: options, startID: options.Random.Uint64(), campaigns: map[string]campaign{}}
	m.startRound()
	return m
}

// StartID returns a random value that identifies this start of the member.
func (m *Machine) StartID() uint64 { return m.startID }

// IsActive reports whether the member may send and receive Raft messages.
func (m *Machine) IsActive() bool { return m.isActive }

// IsRecovering reports whether a possible loss of data still restricts the member.
func (m *Machine) IsRecovering(local Local) bool { return !m.isActive || !m.MayCampaign(local) }

// IsJoining reports whether only a leader can make this node a usable member.
func (m *Machine) IsJoining(local Local) bool { return m.FindSelf(local) == nil || local.hasEmptyLog() }

// FindSelf returns this member in the newest known membership, or nil.
func (m *Machine) FindSelf(local Local) *Member {
	return m.getNewestMembership(local).findID(local.MemberID)
}

// Tick queries the group while the member is inactive or has no leader: its ID
// may have been removed, or its vote floor may have become unreachable.
func (m *Machine) Tick(local Local, now clock.Instant) []Action {
	needsReplies := !m.isActive || now.Sub(local.LastLeaderContactAt) >= 2*m.options.ElectionTimeout
	if needsReplies && now.Sub(m.round.lastQueryAt) >= m.options.QueryInterval {
		m.completeRound(local, now)
		m.sendQuery(now)
	}
	return m.takeActions()
}

// ReceiveQuery answers the node called from, even while this member is inactive.
func (m *Machine) ReceiveQuery(local Local, from string, query Query) []Action {
	m.addAction(SendReply{from, Reply{
		Nonce:      query.Nonce,
		Term:       local.Term,
		Last:       getReportedPosition(local),
		Membership: m.getNewestMembership(local),
		Committed:  m.getNewestCommitted(local),
		IsLeader:   local.IsLeader,
		StartID:    m.startID,
	}})
	return m.takeActions()
}

// ReceiveReply handles the answer of the node called from.
func (m *Machine) ReceiveReply(local Local, now clock.Instant, from string, reply Reply) []Action {
	if reply.Nonce != m.round.nonce {
		return nil
	}
	m.round.replies[from] = reply
	if reply.Membership.Index > m.reportedMembership.Index {
		m.reportedMembership = reply.Membership
	}
	if reply.Committed.Position.Index > m.reportedCommitted.Position.Index {
		m.reportedCommitted = reply.Committed
	}
	m.adoptCommitIndex(local)
	if !m.completeRejoin(local) {
		m.completeRound(local, now)
		if reply.IsLeader && m.needsRejoin(local, now) {
			m.sendJoinRequest(local, from)
		}
	}
	return m.takeActions()
}

// Attest activates the member on an operator's word that its disk is current.
func (m *Machine) Attest(local Local) ([]Action, error) {
	if m.IsJoining(local) {
		return nil, ErrJoining
	}
	if !m.isActive {
		term, _ := m.summarizeReplies()
		m.activate(RuleAttestation, local.MemberID, term, raftlog.Position{})
	}
	// A current disk has forgotten nothing, and the log that set the floor may be gone.
	m.voteFloor = raftlog.Position{}
	return m.takeActions(), nil
}

func (m *Machine) activate(rule Rule, memberID uint64, term raftlog.Term, floor raftlog.Position) {
	m.isActive, m.voteFloor = true, floor
	m.CancelRejoin()
	m.addAction(Activate{rule, memberID, term})
}

func (m *Machine) addAction(action Action) { m.actions = append(m.actions, action) }

func (m *Machine) takeActions() (actions []Action) {
	actions, m.actions = m.actions, nil
	return actions
}

func (m *Machine) getNewestMembership(local Local) Membership {
	if m.reportedMembership.Index > local.Membership.Index {
		return m.reportedMembership
	}
	return local.Membership
}

func (m *Machine) getNewestCommitted(local Local) CommittedEntry {
	if m.reportedCommitted.Position.Index > local.Applied.Index {
		return m.reportedCommitted
	}
	return CommittedEntry{local.Applied, local.Term}
}

// adoptCommitIndex lets a leaderless member apply a membership change that another
// node has applied. It could otherwise wait forever for the vote of a member that
// knows of its own removal.
func (m *Machine) adoptCommitIndex(local Local) {
	if !local.HasLeader && m.reportedMembership.Index > local.Membership.Index && m.reportedCommitted.Position.Index > local.Commit {
		m.addAction(AdoptCommit{m.reportedCommitted})
	}
}
