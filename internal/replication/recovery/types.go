package recovery

import (
	"slices"

	"github.com/cinderholt/meridian/internal/clock"
	"github.com/cinderholt/meridian/internal/protocol/raftlog"
)

// Member is one entry of a Membership.
type Member struct {
	ID        uint64
	Node      string
	IsLearner bool
	// RejoinRequestID names the member's last JoinRequest, and RejoinTerm is the
	// term of the entry that recorded it.
	RejoinRequestID uint64
	RejoinTerm      raftlog.Term
}

// Membership is a group's committed list of members. It is zero on an empty disk.
type Membership struct {
	// Index is that of the last change.
	Index   raftlog.Index
	Members []Member
	// FoundingHash is passed on to other nodes, and not interpreted.
	FoundingHash uint64
}

func (m Membership) findMember(matches func(Member) bool) *Member {
	if index := slices.IndexFunc(m.Members, matches); index >= 0 {
		return &m.Members[index]
	}
	return nil
}

func (m Membership) findID(id uint64) *Member {
	return m.findMember(func(member Member) bool { return member.ID == id })
}

// Local describes the member at the time of an input.
type Local struct {
	// MemberID is 0 on an empty disk.
	MemberID uint64
	Term     raftlog.Term
	Commit   raftlog.Index
	// Last includes unsynced entries.
	Last, Applied raftlog.Position
	// Membership is the applied one.
	Membership          Membership
	IsLeader, HasLeader bool
	LastLeaderContactAt clock.Instant
}

func (l Local) hasEmptyLog() bool { return l.Applied.Index == 0 }

// Query asks a member for the state that the sender may have acknowledged and lost.
type Query struct {
	// Nonce identifies the round.
	Nonce uint64
}

// Reply answers a Query.
type Reply struct {
	Nonce uint64
	// Term covers every message that the sender has sent, and Last every entry
	// that it has helped to commit.
	Term raftlog.Term
	Last raftlog.Position
	// Membership and Committed are the newest that the sender has applied or heard of.
	Membership Membership
	Committed  CommittedEntry
	IsLeader   bool
	StartID    uint64
}

// CommittedEntry is an entry that was committed in CommitTerm or an earlier term.
type CommittedEntry struct {
	Position   raftlog.Position
	CommitTerm raftlog.Term
}

// JoinRequest asks a leader whose membership is at MembershipIndex to commit a
// membership that names RequestID.
type JoinRequest struct {
	RequestID       uint64
	MembershipIndex raftlog.Index
}

// Action is an output of the Machine. The member performs the actions in order.
type Action interface{ isAction() }

// SendQuery sends Query to every other node of the group.
type SendQuery struct{ Query Query }

// SendReply sends Reply to the node To.
type SendReply struct {
	To    string
	Reply Reply
}

// SendJoinRequest sends Request to the node To.
type SendJoinRequest struct {
	To      string
	Request JoinRequest
}

// Rule names the reason that a member may take part in Raft.
type Rule string

// The rules of the package comment.
const (
	RuleAllReplies  Rule = "every member replied"
	RuleRejoin      Rule = "the group committed a rejoin entry"
	RuleAttestation Rule = "an operator attested the disk"
)

// Activate makes the member a follower with MemberID that casts no new vote in any
// term up to Term.
type Activate struct {
	Rule     Rule
	MemberID uint64
	Term     raftlog.Term
}

// AdoptCommit raises the commit index to Entry if the log has that entry, and the
// term to Entry.CommitTerm with it.
type AdoptCommit struct{ Entry CommittedEntry }

func (SendQuery) isAction()       {}
func (SendReply) isAction()       {}
func (SendJoinRequest) isAction() {}
func (Activate) isAction()        {}
func (AdoptCommit) isAction()     {}
