package directory

// A copy of the directory can route a request. It cannot prove that a namespace is
// absent, or that its log is the current one: a delayed message or a forgotten voter
// may be its source. A confirmation is a linearizable read, which needs a majority
// of its log's voters after the query was sent. endorsement.go decides between two such logs.

import (
	"cmp"
	"slices"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

// minConfirmationInterval is the least time between two rounds of queries.
const minConfirmationInterval = 200 * time.Millisecond

// confirmationState is a Follower's progress in confirming its directory.
type confirmationState struct {
	bootID      uint64
	requestedAt clock.Instant
	// confirmedAt is the send time of the latest query that enough voters have answered.
	confirmedAt clock.Instant
}

// IsConfirmedSince reports whether Current includes every change that the current
// global log had committed at since.
func (f *Follower) IsConfirmedSince(since clock.Instant) bool {
	return f.confirmation.confirmedAt > since
}

// RequestConfirmation queries every voter, at most once per minConfirmationInterval.
// The caller repeats it until IsConfirmedSince is true.
func (f *Follower) RequestConfirmation() {
	state, now := &f.confirmation, f.environment.Now()
	if state.requestedAt == 0 {
		state.bootID = f.environment.Random().Uint64()
	} else if now.Sub(state.requestedAt) < minConfirmationInterval {
		return
	}
	state.requestedAt = now
	query := f.newQuery()
	query.Challenge = &peerpb.Challenge{BootId: state.bootID, SentAt: int64(now)}
	for _, voter := range f.environment.Config().ListVoters() {
		f.environment.Send(&peerpb.Envelope{To: voter, ToRole: meridianv1.Role_ROLE_VOTER, Body: &peerpb.Envelope_DirectoryQuery{DirectoryQuery: query}})
	}
}

// AcceptConfirmation handles the answer of voter. It is the only way from a confirmed directory
// to another log or branch. Guard CONFIRMED_SWITCH.
func (f *Follower) AcceptConfirmation(voter string, confirmation *peerpb.DirectoryConfirmation) (changed bool) {
	state, challenge := &f.confirmation, cmp.Or(confirmation.GetChallenge(), confirmation.GetAbstention())
	if challenge.GetBootId() != state.bootID || !slices.Contains(f.environment.Config().ListVoters(), voter) {
		return false
	}
	position, sentAt := GetPosition(confirmation.GetPosition()), clock.Instant(challenge.GetSentAt())
	f.recordAnswer(voter, voterAnswer{position, sentAt})
	changed = !Includes(f.current, position)
	candidate := f.current
	if changed {
		candidate = cmp.Or(confirmation.Directory, ApplyDelta(f.current, confirmation.DirectoryDelta))
	}
	if confirmation.Challenge == nil || changed && (candidate == nil || f.prefersEstablishedLog(f.current, candidate)) {
		return false
	}
	endorsedAt := f.getEndorsedAt(candidate, position, sentAt)
	if endorsedAt == 0 && changed {
		f.warnOfSecondLog(voter, candidate)
	}
	if endorsedAt <= state.confirmedAt {
		return false
	}
	state.confirmedAt = endorsedAt
	f.setCurrent(candidate)
	return changed
}

// NewAbstention answers query for a voter that is a member of no log.
func NewAbstention(query *peerpb.DirectoryQuery) *peerpb.DirectoryConfirmation {
	return &peerpb.DirectoryConfirmation{Abstention: query.Challenge}
}

// NewConfirmation answers query with current, the result of a linearizable read.
func (h *History) NewConfirmation(query *peerpb.DirectoryQuery, current *meridianv1.Directory) *peerpb.DirectoryConfirmation {
	confirmation := &peerpb.DirectoryConfirmation{Challenge: query.Challenge, Position: GetPosition(current).ToMessage()}
	if GetPosition(query.Known) == GetPosition(current) {
		return confirmation
	}
	if confirmation.DirectoryDelta = h.buildRequestedDelta(query, current); confirmation.DirectoryDelta == nil {
		confirmation.Directory = current
	}
	return confirmation
}

func (f *Follower) newQuery() *peerpb.DirectoryQuery {
	return &peerpb.DirectoryQuery{KnownIndex: f.current.GetIndex(), Known: GetPosition(f.current).ToMessage(), AcceptsDelta: true}
}
