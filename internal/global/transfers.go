package global

// A group measures the age of its new history from the end of the old one. But a move that the old history
// acknowledged can complete later, and its source renews the holders until then. Their deadlines end within
// one delegation duration of the transfer, so the registration, which drops their table, waits for that too.
// This applies only to a log that records no residual validity.

import (
	"cmp"
	"slices"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/clock"
)

// transfer has upper bounds for the directory index of a transfer, and for the instant of its commit.
type transfer struct {
	index     uint64
	appliedAt clock.Instant
}

type latestTransfers struct {
	byDestination map[string]transfer
	// inSnapshot covers all transfers in the last snapshot.
	inSnapshot transfer
}

// mayHaveTransferredHolders reports whether an entry that is proposed now could find group as the owner of holders whose deadlines
// are from another group. The group has outwaited the transfers up to expiredIndex itself, so a voter's restart delays nothing.
func (l *leader) mayHaveTransferredHolders(group string, expiredIndex uint64) bool {
	wait := l.environment.Config().Timing.MaxClockDrift.AddMargin(clock.FromMilliseconds(l.Directory().LongestDurationMs))
	latest := cmp.Or(l.transfers.byDestination[group], l.transfers.inSnapshot)
	isRecent := latest.index > expiredIndex && l.environment.Now().Sub(latest.appliedAt) < wait
	return !l.hasStartedTerm() || !l.promises.State().HasResidualValidity() && slices.ContainsFunc(l.Directory().Namespaces, func(namespace *meridianv1.Namespace) bool {
		if namespace.Group == group {
			return namespace.Imported && isRecent
		}
		return namespace.Move.GetDestinationGroup() == group // Its transfer may be proposed, but not yet applied.
	})
}
