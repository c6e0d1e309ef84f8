package global

// A group measures the age of its new history from the end of the old one. But a move that the old history
// acknowledged can complete later, and its source renews the holders until then. Their deadlines end within
// one delegation duration of the transfer, so the registration, which drops their table, waits for that too.

import (
	"slices"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/clock"
)

// transferTimes has upper bounds for the instants at which transfers were committed.
type transferTimes struct {
	byDestination map[string]clock.Instant
	// snapshotAt covers the transfers in the last snapshot.
	snapshotAt clock.Instant
}

// mayHaveTransferredHolders reports whether an entry that is proposed now could
// find group as the owner of holders whose deadlines are from another group.
func (l *leader) mayHaveTransferredHolders(group string) bool {
	wait := l.environment.Config().Timing.MaxClockDrift.Stretch(clock.FromMilliseconds(l.Directory().LongestDurationMs))
	isRecent := l.environment.Now().Sub(max(l.transfers.byDestination[group], l.transfers.snapshotAt)) < wait
	return !l.hasStartedTerm() || slices.ContainsFunc(l.Directory().Namespaces, func(namespace *meridianv1.Namespace) bool {
		if namespace.Group == group {
			return namespace.Imported && isRecent
		}
		return namespace.Move.GetDestinationGroup() == group // Its transfer may be proposed, but not yet applied.
	})
}
