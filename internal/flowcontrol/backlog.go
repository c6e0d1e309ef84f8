package flowcontrol

import (
	"slices"

	"github.com/cinderholt/meridian/internal/protocol"
)

// scheduler is a deficit round-robin scheduler (Shreedhar and Varghese). Each turn
// adds Quantum to a flow's deficit, and the flow sends while that covers its next run.
// Over time, every flow that has runs sends the same cost.
type scheduler[Key comparable, Content any] struct {
	flows map[Key]*flow[Key, Content]
	// order starts with the flow whose turn it is.
	order []*flow[Key, Content]
}

// flow exists while it has runs, which have size bytes.
type flow[Key comparable, Content any] struct {
	key           Key
	deficit, size int
	content       Content
}

func (s *scheduler[Key, Content]) getSize(key Key) int {
	if found := s.flows[key]; found != nil {
		return found.size
	}
	return 0
}

// addSize returns the content of the flow key, to which the caller adds size bytes.
func (s *scheduler[Key, Content]) addSize(key Key, size int) *Content {
	found := s.flows[key]
	if found == nil {
		if s.flows == nil {
			s.flows = map[Key]*flow[Key, Content]{}
		}
		found = &flow[Key, Content]{key: key, deficit: Quantum}
		s.flows[key], s.order = found, append(s.order, found)
	}
	found.size += size
	return &found.content
}

// selectRun ends turns until the current flow can pay for the run that getNext returns.
func (s *scheduler[Key, Content]) selectRun(getNext func(*Content) *Run) *Run {
	for {
		current := s.order[0]
		if next := getNext(&current.content); next.Cost <= current.deficit {
			return next
		}
		current.deficit += Quantum
		if len(s.order) > 1 {
			s.order = append(s.order[1:], current)
		}
	}
}

// chargeRun accounts for the removal of run from the current flow.
func (s *scheduler[Key, Content]) chargeRun(run *Run) {
	current := s.order[0]
	current.deficit -= run.Cost
	if current.size -= run.getSize(); current.size == 0 {
		delete(s.flows, current.key)
		s.order[0] = nil
		s.order = s.order[1:]
	}
}

// shrinkFlows calls shrink, which returns the bytes that it removed, for each flow, and returns their sum.
func (s *scheduler[Key, Content]) shrinkFlows(shrink func(*Content) int) (removedSize int) {
	s.order = slices.DeleteFunc(s.order, func(current *flow[Key, Content]) bool {
		size := shrink(&current.content)
		removedSize += size
		if current.size -= size; current.size == 0 {
			delete(s.flows, current.key)
		}
		return current.size == 0
	})
	return removedSize
}

type connectionScheduler = scheduler[protocol.ConnectionID, []Run]

// backlog holds the runs that wait for a window. It is fair among identities, and
// then among an identity's connections. One connection's runs stay in order, because an
// owner ignores a command that a later one of its session has overtaken.
type backlog struct {
	identities scheduler[protocol.IdentityID, connectionScheduler]
}

func (b *backlog) isEmpty() bool { return len(b.identities.order) == 0 }

// getSizes returns the bytes that the identity and the connection of segment have queued.
func (b *backlog) getSizes(segment *protocol.Segment) (identitySize, connectionSize int) {
	identity := b.identities.flows[segment.Identity]
	if identity == nil {
		return 0, 0
	}
	return identity.size, identity.content.getSize(segment.Connection)
}

func (b *backlog) pushRun(run Run) { b.pushToFlow(run.Connection, run) }

// pushToFlow queues run as if it were of the connection flowID.
func (b *backlog) pushToFlow(flowID protocol.ConnectionID, run Run) {
	runs := b.identities.addSize(run.Identity, run.getSize()).addSize(flowID, run.getSize())
	*runs = append(*runs, run)
}

// popRun requires that the backlog is not empty.
func (b *backlog) popRun() Run {
	run := *b.identities.selectRun(func(connections *connectionScheduler) *Run {
		return connections.selectRun(func(runs *[]Run) *Run { return &(*runs)[0] })
	})
	connections := &b.identities.order[0].content
	runs := &connections.order[0].content
	removeFirstRun(runs)
	connections.chargeRun(&run)
	b.identities.chargeRun(&run)
	return run
}

// removeRuns removes and returns each connection's first runs, while isSelected is true for them.
func (b *backlog) removeRuns(isSelected func(*Run) bool) (removed []Run) {
	b.identities.shrinkFlows(func(connections *connectionScheduler) int {
		return connections.shrinkFlows(func(runs *[]Run) (size int) {
			for len(*runs) > 0 && isSelected(&(*runs)[0]) {
				removed, size = append(removed, (*runs)[0]), size+(*runs)[0].getSize()
				removeFirstRun(runs)
			}
			return size
		})
	})
	return removed
}

// shrinkRuns calls shrink for each connection's first runs, until it returns false. It may remove requests, and a run without any is removed.
func (b *backlog) shrinkRuns(shrink func(run *Run, isFirst bool) (isVisited bool)) {
	b.identities.shrinkFlows(func(connections *connectionScheduler) int {
		return connections.shrinkFlows(func(runs *[]Run) (removedSize int) {
			hasEmptyRun := false
			for index := range *runs {
				run := &(*runs)[index]
				size := run.getSize()
				if !shrink(run, index == 0) {
					break
				}
				if removedSize += size; len(run.Items) > 0 {
					removedSize -= run.getSize()
				}
				hasEmptyRun = hasEmptyRun || len(run.Items) == 0
			}
			if hasEmptyRun {
				*runs = slices.DeleteFunc(*runs, func(run Run) bool { return len(run.Items) == 0 })
			}
			return removedSize
		})
	})
}

func removeFirstRun(runs *[]Run) {
	(*runs)[0] = Run{}
	*runs = (*runs)[1:]
}
