package directory

// A linearizable read proves that a log has a majority of its own voters. That does not make it the cluster's
// log: a voter with an outdated configuration file, or an old disk, can be the majority of a second one. So a
// node counts the voters of its own file. A voter endorses the branch that its read returned, or every branch
// if it is a member of no log. No timeout replaces a missing endorsement.

import (
	"slices"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/clock"
)

const rivalWarningInterval = time.Minute

// voterAnswer is a voter's answer to the latest query that it has answered.
type voterAnswer struct {
	// position is zero for an abstention.
	position Position
	// sentAt is the send time of the query.
	sentAt clock.Instant
}

func (a voterAnswer) endorses(candidate Position) bool {
	return a.position == Position{} ||
		a.position.LogID == candidate.LogID && a.position.BranchID == candidate.BranchID // Guard SAME_BRANCH.
}

// endorsementState is a Follower's evidence of which log the configured voters run.
type endorsementState struct {
	// answers is indexed by voter.
	answers map[string]voterAnswer
	// applied is the position of the view of a replica's group. It is zero for a gateway.
	applied       Position
	nextWarningAt clock.Instant
}

// SetAppliedPosition records the directory that a replica's group has applied. The group has chosen that log, so
// one read confirms a descendant. It thus recovers even while its file lists voters that have not started yet.
func (f *Follower) SetAppliedPosition(applied Position) { f.endorsement.applied = applied }

func (f *Follower) recordAnswer(voter string, answer voterAnswer) {
	if answer.sentAt >= f.endorsement.answers[voter].sentAt {
		f.endorsement.answers[voter] = answer
	}
}

// getEndorsedAt returns the latest instant, up to sentAt, since which candidate has been endorsed, or 0.
func (f *Follower) getEndorsedAt(
	candidate *meridianv1.Directory, position Position, sentAt clock.Instant,
) clock.Instant {
	configured := f.environment.Config().ListVoters()
	var instants []clock.Instant
	// A voter that candidate omits may be a member of the cluster's log, whose other members have lost their disks or never joined.
	mayCountAbstentions := !slices.ContainsFunc(configured, func(voter string) bool {
		answer, hasAnswered := f.endorsement.answers[voter]
		return FindVoter(candidate, voter) == nil && (!hasAnswered || !answer.endorses(position)) // Guard UNANIMOUS_ABSTENTIONS.
	})
	var rivals []string
	for _, voter := range configured {
		if answer, hasAnswered := f.endorsement.answers[voter]; hasAnswered && answer.endorses(position) {
			if mayCountAbstentions || answer.position != (Position{}) {
				instants = append(instants, answer.sentAt)
			}
		} else if !Includes(candidate, answer.position) {
			rivals = append(rivals, voter)
		}
	}
	applied := f.endorsement.applied
	if applied.Index != 0 && Includes(candidate, applied) && Includes(candidate, GetPosition(f.current)) &&
		len(rivals) == 0 {
		return sentAt
	}
	if quorumSize := len(configured)/2 + 1; len(instants) >= quorumSize { // Guard CONFIGURED_MAJORITY.
		slices.Sort(instants)
		return min(sentAt, instants[len(instants)-quorumSize]) // Guard FRESH_ENDORSEMENTS.
	}
	return 0
}

// warnOfSecondLog follows an answer from voter that did not count.
func (f *Follower) warnOfSecondLog(voter string, candidate *meridianv1.Directory) {
	if now := f.environment.Now(); now >= f.endorsement.nextWarningAt && !f.ListsConfiguredMajority(candidate) {
		f.endorsement.nextWarningAt = now.Add(rivalWarningInterval)
		f.environment.Logger().Warn("a global log is ignored until a majority of the configured voters runs it; "+
			"check that this node and that voter have the current configuration",
			"voter", voter, "log_voters", candidate.Voters, "configured_voters", f.environment.Config().ListVoters())
	}
}

// ListsConfiguredMajority reports whether candidate omits fewer than half of the configured voters, or none.
// That proves nothing, but selects the likelier of two logs while no voter answers.
func (f *Follower) ListsConfiguredMajority(candidate *meridianv1.Directory) bool {
	configured, omittedCount := f.environment.Config().ListVoters(), 0
	for _, voter := range configured {
		if FindVoter(candidate, voter) == nil {
			omittedCount++
		}
	}
	return omittedCount == 0 || 2*omittedCount < len(configured)
}

// isBetterFirstDirectory reports whether candidate replaces the unconfirmed directory that this process received first.
func (f *Follower) isBetterFirstDirectory(candidate *meridianv1.Directory) bool {
	return f.confirmation.confirmedAt == 0 && !f.ListsConfiguredMajority(f.current) && f.ListsConfiguredMajority(candidate)
}

// prefersEstablishedLog reports whether a gateway routes by established, even if its own file confirms rival. That file
// may be outdated, so a log that omits a voter of established counts only once every group has reported to it.
func (f *Follower) prefersEstablishedLog(established, rival *meridianv1.Directory) bool {
	isOmitted := func(voter *meridianv1.Voter) bool { return FindVoter(rival, voter.Node) == nil }
	return f.isGateway && established.GetRecovery() == nil && len(ListAwaitedGroups(rival.GetRecovery())) > 0 && // Guard GATEWAY_KEEPS_LOG.
		!Includes(rival, GetPosition(established)) && slices.ContainsFunc(established.GetVoters(), isOmitted)
}
