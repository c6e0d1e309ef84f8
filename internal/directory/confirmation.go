package directory

// A copy of the directory can route a request. It cannot prove that a namespace is
// absent, or that its log is the current one: a delayed message or a forgotten voter
// may be its source. A confirmation is a linearizable read, which needs a majority
// of the log's voters after the query was sent. A voter that has an outdated configuration
// can be the majority of a log of its own, so another log also needs most of the configured voters.

import (
	"slices"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

// minConfirmationInterval is the least time between two rounds of queries.
const minConfirmationInterval = 200 * time.Millisecond

const minorityWarningInterval = time.Minute

// confirmationState is a Follower's progress in confirming its directory.
type confirmationState struct {
	bootID      uint64
	requestedAt clock.Instant
	// confirmedAt is the send time of the latest query that was answered.
	confirmedAt   clock.Instant
	nextWarningAt clock.Instant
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

// AcceptConfirmation is the only way to another log or branch. Guard CONFIRMED_SWITCH.
func (f *Follower) AcceptConfirmation(confirmation *peerpb.DirectoryConfirmation) (changed bool) {
	state, sentAt := &f.confirmation, clock.Instant(confirmation.GetChallenge().GetSentAt())
	changed = !Includes(f.current, GetPosition(confirmation.GetPosition()))
	isOtherLog := f.current != nil && confirmation.GetPosition().GetLogId() != f.current.LogId
	switch {
	case confirmation.GetChallenge().GetBootId() != state.bootID || sentAt < state.confirmedAt || changed && confirmation.Directory == nil:
		return false
	case isOtherLog && !f.CheckVoterMajority(confirmation.Directory): // Guard minority-log.
		return false
	case sentAt == state.confirmedAt && (!isOtherLog || f.CheckVoterMajority(f.current)):
		return false // The first answer to a query stands, unless it was that of a minority.
	}
	if state.confirmedAt = sentAt; changed {
		f.current = confirmation.Directory
	}
	return changed
}

// CheckVoterMajority reports whether the voters of candidate include a majority of the configured ones, and warns if not.
func (f *Follower) CheckVoterMajority(candidate *meridianv1.Directory) bool {
	configured := f.environment.Config().ListVoters()
	missing := slices.DeleteFunc(slices.Clone(configured), func(name string) bool {
		return slices.ContainsFunc(candidate.GetVoters(), func(voter *meridianv1.Voter) bool { return voter.Node == name })
	})
	hasMajority := 2*len(missing) < len(configured)
	if now := f.environment.Now(); !hasMajority && now >= f.confirmation.nextWarningAt {
		f.confirmation.nextWarningAt = now.Add(minorityWarningInterval)
		f.environment.Logger().Warn("ignoring another global log, whose voters are no majority of the configured voters; "+
			"this node or a voter of that log has an outdated configuration file", "configured_voters", configured, "missing_voters", missing)
	}
	return hasMajority
}

// NewConfirmation answers query with current, the result of a linearizable read.
func NewConfirmation(query *peerpb.DirectoryQuery, current *meridianv1.Directory) *peerpb.DirectoryConfirmation {
	confirmation := &peerpb.DirectoryConfirmation{Challenge: query.Challenge, Position: GetPosition(current).ToMessage()}
	if GetPosition(query.Known) != GetPosition(current) {
		confirmation.Directory = current
	}
	return confirmation
}

func (f *Follower) newQuery() *peerpb.DirectoryQuery {
	return &peerpb.DirectoryQuery{KnownIndex: f.current.GetIndex(), Known: GetPosition(f.current).ToMessage()}
}
