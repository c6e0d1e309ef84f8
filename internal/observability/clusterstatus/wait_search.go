package clusterstatus

// This file follows the waits of a lock's holder, depth first, to find a deadlock.

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol"
)

// These bound the work of one diagnosis, which the page repeats at each refresh.
const (
	searchTimeout         = 2 * time.Second
	maxListedRecords      = 10_000
	maxConcurrentListings = 16
)

// WaitSearch is the result of following a holder's waits.
type WaitSearch struct {
	// Chain starts with a wait of the holder. Each further one is a wait of the previous one's holder.
	Chain []Wait
	// HasCycle is set if the last holder of Chain is the first holder, or occurs earlier in Chain.
	HasCycle bool
	// Limitation says why a cycle may have been missed, or is empty.
	Limitation string
}

// Wait is a queued acquisition's lock.
type Wait struct {
	path string
	// holder is the first waiter if the lock is reserved. token is then 0.
	holder sessionKey
	token  int64
}

// sessionKey names a namespace session.
type sessionKey struct {
	namespace string
	id        uint64
	label     string
}

type waitSearcher struct {
	source LockSource
	report *Report
	// waiters is indexed by namespace, in queue order. It omits the campaigns of election sets.
	waiters map[string][]*meridianv1.WaiterState
	// path has the sessions from the first holder to the current one.
	path       []sessionKey
	isExplored map[sessionKey]bool
	// isLabelUnique has keys without an id.
	isLabelUnique map[sessionKey]bool
	result        WaitSearch
}

// searchWaits starts at the holder of state, which is a lock in namespace.
func searchWaits(
	ctx context.Context, source LockSource, report *Report, namespace string, state *meridianv1.LockState,
) WaitSearch {
	ctx, cancel := context.WithTimeout(ctx, searchTimeout)
	defer cancel()
	s := waitSearcher{
		source: source, report: report, isExplored: map[sessionKey]bool{}, isLabelUnique: map[sessionKey]bool{},
	}
	s.readWaiters(ctx, namespace)
	first := Wait{namespace + "/" + state.Name, sessionKey{namespace, state.SessionId, state.Label}, state.Token}
	if chain := s.findCycle(ctx, first.holder); chain != nil && s.areUnchanged(ctx, append([]Wait{first}, chain...)) {
		s.result.Chain, s.result.HasCycle = chain, true
	}
	return s.result
}

func (s *waitSearcher) recordLimitation(format string, arguments ...any) {
	s.result.Limitation = cmp.Or(s.result.Limitation, escapeBackticks(fmt.Sprintf(format, arguments...)))
}

// readWaiters reads the namespace first, and each other one that has waiters.
func (s *waitSearcher) readWaiters(ctx context.Context, first string) {
	namespaces := []string{first}
	for _, namespace := range s.report.Namespaces {
		if namespace.WaiterCount > 0 && namespace.Name != first {
			namespaces = append(namespaces, namespace.Name)
		}
	}
	waiters, errs := make([][]*meridianv1.WaiterState, len(namespaces)), make([]error, len(namespaces))
	var listings errgroup.Group
	listings.SetLimit(maxConcurrentListings)
	for i, namespace := range namespaces {
		listings.Go(func() error {
			waiters[i], errs[i] = s.listWaiters(ctx, namespace)
			return nil
		})
	}
	_ = listings.Wait() // errs has the errors.
	s.waiters = map[string][]*meridianv1.WaiterState{}
	for i, namespace := range namespaces {
		slices.SortFunc(waiters[i], func(a, b *meridianv1.WaiterState) int { return cmp.Compare(a.Revision, b.Revision) })
		if s.waiters[namespace] = waiters[i]; errs[i] != nil {
			s.recordLimitation("listing the waiters of namespace %s failed: %v", namespace, errs[i])
		}
	}
}

func (s *waitSearcher) listWaiters(ctx context.Context, namespace string) (waiters []*meridianv1.WaiterState, _ error) {
	readCount := 0
	for waiter, err := range s.source.ListWaiters(ctx, namespace, "") {
		if err != nil {
			return waiters, err
		}
		if readCount++; readCount > maxListedRecords {
			return waiters, fmt.Errorf("it has more than %d", maxListedRecords)
		}
		// A set's members stand by for each other's elections, which blocks none of them.
		if !s.report.isSetElection(namespace, waiter.Name) {
			waiters = append(waiters, waiter)
		}
	}
	return waiters, nil
}

// isSetElection reports whether the lock called name is an election of a set. If the report
// omits some sets of namespace, it is true for every name that may be one.
func (r *Report) isSetElection(namespace, name string) bool {
	return strings.Contains(name, "/") && slices.ContainsFunc(r.ElectionSets, func(set ElectionSet) bool {
		return set.Namespace == namespace && (set.Name == protocol.OmittedSetsName || strings.HasPrefix(name, set.Name+"/"))
	})
}

// findCycle returns the waits that lead from session into a cycle, or nil.
func (s *waitSearcher) findCycle(ctx context.Context, session sessionKey) []Wait {
	s.path = append(s.path, session)
	defer func() { s.path, s.isExplored[session] = s.path[:len(s.path)-1], true }()
	for _, wait := range s.listWaits(ctx, session) {
		if s.result.Chain == nil {
			s.result.Chain = []Wait{wait}
		}
		isHolder := func(other sessionKey) bool { return s.areOneProcess(ctx, other, wait.holder) }
		// The threads that share a session queue behind each other in normal use.
		if s.isExplored[wait.holder] || isHolder(session) {
			continue
		}
		if slices.ContainsFunc(s.path, isHolder) {
			return []Wait{wait}
		}
		if chain := s.findCycle(ctx, wait.holder); chain != nil {
			return append([]Wait{wait}, chain...)
		}
	}
	return nil
}

func (s *waitSearcher) listWaits(ctx context.Context, session sessionKey) (waits []Wait) {
	if ctx.Err() != nil {
		s.recordLimitation("the search ends after %s", searchTimeout)
		return nil
	}
	for _, namespace := range s.report.Namespaces {
		for _, waiter := range s.waiters[namespace.Name] {
			if session.label == "" && waiter.Label == "" && namespace.Name != session.namespace {
				s.recordLimitation("a session without a label cannot be recognized in another namespace")
			}
			if !s.areOneProcess(ctx, session, sessionKey{namespace.Name, waiter.SessionId, waiter.Label}) {
				continue
			}
			wait, err := s.readWait(ctx, namespace.Name, waiter.Name)
			if err != nil {
				s.recordLimitation("reading lock %s failed: %v", quoteText(wait.path), err)
				return waits
			}
			waits = append(waits, wait)
		}
	}
	return waits
}

// readWait takes the name of a lock that s.waiters has a waiter for.
func (s *waitSearcher) readWait(ctx context.Context, namespace, name string) (Wait, error) {
	wait := Wait{path: namespace + "/" + name}
	state, err := s.source.GetLock(ctx, wait.path)
	if state.GetHeld() {
		wait.holder, wait.token = sessionKey{namespace, state.SessionId, state.Label}, state.Token
	} else {
		waiters := s.waiters[namespace]
		first := waiters[slices.IndexFunc(waiters, func(waiter *meridianv1.WaiterState) bool { return waiter.Name == name })]
		wait.holder = sessionKey{namespace, first.SessionId, first.Label}
	}
	return wait, err
}

// areOneProcess compares sessions of two namespaces by their label, unless another session there shares it.
func (s *waitSearcher) areOneProcess(ctx context.Context, a, b sessionKey) bool {
	if a.namespace == b.namespace {
		return a.id == b.id
	}
	return a.label != "" && a.label == b.label && s.hasUniqueLabel(ctx, a) && s.hasUniqueLabel(ctx, b)
}

func (s *waitSearcher) hasUniqueLabel(ctx context.Context, session sessionKey) bool {
	key := sessionKey{namespace: session.namespace, label: session.label}
	if isUnique, isKnown := s.isLabelUnique[key]; isKnown {
		return isUnique
	}
	s.isLabelUnique[key] = false
	for other, err := range s.source.ListSessions(ctx, session.namespace, session.label) {
		if err != nil {
			s.recordLimitation("listing the sessions of namespace %s failed: %v", session.namespace, err)
			return false
		}
		// A session without locks and waiters cannot be part of a cycle.
		if other.Label == session.label && other.SessionId != session.id && other.LockCount+other.WaiterCount > 0 {
			s.recordLimitation("several sessions in namespace %s have the label %s", session.namespace, quoteText(session.label))
			return false
		}
	}
	s.isLabelUnique[key] = true
	return true
}

// areUnchanged reads the locks again. The reads of a search are not atomic, so locks that change
// hands quickly can appear to form a cycle.
func (s *waitSearcher) areUnchanged(ctx context.Context, waits []Wait) bool {
	for _, wait := range waits {
		state, err := s.source.GetLock(ctx, wait.path)
		if err != nil {
			s.recordLimitation("reading lock %s failed: %v", quoteText(wait.path), err)
			return false
		}
		isStillReserved := wait.token == 0 && !state.Held && state.WaiterCount > 0
		if isStillHeld := state.Held && state.Token == wait.token; !isStillHeld && !isStillReserved {
			return false
		}
	}
	return true
}
