package recovery

import (
	"slices"

	"github.com/cinderholt/meridian/internal/consensus/raftlog"
	"github.com/cinderholt/meridian/internal/platform/clock"
)

// FoundingIndex is the log index of a group's first snapshot.
const FoundingIndex = 1

// Member is one entry of a Membership.
type Member struct {
	ID        uint64
	Node      string
	IsLearner bool
	// RejoinRequestID names the member's last JoinRequest, and RejoinTerm is the
	// term of the entry that recorded it.
	RejoinRequestID uint64
	RejoinTerm      raftlog.Term
	// MachineID is the only machine on which a leader counts the member, or machines.Any.
	MachineID uint64
	// StoreID changes whenever the member rejoins with another store. 0 identifies none.
	StoreID uint64
}

// Membership is a group's committed list of members. It is zero on an empty disk.
type Membership struct {
	// Index is that of the last change.
	Index   raftlog.Index
	Members []Member
	// FoundingHash is passed on to other nodes, and not interpreted.
	FoundingHash uint64
	// Lineage identifies one initialization of the group. It is 0 until a leader has set it.
	Lineage uint64
	// MachinesTerm is in the only timeline to which each MachineID applies. It is 0 until a leader has set them.
	MachinesTerm raftlog.Term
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

func (m Membership) hasNode(node string) bool {
	return m.findMember(func(member Member) bool { return member.Node == node }) != nil
}

// HasMajority reports whether the nodes that match are a majority of the voters.
func (m Membership) HasMajority(matches func(node string) bool) bool {
	var voterCount, matchCount int
	for _, member := range m.Members {
		if !member.IsLearner {
			voterCount++
			if matches(member.Node) {
				matchCount++
			}
		}
	}
	return 2*matchCount > voterCount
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
	// IsStoreForeign is set unless the store is known to be the node's latest, on its own machine.
	IsStoreForeign bool
	// HasOtherMachine is set if a foreign store is not merely new or outdated: its node may have run on another machine.
	HasOtherMachine bool
	// MayBeClone is set if only a hardware ID shows that the store is from this machine, and that ID may not be unique.
	MayBeClone bool
	// MachineIDs identify the member's machine.
	MachineIDs []uint64
	// Record is zero unless the other tier has recently vouched for it.
	Record Record
}

func (l Local) hasEmptyLog() bool { return l.Applied.Index == 0 }

// Query asks a member for the state that the sender may have acknowledged and lost.
type Query struct {
	// Nonce identifies the round.
	Nonce        uint64
	Incarnations Incarnations
}

// Proof is what a member knows that it remembers. The values are those of the peer protocol.
type Proof int

const (
	// ProofNone is that of a member without a marker.
	ProofNone Proof = iota + 1
	// ProofIncarnations covers the incarnations that the member has acknowledged.
	ProofIncarnations
	// ProofCurrent also covers every committed entry that the member has acknowledged.
	ProofCurrent
)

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
	// IsLeaderless is set if the sender has a store of this group, and knows no leader.
	IsLeaderless bool
	BootID       uint64
	Proof        Proof
	// Incarnations include those of the Query.
	Incarnations Incarnations
	// JoinID is that of the sender in the membership of its own store, or 0.
	JoinID uint64
	// IsStoreUnverified is set if the sender has a log, and another machine may run its node.
	IsStoreUnverified bool
	MachineIDs        []uint64
	// StoreID is that of the sender in the membership of its own store.
	StoreID uint64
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
	Incarnation     Incarnation
	MachineIDs      []uint64
	// StoreID is 0 unless the sender's store is its own.
	StoreID uint64
}

// Action is an output of the Machine. The member performs the actions in order.
type Action interface{ isAction() }

// SendQuery sends Query to the node To, or to every other node of the group if To is empty.
type SendQuery struct {
	To    string
	Query Query
}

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
	RuleMarker          Rule = "the disk has reached its marker"
	RuleAllReplies      Rule = "every member replied"
	RuleRejoin          Rule = "the group committed a rejoin entry"
	RuleMajority        Rule = "a majority has no leader"
	RuleAbandonedReport Rule = "the voters of a newer membership elect no leader"
	RuleNewTimeline     Rule = "this candidate starts a timeline"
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

// SaveMarker replaces what the next start receives in Options.Marker.
type SaveMarker struct{ Marker Marker }

// Deactivate ends the member's leadership or campaign, and drops its unsent votes and
// acknowledgements. The cause is a later incarnation, a membership that names another machine,
// or else a leader of another timeline.
type Deactivate struct{ IsSuperseded, IsOnOtherMachine bool }

// LowerTerm replaces a term of a timeline in which the member has no entry. An Activate follows it.
type LowerTerm struct{ Term raftlog.Term }

// DiscardStore replaces the member's store with an empty one, and its Machine with a new one.
type DiscardStore struct{}

// MarkStoreForeign durably sets Local.IsStoreForeign and Local.HasOtherMachine, before any later SendJoinRequest.
type MarkStoreForeign struct{ HasOtherMachine bool }

// AbandonCampaign ends a campaign, which may have counted a superseded member's vote.
type AbandonCampaign struct{}

// ReportDuplicate reports that Witness has had a query from another process with this node's name.
type ReportDuplicate struct{ Witness string }

func (LowerTerm) isAction()        {}
func (DiscardStore) isAction()     {}
func (MarkStoreForeign) isAction() {}
func (SaveMarker) isAction()       {}
func (Deactivate) isAction()       {}
func (AbandonCampaign) isAction()  {}
func (ReportDuplicate) isAction()  {}
func (SendQuery) isAction()        {}
func (SendReply) isAction()        {}
func (SendJoinRequest) isAction()  {}
func (Activate) isAction()         {}
func (AdoptCommit) isAction()      {}
