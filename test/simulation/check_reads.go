package simulation

import (
	"bytes"
	"errors"
	"maps"
	"slices"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/client/clientcore"
)

// read holds what was known when a read started, which its result must reflect.
type read struct {
	client      *client
	namespace   string
	history     *namespaceHistory
	startedAt   time.Duration
	minRevision int64
	minTokens   map[string]int64
}

func (c *client) startRead(namespace string) *read {
	history := c.simulation.getHistory(namespace)
	return &read{c, namespace, history, c.simulation.now, history.maxRevision, maps.Clone(history.maxTokens)}
}

func (r *read) fail(format string, values ...any) {
	r.client.simulation.failCheck(checkReads, "a read of %s that %s started at %s "+format,
		append([]any{r.namespace, r.client.name, r.startedAt}, values...)...)
}

func (r *read) checkState(state *meridianv1.LockState) {
	r.client.simulation.countEvent("reads")
	if state.Revision < r.minRevision {
		r.fail("has revision %#x, expected at least %#x", state.Revision, r.minRevision)
	}
	r.history.maxRevision = max(r.history.maxRevision, state.Revision)
	if holder := r.history.findHolder(state.Name); holder != nil && state.Revision >= holder.Token() && state.Token != holder.Token() {
		r.fail("shows token %#x at revision %#x during %s", state.Token, state.Revision, holder)
	}
	if !state.Held {
		return
	}
	r.checkHeldToken(state.Name, state.Token)
	if g := r.history.grantsByToken[state.Token]; g != nil {
		if state.Label != g.holderName || !slices.Contains(g.names, state.Name) {
			r.fail("shows %v, which contradicts %s", state, g)
		}
		for _, proclaimed := range g.values {
			if proclaimed.acknowledgedAt < r.startedAt && bytes.Compare(state.Value, proclaimed.value) < 0 {
				r.fail("shows value %x of %s, expected at least %x", state.Value, g, proclaimed.value)
			}
		}
	}
}

func (r *read) checkHeldToken(name string, token int64) {
	if token < r.minTokens[name] {
		r.fail("shows token %#x of %s, expected at least %#x", token, name, r.minTokens[name])
	}
	if g := r.history.grantsByToken[token]; g != nil && g.releaseAcknowledgedAt != 0 && g.releaseAcknowledgedAt < r.startedAt {
		r.fail("shows %s, whose release was acknowledged at %s", g, g.releaseAcknowledgedAt)
	}
	r.history.maxTokens[name] = max(r.history.maxTokens[name], token)
}

func (c *client) sendQuery(request *meridianv1.Request, done func(*clientcore.Query, error)) *clientcore.Query {
	query := &clientcore.Query{Request: request}
	c.core.StartQuery(query, c.trackCall(func(err error) { done(query, err) }))
	return query
}

func (c *client) readLock(namespace, name string) {
	started := c.startRead(namespace)
	request := &meridianv1.Request{Operation: meridianv1.Operation_OPERATION_GET, Namespace: namespace, Name: name}
	c.sendQuery(request, func(query *clientcore.Query, err error) {
		if err == nil {
			started.checkState(query.State)
		}
	})
}

func (c *client) validateToken(g *grant) {
	started := c.startRead(g.Namespace)
	request := &meridianv1.Request{Operation: meridianv1.Operation_OPERATION_VALIDATE_TOKEN, Namespace: g.Namespace, Name: g.Name, Token: g.Token()}
	c.sendQuery(request, func(query *clientcore.Query, err error) {
		if errors.Is(err, clientcore.ErrNotHeld) && g.isProtected() {
			started.fail("rejects the token during %s", g)
		}
		if err != nil {
			return
		}
		s, history := c.simulation, started.history
		s.countEvent("validated tokens")
		s.tracef("%s validates %s for %s", c.name, g, query.ValidUntil.Sub(c.clock.read()))
		started.checkHeldToken(g.Name, g.Token())
		g.validations = append(g.validations, validation{c.clock, query.ValidUntil})
		if g.isProtected() && g.Token() < max(history.maxTokens[g.Name], history.tokenFloor) {
			s.failCheck(checkOneHolder, "%s was told that %s is still valid, but it was superseded", c.name, g)
		}
		if !slices.Contains(history.activeGrants, g) {
			history.activeGrants = append(history.activeGrants, g)
		}
	})
}

// listPages reads the pages from pageToken on. listedNames has the locks of the earlier pages.
func (r *read) listPages(kind meridianv1.ListKind, pageToken string, listedNames []string) {
	request := &meridianv1.Request{
		Operation: meridianv1.Operation_OPERATION_LIST, Namespace: r.namespace,
		List: &meridianv1.ListQuery{Kind: kind, PageSize: 2, PageToken: pageToken},
	}
	r.client.sendQuery(request, func(query *clientcore.Query, err error) {
		if err != nil {
			return
		}
		for _, state := range query.Page.GetLocks() {
			r.checkState(state)
			listedNames = append(listedNames, state.Name)
		}
		if next := query.Page.GetNextPageToken(); next != "" {
			r.listPages(kind, next, listedNames)
		} else if kind == meridianv1.ListKind_LIST_KIND_LOCKS {
			r.checkListing(listedNames)
		}
	})
}

// checkListing requires each lock that was held throughout to be listed exactly once.
func (r *read) checkListing(listedNames []string) {
	for _, g := range r.history.listProtectedGrants() {
		index := slices.Index(listedNames, g.Name)
		if g.Token() <= r.minRevision && (index < 0 || slices.Contains(listedNames[index+1:], g.Name)) {
			r.fail("lists %v during %s", listedNames, g)
		}
	}
}

type watch struct {
	clientcore.Watch
	lastState *meridianv1.LockState
}

func (c *client) startWatch(namespace, name string) {
	started, w := c.startRead(namespace), &watch{Watch: clientcore.Watch{Namespace: namespace, Name: name}}
	w.OnChange = clientcore.HandlerFunc(func(error) {
		if state := w.TakeState(); state != nil {
			if started.checkState(state); state.Stale {
				c.simulation.countEvent("stale watches")
			}
			w.lastState, started.minRevision = state, state.Revision
		}
	})
	c.watches = append(c.watches, w)
	started.checkWatchLag(name, func() (*meridianv1.LockState, bool) { return w.lastState, !slices.Contains(c.watches, w) })
	c.core.StartWatch(&w.Watch, clientcore.HandlerFunc(func(error) {
		c.watches = slices.DeleteFunc(c.watches, func(other *watch) bool { return other == w })
	}))
}
