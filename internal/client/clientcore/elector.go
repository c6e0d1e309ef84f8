package clientcore

// An elector follows the assignment that its polls return (elector_poll.go), with
// ordinary acquires and releases. Whatever the assignment says, it releases an
// election only after the driver has reported that the election's work has stopped.

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
)

// resignationDelay is how long an elector stays out of an election whose work has ended unasked.
const resignationDelay = time.Second

// Term is the driver's side of one campaign. Its methods must not call the elector.
type Term interface {
	// Acquisition returns the same acquisition on each call. The elector fills and starts it.
	Acquisition() *Acquisition
	// StartWork follows the grant. The driver must call finish once the work has stopped,
	// and must stop it if the grant ends.
	StartWork(finish func())
	// StopWork asks for the end of the work. The grant stays valid meanwhile.
	StopWork()
}

// Elector is a member of an election set. The caller sets the exported fields, and passes
// it to Session.StartElector once.
type Elector struct {
	Namespace, SetName  string
	Elections           []string
	Weight              uint32
	Priority            int32
	IsInPreferredRegion bool
	Value               []byte
	NewTerm             func(election string) Term
	// Synchronize calls step with exclusive access to the core. It is called from handlers.
	Synchronize func(step func())

	session *Session
	poll    electorPoll
	// campaigns is keyed by the index in Elections.
	campaigns map[uint32]*campaign
	// resignedUntil has the elections that must not be campaigned for yet.
	resignedUntil map[uint32]clock.Instant
	// workCount counts the campaigns whose work has started and not finished.
	workCount uint32
	state     electorState
	err       error
	done      Handler
	// closeGroups has the calls of Core.Close that wait for the session.
	closeGroups []*closeGroup
}

type electorState uint8

const (
	electorActive   electorState = iota
	electorLeaving               // It polls for successors.
	electorStopping              // It waits only for its work to stop.
	electorClosed
)

type campaign struct {
	Term
	isWorking, isStopping bool
	successor             string
}

// StartElector starts e, which takes over the session and closes it in the end. done
// receives the cause that was passed to Stop, or nil after Leave, once all work has stopped.
func (s *Session) StartElector(e *Elector, done Handler) {
	e.Elections = slices.Compact(slices.Sorted(slices.Values(e.Elections)))
	e.session, e.done, e.campaigns, e.resignedUntil = s, done, map[uint32]*campaign{}, map[uint32]clock.Instant{}
	e.poll.initialize(e)
	if len(e.Elections) == 0 {
		e.Stop(fmt.Errorf("%w: an elector needs at least one election", ErrInvalidArgument))
		return
	}
	e.poll.start()
}

// Leave hands each election to the successor that the planner names. It does not end
// during an outage, so the driver calls Stop after a timeout.
func (e *Elector) Leave() {
	if e.state == electorActive {
		e.state = electorLeaving
		e.applyAssignment(nil)
		e.poll.sendWithin(0)
	}
}

// Stop ends all work without waiting for the planner. An election that has no successor
// yet passes to its standby. cause may be nil.
func (e *Elector) Stop(cause error) {
	if e.state >= electorStopping {
		return
	}
	e.state, e.err = electorStopping, cause
	e.poll.stop()
	for _, index := range slices.Sorted(maps.Keys(e.campaigns)) {
		if c := e.campaigns[index]; c.isWorking {
			c.requestStop()
		} else {
			e.withdrawCampaign(index)
		}
	}
	e.closeIfIdle()
}

func (e *Elector) closeIfIdle() {
	if e.state == electorStopping && e.workCount == 0 {
		e.state = electorClosed
		e.session.Close(e.newHandler(e.handleSessionClosed))
	}
}

func (e *Elector) handleSessionClosed(err error) {
	core := e.session.core
	core.electors = slices.DeleteFunc(core.electors, func(other *Elector) bool { return other == e })
	core.QueueCompletion(e.done, cmp.Or(e.err, err))
	for _, group := range e.closeGroups {
		group.addResult(core, err)
	}
}

func (e *Elector) newHandler(handle func(err error)) Handler {
	return HandlerFunc(func(err error) { e.Synchronize(func() { handle(err) }) })
}

// applyAssignment is idempotent, and follows every poll. So whatever failed or was lost is tried again.
func (e *Elector) applyAssignment(assignment *meridianv1.ElectionAssignment) {
	maps.DeleteFunc(e.resignedUntil, func(_ uint32, until clock.Instant) bool { return until <= e.session.core.now })
	isAssigned := make([]bool, len(e.Elections))
	for _, index := range assignment.GetCampaignIndexes() {
		if _, hasResigned := e.resignedUntil[index]; e.state == electorActive && int(index) < len(isAssigned) && !hasResigned {
			if isAssigned[index] = true; e.campaigns[index] == nil {
				e.startCampaign(index)
			}
		}
	}
	var unassigned []uint32
	for index, c := range e.campaigns {
		if c.successor = ""; !isAssigned[index] && !c.isWorking {
			unassigned = append(unassigned, index)
		}
	}
	slices.Sort(unassigned)
	for _, index := range unassigned {
		e.withdrawCampaign(index)
	}
	for _, handover := range assignment.GetHandovers() {
		if c := e.campaigns[handover.Index]; c != nil && c.isWorking {
			c.successor = handover.Successor
			c.requestStop()
		}
	}
}

func (c *campaign) requestStop() {
	if !c.isStopping {
		c.isStopping = true
		c.StopWork()
	}
}

func (e *Elector) startCampaign(index uint32) {
	c := &campaign{Term: e.NewTerm(e.Elections[index])}
	a := c.Acquisition()
	a.Namespace, a.Name = e.Namespace, protocol.JoinElectionName(e.SetName, e.Elections[index])
	a.Value, a.Wait, a.WaitForAvailability = e.Value, true, true
	e.campaigns[index] = c
	e.session.Acquire(a, e.newHandler(func(err error) {
		switch {
		case e.campaigns[index] != c: // It was withdrawn.
		case err == nil && a.Deadline() != 0:
			c.isWorking = true
			e.workCount++
			e.poll.sendWithin(reportDelay)
			c.StartWork(func() { e.finishWork(index) })
		case errors.Is(err, ErrInvalidArgument), errors.Is(err, ErrClosed):
			e.Stop(err)
		default:
			delete(e.campaigns, index)
		}
	}))
}

// withdrawCampaign ends a campaign whose work has not started. It may have just been granted.
func (e *Elector) withdrawCampaign(index uint32) {
	a := e.campaigns[index].Acquisition()
	delete(e.campaigns, index)
	if a.Deadline() != 0 {
		a.Release("", nil)
	} else {
		a.Cancel(ErrNotHeld)
	}
}

func (e *Elector) finishWork(index uint32) {
	c := e.campaigns[index]
	delete(e.campaigns, index)
	e.workCount--
	if a := c.Acquisition(); a.Deadline() != 0 {
		a.Release(c.successor, nil)
		if !c.isStopping {
			e.resignedUntil[index] = e.session.core.now.Add(resignationDelay)
		}
	}
	e.poll.sendWithin(reportDelay)
	e.closeIfIdle()
}
