package simulation

import "time"

type event struct {
	dueAt time.Duration
	// sequence orders the events of one instant.
	sequence uint64
	action   func()
}

func (e *event) precedes(other *event) bool {
	return e.dueAt < other.dueAt || e.dueAt == other.dueAt && e.sequence < other.sequence
}

// scheduler runs events in the order of true time, which no actor can read.
type scheduler struct {
	now          time.Duration
	lastSequence uint64
	// events is a binary heap. container/heap would allocate for each event.
	events []event
}

func (s *scheduler) scheduleAfter(delay time.Duration, action func()) {
	s.scheduleAt(s.now+delay, action)
}

func (s *scheduler) scheduleAt(dueAt time.Duration, action func()) {
	s.lastSequence++
	added := event{max(dueAt, s.now), s.lastSequence, action}
	index := len(s.events)
	s.events = append(s.events, added)
	for ; index > 0 && added.precedes(&s.events[(index-1)/2]); index = (index - 1) / 2 {
		s.events[index] = s.events[(index-1)/2]
	}
	s.events[index] = added
}

// pollUntil calls isDone in the background, once per interval, until it is true.
func (s *scheduler) pollUntil(interval time.Duration, isDone func() bool) {
	s.scheduleAfter(interval, func() {
		if !isDone() {
			s.pollUntil(interval, isDone)
		}
	})
}

func (s *scheduler) runFor(duration time.Duration) {
	end := s.now + duration
	for len(s.events) > 0 && s.events[0].dueAt <= end {
		next := s.popEvent()
		s.now = next.dueAt
		next.action()
	}
	s.now = end
}

func (s *scheduler) popEvent() event {
	count := len(s.events) - 1
	first, last := s.events[0], s.events[count]
	index := 0
	for child := 1; child < count; child = 2*index + 1 {
		if child+1 < count && s.events[child+1].precedes(&s.events[child]) {
			child++
		}
		if !s.events[child].precedes(&last) {
			break
		}
		s.events[index], index = s.events[child], child
	}
	s.events[index] = last
	s.events = s.events[:count]
	return first
}
