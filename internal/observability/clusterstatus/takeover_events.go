package clusterstatus

import (
	"fmt"
	"slices"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/directory"
)

const (
	// TakeoverRetention is for how long a report lists the takeover of a namespace that has returned.
	TakeoverRetention = time.Hour
	// maxEventNameCount bounds TakeoverEvent.Namespaces.
	maxEventNameCount = 5
)

// FailbackState is the progress of a namespace's return to its home group.
type FailbackState string

// The values of FailbackState. TakeoverEvent.DescribeFailback explains each.
const (
	FailbackNoOwner        FailbackState = "no_owner"
	FailbackHomeDown       FailbackState = "home_down"
	FailbackHomeRetired    FailbackState = "home_retired"
	FailbackNoGlobalLeader FailbackState = "no_global_leader"
	FailbackHoldDown       FailbackState = "hold_down"
	FailbackMoving         FailbackState = "moving"
	FailbackDone           FailbackState = "done"
)

// TakeoverEvent is a past takeover of namespaces that share every field of TakeoverOutcome.
type TakeoverEvent struct {
	TakeoverOutcome
	NamespaceCount int `json:"namespace_count"`
	// Namespaces has the first few names.
	Namespaces []string `json:"namespaces"`
}

// TakeoverOutcome describes the last takeover of a namespace.
type TakeoverOutcome struct {
	// Time is zero if the voters had no wall clock.
	Time        time.Time `json:"time,omitzero"`
	SourceGroup string    `json:"source_group"`
	// DestinationGroup is empty while the namespace has no owner.
	DestinationGroup  string        `json:"destination_group"`
	KeptRemoteHolders bool          `json:"kept_remote_holders"`
	HomeGroup         string        `json:"home_group"`
	Failback          FailbackState `json:"failback"`
	// HoldDownRemainingMs passes only in FailbackHoldDown.
	HoldDownRemainingMs uint32 `json:"hold_down_remaining_ms,omitempty"`
}

// addTakeoverEvents lists the takeovers that are recent or still in effect, newest first.
func (b *builder) addTakeoverEvents() {
	indexes, now := map[TakeoverOutcome]int{}, time.Now()
	for _, namespace := range b.directory.GetNamespaces() {
		if namespace.LastTakeover == nil {
			continue
		}
		outcome := b.describeLastTakeover(namespace)
		// After a planned move, a drain and not the takeover keeps the namespace from its home group.
		hasMovedSince := namespace.Group != "" && namespace.Imported && namespace.ActivatedSecondaryId == 0
		if (outcome.Failback == FailbackDone || hasMovedSince) && now.Sub(outcome.Time) > TakeoverRetention {
			continue
		}
		index, isListed := indexes[outcome]
		if !isListed {
			index, indexes[outcome] = len(indexes), len(indexes)
			b.report.Takeovers = append(b.report.Takeovers, TakeoverEvent{TakeoverOutcome: outcome})
		}
		event := &b.report.Takeovers[index]
		if event.NamespaceCount++; event.NamespaceCount <= maxEventNameCount {
			event.Namespaces = append(event.Namespaces, namespace.Name)
		}
	}
	slices.SortStableFunc(b.report.Takeovers, func(first, second TakeoverEvent) int { return second.Time.Compare(first.Time) })
}

func getTakeoverTime(namespace *meridianv1.Namespace) time.Time {
	if seconds := namespace.LastTakeover.GetTimeSeconds(); seconds != 0 {
		return time.Unix(seconds, 0).UTC()
	}
	return time.Time{}
}

func (b *builder) describeLastTakeover(namespace *meridianv1.Namespace) TakeoverOutcome {
	record, home := namespace.LastTakeover, directory.FindGroup(b.directory, namespace.HomeGroup)
	outcome := TakeoverOutcome{
		Time: getTakeoverTime(namespace), SourceGroup: record.SourceGroup, DestinationGroup: record.DestinationGroup,
		KeptRemoteHolders: record.KeptRemoteSessions, HomeGroup: namespace.HomeGroup,
	}
	failbacks := b.getGlobalLeaderStatus().GetFailbacks()
	index := slices.IndexFunc(failbacks, func(failback *meridianv1.FailbackStatus) bool {
		return failback.Group == namespace.HomeGroup && failback.Policy == namespace.Policy
	})
	switch {
	case namespace.Group == "":
		outcome.Failback = FailbackNoOwner
	case namespace.Group == namespace.HomeGroup:
		outcome.Failback = FailbackDone
	case namespace.Move.GetDestinationGroup() == namespace.HomeGroup:
		outcome.Failback = FailbackMoving
	case home == nil || home.Draining || home.Destroyed || home.Removing:
		outcome.Failback = FailbackHomeRetired
	case index < 0:
		outcome.Failback = FailbackNoGlobalLeader
	case failbacks[index].IsRenewing:
		outcome.Failback, outcome.HoldDownRemainingMs = FailbackHoldDown, b.ageCountdown(failbacks[index].RemainingMs)
	default:
		outcome.Failback, outcome.HoldDownRemainingMs = FailbackHomeDown, failbacks[index].RemainingMs
	}
	return outcome
}

// DescribeLoss says what the takeover has cost.
func (o TakeoverOutcome) DescribeLoss() string {
	switch {
	case o.DestinationGroup == "":
		return fmt.Sprintf("no lock can be acquired until there is an owner; only group %s, or a secondary, could still keep any holder", o.SourceGroup)
	case o.KeptRemoteHolders:
		return fmt.Sprintf("the locks and waiters of the clients in the region of group %s; those of other regions kept their tokens and their order", o.SourceGroup)
	}
	return "every lock, waiter and session; clients acquire again, and get higher tokens"
}

// DescribeFailback says when the namespaces return to their home group.
func (o TakeoverOutcome) DescribeFailback() string {
	home, remainder := o.HomeGroup, time.Duration((o.HoldDownRemainingMs+999)/1000)*time.Second
	switch o.Failback {
	case FailbackNoOwner:
		return "not before there is an owner"
	case FailbackHomeDown:
		return fmt.Sprintf("to group %s, by a move that keeps locks, %s after that group renews its lease again", home, remainder)
	case FailbackHomeRetired:
		return fmt.Sprintf("not while group %s is draining, destroyed or removed", home)
	case FailbackNoGlobalLeader:
		return fmt.Sprintf("to group %s, at a time that only the global leader knows, and none has answered", home)
	case FailbackHoldDown:
		if o.HoldDownRemainingMs > 0 {
			return fmt.Sprintf("to group %s, by a move that keeps locks, in %s", home, remainder)
		}
	case FailbackDone:
		return fmt.Sprintf("done; the owner is the home group %s", home)
	case FailbackMoving:
	}
	return fmt.Sprintf("to group %s, by a move that keeps locks, now", home)
}
