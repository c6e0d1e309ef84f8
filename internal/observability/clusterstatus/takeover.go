package clusterstatus

import (
	"fmt"
	"slices"
	"strings"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/lease/quorum"
)

// Blocker is a reason why a namespace cannot be taken over.
type Blocker string

// The blockers, in the order in which they are checked.
const (
	BlockerPinned           Blocker = "pinned"
	BlockerNoGlobalMajority Blocker = "no_global_majority"
	BlockerNoCandidate      Blocker = "no_candidate"
	BlockerGlobalRecovery   Blocker = "global_recovery"
	BlockerNoConfirmation   Blocker = "no_confirmation"
)

const attestationAdvice = "see `meridian attest destroyed --help`"

var blockerTexts = map[Blocker]struct{ cause, action string }{
	BlockerPinned:           {"the policy is pinned", "restore the group; if it is destroyed, " + attestationAdvice},
	BlockerNoCandidate:      {"no group on the failover list can serve", "restore the group, or one on its failover list; `meridian namespace set-failover` changes the list"},
	BlockerNoGlobalMajority: {"no global majority is reachable", "start or reconnect a majority of the voters; in a split, the other side may take them over, so run `meridian status` there"},
	BlockerGlobalRecovery:   {"the global log is recovering", "start or reconnect the groups that the recovery waits for"},
	BlockerNoConfirmation:   {"too few regions can confirm that the lease has expired", "restore one of the missing regions; if one is destroyed, " + attestationAdvice},
}

// Takeover says when another group takes over a namespace whose owner does not serve.
type Takeover struct {
	// Blocker is empty if the takeover needs only time.
	Blocker Blocker `json:"blocker,omitempty"`
	// MissingRegions cannot confirm the expiry. It is set for BlockerNoConfirmation.
	MissingRegions []string `json:"missing_regions,omitempty"`
	// RemainingMs is the time until the promises to the owner and the deadlines of its clients expire, unless it renews them.
	RemainingMs uint32 `json:"remaining_ms"`
	// AwaitsGlobalElection is set while a majority of the voters answers, but has no leader.
	AwaitsGlobalElection bool `json:"awaits_global_election,omitempty"`
}

// Describe returns a phrase for a table cell.
func (t *Takeover) Describe() string {
	switch {
	case t.Blocker == BlockerNoGlobalMajority: // The other side of a split may serve the namespace.
		return "takeover unknown from here"
	case t.Blocker != "":
		return "takeover blocked"
	case t.AwaitsGlobalElection && t.RemainingMs == 0:
		return "takeover after the global election"
	case t.RemainingMs == 0:
		return "takeover in progress"
	}
	return "takeover in " + formatCountdown(t.RemainingMs)
}

func (t *Takeover) describeBlocker() string {
	if len(t.MissingRegions) == 0 {
		return blockerTexts[t.Blocker].cause
	}
	return fmt.Sprintf("%s (missing: %s)", blockerTexts[t.Blocker].cause, strings.Join(t.MissingRegions, ", "))
}

func (b *builder) predictTakeover(namespace *meridianv1.Namespace) *Takeover {
	id := directory.LeaseID{Group: namespace.Group, Policy: namespace.Policy}
	takeover := &Takeover{Blocker: b.current.findBlocker(namespace)}
	switch takeover.Blocker {
	case "":
		takeover.RemainingMs, takeover.AwaitsGlobalElection = b.getTimeToExpiry(id), b.report.Global.Leader == ""
		takeover.RemainingMs += b.getHolderWaitMilliseconds(namespace)
	case BlockerNoConfirmation:
		takeover.MissingRegions = b.listUnconfirmingRegions(id.FindIn(b.directory))
	}
	return takeover
}

func (b *builder) listUnconfirmingRegions(lease *meridianv1.Lease) (regions []string) {
	for _, set := range slices.Concat(quorum.ListSets(lease.Terms), quorum.ListSets(lease.PreviousTerms)) {
		if len(set) == 0 || set.IntersectsEveryMajority(func(id quorum.AcceptorID) bool { return b.current.canConfirmExpiry(lease, id) }) {
			continue
		}
		if group := directory.FindGroup(b.directory, set[0].Group); group != nil {
			regions = append(regions, group.Region)
		} else if voter := directory.FindVoter(b.directory, set[0].Node); voter != nil {
			regions = append(regions, voter.Region)
		}
	}
	slices.Sort(regions)
	return slices.Compact(regions)
}

// getTimeToExpiry returns the least time after which enough acceptors' promises have expired.
func (b *builder) getTimeToExpiry(id directory.LeaseID) (remainingMs uint32) {
	lease, remainders := id.FindIn(b.directory), map[quorum.AcceptorID]uint32{}
	var deadlines []uint32
	for _, acceptor := range slices.Concat(quorum.ListAcceptors(lease.GetTerms()), quorum.ListAcceptors(lease.GetPreviousTerms())) {
		remainders[acceptor] = b.getPromiseRemainder(acceptor, id)
		deadlines = append(deadlines, remainders[acceptor])
	}
	slices.Sort(deadlines)
	for _, deadline := range deadlines {
		if quorum.IntersectsBothTerms(lease, func(acceptor quorum.AcceptorID) bool {
			return b.current.canConfirmExpiry(lease, acceptor) && remainders[acceptor] <= deadline
		}) {
			return b.ageCountdown(deadline)
		}
	}
	return 0
}

func (b *builder) getPromiseRemainder(acceptor quorum.AcceptorID, id directory.LeaseID) (remainingMs uint32) {
	status := b.statuses[nodeRole{acceptor.Node, acceptor.Role(), acceptor.Group}]
	promises := status.GetPromises()
	if acceptor.Group == globalLog {
		promises = status.GetLeases()
	}
	for _, promise := range promises {
		if promise.Group == id.Group && promise.Policy == id.Policy {
			return promise.RemainingMs
		}
	}
	return 0
}
