package simulation

import "time"

// thread runs the inputs of one actor or client in order. Inputs that arrive
// while it is busy or paused share one flush.
type thread struct {
	scheduler *scheduler
	stepCost  time.Duration
	flush     func()
	busyUntil time.Duration
	// stepWork is the processor time that the current step has used, beyond stepCost.
	stepWork time.Duration
	// Invariant: a drain is scheduled if mailbox is not empty.
	mailbox   []func()
	isStopped bool
}

func (t *thread) post(input func()) {
	switch {
	case t.isStopped:
	case len(t.mailbox) > 0:
		t.mailbox = append(t.mailbox, input)
	case t.scheduler.now < t.busyUntil:
		t.mailbox = append(t.mailbox, input)
		t.scheduler.scheduleAt(t.busyUntil, t.drainMailbox)
	default:
		t.runInputs(input)
	}
}

func (t *thread) postAfter(delay time.Duration, input func()) {
	t.scheduler.scheduleAfter(delay, func() { t.post(input) })
}

func (t *thread) drainMailbox() {
	if t.scheduler.now < t.busyUntil {
		t.scheduler.scheduleAt(t.busyUntil, t.drainMailbox)
		return
	}
	inputs := t.mailbox
	t.mailbox = nil
	t.runInputs(inputs...)
}

func (t *thread) runInputs(inputs ...func()) {
	t.busyUntil = t.scheduler.now + t.stepCost
	for _, input := range inputs {
		if !t.isStopped {
			input()
		}
	}
	if !t.isStopped {
		t.flush()
	}
	t.stepWork = 0
}

func (t *thread) chargeWork(work time.Duration) {
	t.stepWork, t.busyUntil = t.stepWork+work, t.busyUntil+work
}

func (t *thread) pauseUntil(end time.Duration) { t.busyUntil = max(t.busyUntil, end) }
