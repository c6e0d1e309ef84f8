package clusterstatus

import (
	"fmt"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
)

// ResidualValidity says how long the holders from before a takeover, move or recovery may keep their locks.
type ResidualValidity struct {
	// RemainingMs is the time until the namespace may get an empty table. It falls in steps.
	RemainingMs uint32 `json:"remaining_ms"`
	// SourceGroup may still renew the sessions that it has moved. RemainingMs starts once it has stopped.
	SourceGroup string `json:"source_group,omitempty"`
	// SuspendedGroup has the table of a namespace without an owner, and serves it again if it returns earlier.
	SuspendedGroup string `json:"suspended_group,omitempty"`

	description string
}

// Describe returns a phrase for the table cell of a namespace without an owner.
func (r *ResidualValidity) Describe() string {
	return "returns in about " + formatCountdown(r.RemainingMs)
}

func (b *builder) describeResidualValidity(namespace *meridianv1.Namespace) *ResidualValidity {
	if namespace.ResidualValidity == nil {
		return nil
	}
	if directory.FindGroup(b.directory, namespace.SuspendedGroup).GetDestroyed() { // It may never serve again.
		namespace = namespace.CloneVT()
		namespace.SuspendedGroup = ""
	}
	return &ResidualValidity{
		RemainingMs: b.getWaitMilliseconds(directory.GetResidualRemainder(namespace.ResidualValidity)),
		SourceGroup: namespace.ResidualValidity.SourceGroup, SuspendedGroup: namespace.SuspendedGroup,
		description: directory.DescribeResidualWait(namespace, b.drift),
	}
}

// getWaitMilliseconds returns how long a server waits to outlast validity.
func (b *builder) getWaitMilliseconds(validity time.Duration) uint32 {
	return clock.ToMilliseconds(b.drift.AddMargin(validity))
}

// checkResidualValidity omits a source that has a leader, which confirms a move within a second.
func (b *builder) checkResidualValidity(namespace Namespace) {
	residual := namespace.ResidualValidity
	if namespace.State == StateNoOwner {
		action := "wait, because nothing can show that those holders have stopped"
		if residual.SuspendedGroup != "" {
			action = fmt.Sprintf("restore group %s, which then serves the namespace unless a reboot or a long stop has discarded its locks, or wait", residual.SuspendedGroup)
		}
		b.addWarning(SeverityCritical, "residual_validity", namespace.Name, namespace.DescribeState(), action)
	}
	if source := residual.SourceGroup; source != "" && b.leaders[source] == nil {
		b.addWarning(SeverityWarning, "move_unconfirmed", source,
			fmt.Sprintf("group %s may still renew the sessions that it has moved, such as those of namespace %s, so they do not expire", source, namespace.Name),
			"restore the group, or enough regions to confirm that its lease has expired; if it is destroyed, "+attestationAdvice)
	}
}

// checkLongPrefix warns during an upgrade, before which the prefix had no meaning.
func (b *builder) checkLongPrefix(namespace Namespace) {
	if protocol.HasLongPrefix(namespace.Name) && b.directory.GetVersion() < directory.ResidualValidityVersion {
		b.addWarning(SeverityWarning, "reserved_prefix", namespace.Name,
			fmt.Sprintf("namespace %s has the prefix %q, so each recovery of the global log stops it for %s plus drift, and all others too until the upgrade is complete",
				namespace.Name, protocol.LongPrefix, protocol.MaxLongTTL),
			"unless it needs long TTLs, move its users to a namespace with another name, and delete it")
	}
}
