package lockstore

import (
	"time"

	"github.com/cinderholt/meridian/internal/protocol"
)

// State is the state of an acquisition. Package locktable defines the transitions.
type State uint8

// The values equal those of statepb.AcquisitionState.
const (
	// StateNone is the state of a lock without a grant, and of an acquisition that does not exist.
	StateNone State = iota
	// StateQueued waits for its turn.
	StateQueued
	// StateOffered is first for its locks, which are free. It has no token until its client asks again.
	StateOffered
	// StateSuspended has not answered. It blocks nobody, and keeps its revision for its return.
	StateSuspended
	// StateHeld has its locks, and a token.
	StateHeld
	// StateRevoked is held, but its token gets no further validity.
	StateRevoked
	// StateRetained has lost its session, but still excludes other acquisitions.
	StateRetained
)

func (s State) String() string {
	return [...]string{"none", "queued", "offered", "suspended", "held", "revoked", "retained"}[s]
}

// Session is the state of a client's session in one namespace.
type Session struct {
	ID, Nonce, Incarnation uint64
	Identity               protocol.IdentityID
	// Connection sent the last command.
	Connection        protocol.ConnectionID
	LastRequestID     uint64
	NotificationCount uint64
	// PromotedAcquireID is the highest ID that has taken a missed turn. MissedLockChecksum is
	// 0, or names the lock on which the session has one.
	PromotedAcquireID  uint64
	MissedLockChecksum uint32
	TTLMilliseconds    uint32
	// Region is that of the gateway that created the session.
	Region protocol.RegionID
	Label  CellSlot
	// IdentityName is 0, or the name whose hash is Identity.
	IdentityName CellSlot
	// UsedAcquireIDs is the list of the ranges in the tree at usedIDRoot.
	UsedAcquireIDs, usedIDRoot idRangeSlot
	usedIDRangeCount           uint32
	// UrgentLocks are released before OtherLocks once the session has ended.
	UrgentLocks, OtherLocks LockSlot
	Waiters                 WaiterSlot
	LockCount, WaiterCount  uint32
	// SingleUseWaiterCount is included in WaiterCount.
	SingleUseWaiterCount int32
	// An ended session holds nothing, though its records may not be reclaimed yet.
	// IsDisconnected and IsStale last until the session's next command.
	HasEnded, IsRevoked, IsDisconnected, IsStale bool
	// HasHandle is set for a session that several gRPC or HTTP callers may use.
	HasHandle bool
	// IsClosed is set if the client ended the session while the namespace had a history.
	IsClosed bool
	LegacySession
}

// LegacySession is zero from format 6 on.
type LegacySession struct {
	// FirstTentativeToken is 0 unless the session has tentative grants.
	FirstTentativeToken protocol.Token
	SkippedTurns        CellSlot
	// IsUnresponsive implies IsDisconnected, after a timeout and not only a closed connection.
	IsUnresponsive bool
}

// IsEligible reports whether the session may be granted a lock from a queue.
func (s *Session) IsEligible() bool { return !s.HasEnded && !s.IsRevoked && !s.IsDisconnected }

// Lock exists while it has a grant or waiters. It contains its first grant, which saves a cache miss.
// Each further grant has an additional record of this type (sharing.go).
type Lock struct {
	Name      lockName
	Token     protocol.Token
	AcquireID uint64
	// Holder is 0 unless state is StateHeld or StateRevoked.
	Holder      SessionSlot
	HolderLinks Links[Lock]
	Value       CellSlot
	// Waiters is the queue, and suspended has the other waiters. WaiterCount counts both.
	Waiters, Suspended WaiterSlot
	WaiterCount        uint32
	// Hold is 0 until the grant needs one of its fields.
	Hold holdSlot
	// version changes with the value, the hold and the waiters, so that two captures of
	// an equal record describe the same state.
	version uint32
	// hash is that of the name, or that of the WaiterKey in an additional record.
	hash    uint32
	sharing sharingReference
	// StartAge, Mode and the Slot of a permit describe the grant.
	StartAge ShortAge
	Mode     protocol.Mode
	Slot     uint16
	// State is that of the grant.
	State State
	// isUrgent is set once the current grant has had a value or a waiter.
	isUrgent bool
	// RemoteTurnCount missed turns may be taken by acquisitions from other regions.
	RemoteTurnCount uint8
	// IsAbandoned is set, only before format 6, while an abandoned waiter has a tentative grant.
	IsAbandoned bool
}

// IsFree reports whether a lock without additional grants can be granted to a new acquisition at once.
func (l *Lock) IsFree() bool { return l.State == StateNone && l.Waiters == 0 }

// ShortAge is an age of the table, in the 32 bits that a record has for it. It wraps around, and measures up to 6 years.
type ShortAge uint32

const shortAgeUnit = 100 * time.Millisecond

// ToShortAge rounds age down.
func ToShortAge(age time.Duration) ShortAge { return ShortAge(age / shortAgeUnit) }

// GetTimeUntil returns the table's time from a to age, or 0 if age is earlier.
func (a ShortAge) GetTimeUntil(age time.Duration) time.Duration {
	return time.Duration(max(int32(ToShortAge(age)-a), 0)) * shortAgeUnit
}

// Sequences has the highest values of Request.ValueSequence for one grant.
type Sequences struct {
	// ValueSequence is that of its PROCLAIMs, and RejectedReleaseSequence that of its rejected releases.
	ValueSequence           uint64
	RejectedReleaseSequence uint32
}

// Hold has what few grants need: the reasons for which one may outlast its holder, and its sequences.
type Hold struct {
	Sequences
	Lock LockSlot
	// ValidityMilliseconds is not 0 if the grant was revoked, and is retained for resources that validated its token.
	ValidityMilliseconds uint32
	// EndAge is the table's age at the end of the minimum hold, or 0.
	EndAge time.Duration
	// ValidityEndAge is 0 until a leader has logged the age after which no resource relies on the revoked token.
	ValidityEndAge time.Duration
	// Identity is charged for the grant once that is retained.
	Identity protocol.IdentityID
	// Region is that of a retained grant's last holder.
	Region protocol.RegionID
	// MinHoldMilliseconds is that of the holder's ACQUIRE. It is 0 for a grant from before format 7.
	MinHoldMilliseconds uint32
}

// Waiter is the entry of one acquisition at one lock. The entries of an acquisition differ only in their lock and
// links.
type Waiter struct {
	WaiterKey
	// Revision is that of the acquisition's arrival. No two acquisitions share it.
	Revision                 protocol.Token
	QueueLinks, sessionLinks Links[Waiter]
	value                    CellSlot
	// AllNames is 0 unless the acquisition has several locks.
	AllNames CellSlot
	Sender
	MinHoldMilliseconds uint32
	// StartAge is that of the acquisition's arrival.
	StartAge ShortAge
	Mode     protocol.Mode
	State    State
	// IsPromoted places the waiter ahead of all that are not.
	IsPromoted bool
	// IsDeferred is set while the waiter is suspended only for an unknown minimum hold. It then precedes the lock's other suspended waiters.
	IsDeferred bool
	// IsAbandoned is set only before format 6.
	IsAbandoned bool
}

// Sender describes the last ACQUIRE of an acquisition. Format 5 has only LastRequestID, for a single-use one.
type Sender struct {
	LastRequestID uint64
	Connection    protocol.ConnectionID
	Gateway       GatewayIndex
	IsSingleUse   bool
}

// WaiterKey identifies a waiter or a grant.
type WaiterKey struct {
	Session   SessionSlot
	Lock      LockSlot
	AcquireID uint64
}

// TableHeader is zero before format 6.
type TableHeader struct {
	// HasHeader is false while the records are those of an earlier format.
	HasHeader bool
	// Age is a lower bound on the time since the table started empty, by the log's clock.
	Age time.Duration
	// HasPredecessor is set if the table has replaced another, as in a takeover.
	HasPredecessor bool
	// StartIndex is the index of the global log at which the table started empty. It is 0 for a converted table.
	StartIndex uint64
	// The previous owner may renew the sessions up to InheritedRevision until the table has InheritedUntilAge.
	InheritedUntilAge time.Duration
	InheritedRevision protocol.Token
}

// MaxRemoteTurns bounds lock.RemoteTurnCount, and so how many acquisitions in a row pass a queue.
const MaxRemoteTurns = 4

// SkippedTurnSize is the size of an entry of LegacySession.SkippedTurns.
const SkippedTurnSize = 12
