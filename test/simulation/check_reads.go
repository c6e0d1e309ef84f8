package simulation

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/client/clientcore"
	"github.com/cinderholt/meridian/test/exclusion"
)

// read holds what was known when a read started, which its result must reflect.
type read struct {
	client      *client
	namespace   string
	history     *namespaceHistory
	startedAt   time.Duration
	minRevision int64
	minTokens   highestTokens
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
	for _, holder := range r.history.listHolders(state.Name) {
		if state.Revision >= holder.Token() && omitsToken(state, holder.Token()) {
			r.fail("shows {%v} during %s", state, holder)
		}
	}
	shown := listShownHolders(state)
	for index, holder := range shown {
		r.checkHolder(holder)
		conflictsWithHolder := func(other *meridianv1.HolderState) bool {
			return other.Token >= holder.Token || getHolderMode(other).ConflictsWith(getHolderMode(holder))
		}
		if slices.ContainsFunc(shown[:index], conflictsWithHolder) || shown[0].Token != state.Token {
			r.fail("shows {%v}, whose holders conflict or are out of order", state)
		}
	}
	if g := r.history.grantsByToken[state.Token]; g != nil {
		for _, proclaimed := range g.values {
			if proclaimed.acknowledgedAt < r.startedAt && bytes.Compare(state.Value, proclaimed.value) < 0 {
				r.fail("shows value %x of %s, expected at least %x", state.Value, g, proclaimed.value)
			}
		}
	}
}

// listShownHolders returns the holders in state, in any mode, as a listing of holders has them.
func listShownHolders(state *meridianv1.LockState) (holders []*meridianv1.HolderState) {
	if state.Held && state.HolderCount == 0 {
		return []*meridianv1.HolderState{{Name: state.Name, Token: state.Token, Label: state.Label}}
	}
	for _, holder := range state.Holders {
		holder = holder.CloneVT()
		holder.Name, holder.Shared, holder.Permits = state.Name, state.Shared, state.Permits
		holders = append(holders, holder)
	}
	return holders
}

// omitsToken reports whether state says that the grant with token does not hold the lock.
func omitsToken(state *meridianv1.LockState, token int64) bool {
	if int(state.HolderCount) > len(state.Holders) && token > state.Holders[len(state.Holders)-1].Token {
		return token > state.NewestToken
	}
	return !slices.ContainsFunc(listShownHolders(state), func(holder *meridianv1.HolderState) bool { return holder.Token == token })
}

func getHolderMode(holder *meridianv1.HolderState) exclusion.Mode {
	return exclusion.Mode{Shared: holder.Shared, Permits: int(holder.Permits), Slot: int(holder.Slot)}
}

func (r *read) checkHolder(holder *meridianv1.HolderState) {
	r.checkHeldToken(holder.Name, getHolderMode(holder), holder.Token)
	g := r.history.grantsByToken[holder.Token]
	if g != nil && (holder.Label != g.holderName || !slices.Contains(g.names, holder.Name) || getHolderMode(holder) != g.getMode()) {
		r.fail("shows {%v}, which contradicts %s", holder, g)
	}
}

func (r *read) checkHeldToken(name string, mode exclusion.Mode, token int64) {
	if minToken := r.minTokens.getConflictingToken(name, mode); token < minToken {
		r.fail("shows token %#x of %s, expected at least %#x", token, name, minToken)
	}
	if g := r.history.grantsByToken[token]; g != nil && g.releaseAcknowledgedAt != 0 && g.releaseAcknowledgedAt < r.startedAt {
		r.fail("shows %s, whose release was acknowledged at %s", g, g.releaseAcknowledgedAt)
	}
	r.history.maxTokens.recordToken(name, mode, token)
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
	request.Shared, request.Permits = g.Mode.IsShared(), g.Mode.GetPermitCount()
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
		started.checkHeldToken(g.Name, g.getMode(), g.Token())
		g.validations = append(g.validations, validation{c.clock, query.ValidUntil})
		if g.isProtected() && g.Token() < max(history.maxTokens.getConflictingToken(g.Name, g.getMode()), history.tokenFloor) {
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
		for _, holder := range query.Page.GetHolders() {
			r.checkHolder(holder)
			listedNames = append(listedNames, formatHolder(holder.Name, holder.Token))
		}
		if next := query.Page.GetNextPageToken(); next != "" {
			r.listPages(kind, next, listedNames)
		} else if kind == meridianv1.ListKind_LIST_KIND_LOCKS {
			r.checkListing(listedNames, func(g *grant) string { return g.Name })
		} else if kind == meridianv1.ListKind_LIST_KIND_HOLDERS {
			r.checkListing(listedNames, func(g *grant) string { return formatHolder(g.Name, g.Token()) })
		}
	})
}

func formatHolder(name string, token int64) string { return fmt.Sprintf("%s@%#x", name, token) }

// checkListing requires the item of each grant that was held throughout to be listed exactly once.
func (r *read) checkListing(listedNames []string, formatItem func(*grant) string) {
	for _, g := range r.history.listProtectedGrants() {
		index := slices.Index(listedNames, formatItem(g))
		if g.Token() <= r.minRevision && (index < 0 || slices.Contains(listedNames[index+1:], formatItem(g))) {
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
