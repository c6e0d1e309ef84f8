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

	"github.com/cinderholt/meridian/internal/platform/clock"
)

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
	// OnStop, which may be nil, receives the cause once the elector waits only for its terms.
	OnStop Handler

	session   *Session
	poll      electorPoll
	campaigns map[string]*campaign
	// revokedCampaigns has those whose grant awaits its release, even if their work has finished.
	revokedCampaigns []*campaign
	// declinedUntil has the elections that have failed, and must not be campaigned for yet.
	declinedUntil map[string]clock.Instant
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

// StartElector starts e, which takes over the session and closes it in the end. Unless it
// returns an error, done receives the cause that was passed to Stop, or nil after Leave.
func (s *Session) StartElector(e *Elector, done Handler) error {
	if s.core.isClosed {
		return ErrClosed
	}
	e.session, e.done, e.campaigns, e.declinedUntil = s, done, map[string]*campaign{}, map[string]clock.Instant{}
	e.poll.initialize(e)
	if err := e.SetElections(e.Elections, nil); err != nil {
		return err
	}
	s.core.electors = append(s.core.electors, e)
	return nil
}

// SetElections replaces the list. Unless it returns an error, done receives the planner's answer.
func (e *Elector) SetElections(elections []string, done Handler) error {
	if e.state != electorActive {
		return fmt.Errorf("%w: the elector has stopped", ErrClosed)
	}
	return e.poll.declareElections(slices.Compact(slices.Sorted(slices.Values(elections))), done)
}

// stopUnlistedCampaigns follows the planner's acceptance of a list.
func (e *Elector) stopUnlistedCampaigns() {
	for _, c := range e.listCampaigns(func(c *campaign) bool { return e.findIndex(c.election) < 0 }) {
		e.stopCampaign(c)
	}
}

// findIndex returns -1 if election is not in the list.
func (e *Elector) findIndex(election string) int {
	if index, found := slices.BinarySearch(e.Elections, election); found {
		return index
	}
	return -1
}

// listCampaigns returns the matching campaigns in a deterministic order.
func (e *Elector) listCampaigns(matches func(*campaign) bool) []*campaign {
	matching := slices.DeleteFunc(slices.Collect(maps.Values(e.campaigns)), func(c *campaign) bool { return !matches(c) })
	slices.SortFunc(matching, func(a, b *campaign) int { return cmp.Compare(a.election, b.election) })
	return matching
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
	e.session.core.QueueCompletion(e.OnStop, cause)
	for _, c := range e.listCampaigns(func(*campaign) bool { return true }) {
		e.stopCampaign(c)
	}
	e.closeIfIdle()
}

// Abandon stops the elector, and reports the result without waiting any longer. Work that still
// runs may rely on its deadline, so the session is left to expire. Its grants end, because any
// command of theirs would extend it.
func (e *Elector) Abandon() {
	const maxNamedElections = 10
	e.Stop(nil)
	err := fmt.Errorf("%w: the close of the session is unacknowledged", ErrShutdownTimeout)
	if names := slices.Sorted(maps.Keys(e.campaigns)); len(names) > 0 {
		err = fmt.Errorf("%w: the callbacks of %d elections have not returned: %q", ErrShutdownTimeout, len(names), names[:min(len(names), maxNamedElections)])
	}
	e.session.core.QueueCompletion(e.done, errors.Join(e.err, err))
	e.done = nil
	if index, found := e.session.findNamespaceSession(e.Namespace); found && len(e.campaigns) > 0 {
		e.session.namespaceSessions[index].binding = nil // It stays bound, because an exit proves that the work has stopped.
		e.session.core.endNamespaceSession(e.session.namespaceSessions[index], errSessionAbandoned)
	}
}

// closeIfIdle also waits for the deadlines of revoked grants, because the close would free their elections.
func (e *Elector) closeIfIdle() {
	if e.state == electorStopping && len(e.campaigns) == 0 && len(e.revokedCampaigns) == 0 {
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
