package delegation

import (
	"iter"
	"maps"
	"slices"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
)

const (
	// moveTimeout ends a move that has failed, and with it a freeze that its source
	// cannot end, before the default session TTL. It counts from the last progress
	// of any first copy at the source, which copies a few tables at a time.
	moveTimeout = 6 * time.Second
	// maxConcurrentMoves is the number of pending moves at which no further failback
	// or drain starts. maxUnbatchedMoves replaces it at format version 1.
	maxConcurrentMoves = 512
	maxUnbatchedMoves  = 4
	// moveRetryDelay follows the first aborted move of a namespace.
	moveRetryDelay = 3 * time.Second
	// maxBackoffShift caps the doubling of the retry delay and the hold-down.
	maxBackoffShift = 6
	// stableHoldDownCount is how many base hold-downs a group must renew for,
	// after its own hold-down, before its expiry count is reset.
	stableHoldDownCount = 10
	// moveScanIntervalPerNamespace paces the planning of assignments and moves: 40 ms for 20,000 namespaces.
	moveScanIntervalPerNamespace = 2 * time.Microsecond
)

// moveKey identifies a move. Moves that start in one entry share an ID.
type moveKey struct {
	namespace string
	id        protocol.MoveID
}

// moveAttempt counts the moves of a namespace at one epoch, all of which but a
// pending one were aborted.
type moveAttempt struct {
	epoch         protocol.NamespaceEpoch
	moveID        protocol.MoveID
	count         uint32
	lastPendingAt clock.Instant
	// stallCause is the cause of the move's abort if it times out.
	stallCause meridianv1.AbortCause
}

// computeBackoff doubles base for each failure after the first.
func computeBackoff(base time.Duration, failureCount uint32) time.Duration {
	return base << min(max(failureCount, 1)-1, maxBackoffShift)
}

func (p *planner) planNamespaces() {
	if !p.moveScans.admitScan(len(p.state.Directory.Namespaces), moveScanIntervalPerNamespace, p.now) {
		return
	}
	maps.DeleteFunc(p.moveAttempts, func(name string, attempt moveAttempt) bool {
		return protocol.NamespaceEpoch(directory.FindNamespace(p.state.Directory, name).GetEpoch()) != attempt.epoch
	})
	owners := newCountedPlacement(p.state, p.renewing, p.census.groupCounts)
	if slices.ContainsFunc(p.census.pending, func(namespace *meridianv1.Namespace) bool {
		return needsOwner(namespace) && owners.selectNewOwner(namespace) != ""
	}) {
		p.addCommand(&Command_Assign{&AssignCommand{Renewing: p.renewing}})
	}
	for _, namespace := range p.census.pending {
		if namespace.Move != nil && !isDeleting(namespace) {
			p.superviseMove(namespace, owners)
		}
	}
	p.pendingMoves.finishRound()

	moveCount, maxMoveCount := len(p.pendingMoves), maxConcurrentMoves
	if p.state.Version < moveBatchVersion {
		maxMoveCount = maxUnbatchedMoves
	}
	if moveCount > maxConcurrentMoves/2 {
		return // The next batch of starts would be small.
	}
	for namespace := range p.iterateClasses(func(class placementClass) bool { return p.isDrainOrFailbackDue(class, owners) }) {
		if moveCount >= maxMoveCount {
			return
		}
		if destination := p.selectDestination(namespace, owners); destination != "" {
			p.addCommand(&Command_StartMove{&StartMoveCommand{Namespace: namespace.Name, Epoch: namespace.Epoch, DestinationGroup: destination}})
			owners.countNamespace(destination)
			moveCount++
		}
	}
	p.planPolicyChanges(owners, maxMoveCount-moveCount)
}

// ObserveCopyProgress restarts the timeout of the moves from sourceGroup.
func (c *Coordinator) ObserveCopyProgress(sourceGroup string, now clock.Instant) {
	c.copyProgressAt[sourceGroup] = now
}

// ObserveStall records why the source of a move makes no progress.
func (c *Coordinator) ObserveStall(namespace string, moveID protocol.MoveID, stallCause meridianv1.AbortCause) {
	if attempt, found := c.moveAttempts[namespace]; found && attempt.moveID == moveID {
		attempt.stallCause = stallCause
		c.moveAttempts[namespace] = attempt
	}
}

// superviseMove aborts a move that has timed out or lost its destination.
func (p *planner) superviseMove(namespace *meridianv1.Namespace, owners *placement) {
	moveID := protocol.MoveID(namespace.Move.Id)
	key := moveKey{namespace.Name, moveID}
	p.pendingMoves.observeKey(key, p.now)
	attempt := p.moveAttempts[namespace.Name]
	if attempt.moveID != moveID {
		attempt = moveAttempt{moveID: moveID, count: attempt.count + 1, stallCause: meridianv1.AbortCause_ABORT_CAUSE_SOURCE_UNRESPONSIVE}
	}
	attempt.epoch, attempt.lastPendingAt = protocol.NamespaceEpoch(namespace.Epoch), p.now
	p.moveAttempts[namespace.Name] = attempt

	hasLostDestination := p.HasCollectedReports(p.now) && !owners.isRenewing[getDestinationLease(namespace)]
	hasTimedOut := p.pendingMoves.hasHeld(key, moveTimeout, p.now) && p.now.Sub(p.copyProgressAt[namespace.Group]) >= moveTimeout
	cause := attempt.stallCause
	if hasLostDestination {
		cause = meridianv1.AbortCause_ABORT_CAUSE_DESTINATION_NOT_RENEWING
	}
	if hasLostDestination || hasTimedOut {
		p.addCommand(&Command_AbortMove{&AbortMoveCommand{Namespace: namespace.Name, MoveId: uint64(moveID), Cause: cause}})
	}
}

func (p *planner) mayStartMove(namespace *meridianv1.Namespace, owners *placement) bool {
	attempt, found := p.moveAttempts[namespace.Name]
	return namespace.Move == nil && owners.isRenewing[getOwnerLease(namespace)] && p.state.checkEpochAvailable(namespace) == nil &&
		(!found || p.now.Sub(attempt.lastPendingAt) >= computeBackoff(moveRetryDelay, attempt.count))
}

// selectDestination returns the group that a drain or a failback moves namespace
// to now, or "". It requires isDrainOrFailbackDue.
func (p *planner) selectDestination(namespace *meridianv1.Namespace, owners *placement) string {
	if !p.mayStartMove(namespace, owners) {
		return ""
	}
	if directory.FindGroup(p.state.Directory, namespace.Group).Draining {
		return owners.selectFailoverGroup(namespace)
	}
	return namespace.HomeGroup
}

func (p *planner) isDrainOrFailbackDue(class placementClass, owners *placement) bool {
	switch home := directory.FindGroup(p.state.Directory, class.homeGroup); {
	case !owners.isRenewing[LeaseID{class.group, class.policy}]:
		return false
	case directory.FindGroup(p.state.Directory, class.group).Draining:
		return true
	default:
		return class.homeGroup != class.group && owners.isAvailable(home, class.policy) &&
			p.renewingLeases.hasHeld(LeaseID{home.Name, class.policy}, p.computeHoldDown(home), p.now)
	}
}

// iterateClasses yields the namespaces whose class is due, in the order of names. It reads none if no class is.
func (p *planner) iterateClasses(isDue func(placementClass) bool) iter.Seq[*meridianv1.Namespace] {
	return func(yield func(*meridianv1.Namespace) bool) {
		dueClasses := maps.Clone(p.census.placementCounts)
		if maps.DeleteFunc(dueClasses, func(class placementClass, _ int) bool { return !isDue(class) }); len(dueClasses) == 0 {
			return
		}
		for _, namespace := range p.state.Directory.Namespaces {
			if p.census.visitCount++; dueClasses[getPlacementClass(namespace)] > 0 && !yield(namespace) {
				return
			}
		}
	}
}

func (p *planner) computeHoldDown(group *meridianv1.Group) time.Duration {
	return computeBackoff(p.timing.FailbackHoldDown, group.LapseCount)
}

// isStable reports whether the past expiries of group no longer count.
func (p *planner) isStable(group *meridianv1.Group) bool {
	duration := p.computeHoldDown(group) + stableHoldDownCount*p.timing.FailbackHoldDown
	return !slices.ContainsFunc(initialPolicies, func(policy meridianv1.Policy) bool {
		return !p.renewingLeases.hasHeld(LeaseID{group.Name, policy}, duration, p.now)
	})
}
