package directory

// A voter with an outdated configuration file can be the majority of a log of its own, and answer
// confirmations. So a minority log, whose voters are no majority of the configured ones, counts only
// while no other log answers. The current log can be one too, as before `member add` or after a restore.

import (
	"slices"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/clock"
)

const (
	// majorityLogTimeout exceeds an election in the global group.
	majorityLogTimeout = 15 * time.Second
	// firstAnswerTimeout replaces it for the first confirmation, if no other log is known.
	firstAnswerTimeout      = time.Second
	minorityWarningInterval = time.Minute
)

// minorityState is a Follower's evidence of whether a log with most of the configured voters runs.
type minorityState struct {
	// majorityLogID is the last such log that answered, or 0.
	majorityLogID uint64
	// waitStartedAt is when a minority log first appeared after that answer, or 0.
	waitStartedAt clock.Instant
	nextWarningAt clock.Instant
}

// MayEnterLog reports whether the node may leave its log for that of candidate, once that is confirmed.
func (f *Follower) MayEnterLog(candidate *meridianv1.Directory) bool {
	if f.hasVoterMajority(candidate) || f.waitForMajorityLog(majorityLogTimeout) {
		return true
	}
	if now := f.environment.Now(); now >= f.minority.nextWarningAt {
		f.minority.nextWarningAt = now.Add(minorityWarningInterval)
		f.environment.Logger().Warn("another global log has no majority of the configured voters, and is ignored while a log that has one answers",
			"voters", candidate.Voters, "configured_voters", f.environment.Config().ListVoters())
	}
	return false
}

// admitAnswer records that the log of answered has confirmed it, and reports whether that confirmation counts.
func (f *Follower) admitAnswer(answered *meridianv1.Directory) bool {
	state, logID := &f.minority, answered.GetLogId()
	switch {
	case f.hasVoterMajority(answered):
		state.majorityLogID, state.waitStartedAt = logID, 0
		return true
	case f.current != nil && f.current.LogId != logID, state.majorityLogID != 0 && state.majorityLogID != logID:
		return f.MayEnterLog(answered) // Guard minority-log.
	}
	return f.confirmation.confirmedAt != 0 || f.waitForMajorityLog(firstAnswerTimeout) // Guard minority-answer.
}

// waitForMajorityLog starts the wait if none runs, and reports whether it has lasted for timeout.
func (f *Follower) waitForMajorityLog(timeout time.Duration) bool {
	now := f.environment.Now()
	if f.minority.waitStartedAt == 0 {
		f.minority.waitStartedAt = now
	}
	return now.Sub(f.minority.waitStartedAt) >= timeout
}

// queryMajorityLog repeats the confirmation during the wait, so that one lost answer does not end it.
func (f *Follower) queryMajorityLog() {
	if f.minority.waitStartedAt != 0 && (!f.waitForMajorityLog(majorityLogTimeout) || f.hasVoterMajority(f.current)) {
		f.RequestConfirmation()
	}
}

func (f *Follower) hasVoterMajority(candidate *meridianv1.Directory) bool {
	configured, count := f.environment.Config().ListVoters(), 0
	for _, voter := range candidate.GetVoters() {
		if slices.Contains(configured, voter.Node) {
			count++
		}
	}
	return 2*count > len(configured)
}
