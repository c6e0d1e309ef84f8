package clusterstatus

import (
	"fmt"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/platform/clock"
)

// maxSecondaryLagMilliseconds is several round trips, and less than the lag at which the owner asks for another secondary.
const maxSecondaryLagMilliseconds = 1000

// Secondary describes the group that has a copy of the remote sessions of a fast namespace.
type Secondary struct {
	Group  string `json:"group"`
	Region string `json:"region"`
	// IsComplete is false during the first copy.
	IsComplete bool `json:"is_complete"`
	// LagMs is the age of the oldest change that the group has not acknowledged.
	LagMs uint32 `json:"lag_ms"`
}

// OwnerLoss is what the loss of its owner's region would cost a fast namespace.
type OwnerLoss struct {
	// TakeoverMs is the time until another group serves, without the round trips of the takeover.
	TakeoverMs uint32 `json:"takeover_ms"`
	// KeepsRemoteHolders says that the holders and waiters of other regions keep their tokens and their order.
	KeepsRemoteHolders bool `json:"keeps_remote_holders"`
	// RequiredTTLMs is the TTL that a remote holder needs. It is set if that exceeds the default TTL or the namespace's longest validity.
	RequiredTTLMs uint32 `json:"required_ttl_ms,omitempty"`
	// Blocker is set if no takeover could follow. The other fields then apply once it is removed.
	Blocker Blocker `json:"blocker,omitempty"`
}

// Describe returns a phrase for a table cell.
func (l *OwnerLoss) Describe() string {
	if l.Blocker != "" {
		return "no takeover, because " + blockerTexts[l.Blocker].cause
	}
	if l.RequiredTTLMs != 0 {
		return fmt.Sprintf("takeover after %s, which remote holders outlast only with a TTL and a maximum TTL of %s",
			formatCountdown(l.TakeoverMs), formatCountdown(l.RequiredTTLMs))
	}
	if l.KeepsRemoteHolders {
		return fmt.Sprintf("takeover after %s, with the remote holders", formatCountdown(l.TakeoverMs))
	}
	return fmt.Sprintf("takeover after %s, without any holder", formatCountdown(l.TakeoverMs))
}

func (b *builder) describeSecondary(namespace *meridianv1.Namespace, table *meridianv1.NamespaceStatus) *Secondary {
	secondary := namespace.Secondary
	if secondary == nil {
		return nil
	}
	return &Secondary{
		Group: secondary.Group, Region: directory.FindGroup(b.directory, secondary.Group).GetRegion(),
		IsComplete: secondary.IsComplete, LagMs: table.GetSecondaryLagMs(),
	}
}

// canActivateSecondary reports whether a takeover of namespace would keep its remote holders.
func (a availability) canActivateSecondary(namespace *meridianv1.Namespace) bool {
	return namespace.Secondary.GetIsComplete() && a.canServe(directory.FindGroup(a.directory, namespace.Secondary.Group), namespace.Policy)
}

// getHolderWaitMilliseconds returns for how long after the expiry of its owner's lease namespace has no owner.
func (b *builder) getHolderWaitMilliseconds(namespace *meridianv1.Namespace) uint32 {
	if b.current.canActivateSecondary(namespace) {
		return 0
	}
	return b.getWaitMilliseconds(clock.FromMilliseconds(namespace.LeaseOverrunMs))
}

func (b *builder) predictOwnerLoss(namespace *meridianv1.Namespace) *OwnerLoss {
	if namespace.Policy != meridianv1.Policy_POLICY_FAST || namespace.Group == "" {
		return nil
	}
	loss := &OwnerLoss{KeepsRemoteHolders: b.current.canActivateSecondary(namespace)}
	loss.Blocker = b.predictRegionLoss(directory.FindGroup(b.directory, namespace.Group).GetRegion()).findBlocker(namespace)
	loss.TakeoverMs = b.getWaitMilliseconds(directory.GetLeaseTiming(b.directory, namespace.Policy).Duration) + b.getHolderWaitMilliseconds(namespace)
	if !loss.KeepsRemoteHolders {
		loss.TakeoverMs = max(loss.TakeoverMs, b.getWaitMilliseconds(directory.GetResidualRemainder(namespace.ResidualValidity)))
		return loss
	}
	leaseDuration := directory.GetLeaseTiming(b.directory, namespace.Policy).Duration
	validity := min(directory.GetValidityLimit(b.directory, namespace, leaseDuration), directory.GetMaxTTL(b.directory, namespace),
		leaseDuration+clock.FromMilliseconds(namespace.LeaseOverrunMs))
	if required := directory.GetTakeoverTTL(leaseDuration, b.drift); required > min(validity, directory.MinFastValidity) {
		loss.RequiredTTLMs, loss.KeepsRemoteHolders = clock.ToMilliseconds(required), required <= validity
	}
	return loss
}

// lacksCopy reports whether namespace should keep its remote holders at a takeover, but would not.
func (a availability) lacksCopy(namespace *meridianv1.Namespace) bool {
	return directory.GetSecondaryOverrun(a.directory, namespace) > 0 && !a.canActivateSecondary(namespace)
}

func (b *builder) checkSecondary(namespace Namespace) {
	if secondary := namespace.Secondary; secondary != nil && secondary.LagMs > maxSecondaryLagMilliseconds {
		b.addWarning(SeverityWarning, "secondary_lagging", namespace.Group+"/"+secondary.Group,
			fmt.Sprintf("group %s lags behind group %s, so commands from other regions wait in fast namespaces such as %s", secondary.Group, namespace.Group, namespace.Name),
			"check that group and its links; it is replaced within seconds if a majority of the voters is reachable")
	}
}

// DescribeSecondary returns a phrase for the table cell of a fast namespace.
func (n Namespace) DescribeSecondary() string {
	switch {
	case n.Secondary == nil:
		return "none"
	case !n.Secondary.IsComplete:
		return n.Secondary.Group + " (copying)"
	}
	return n.Secondary.Group
}
