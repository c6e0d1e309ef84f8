package reference_test

import (
	"cmp"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/regional/lockstate/statepb"
)

const (
	stepsPerSeed = 400
	sessionCount = 5
)

var (
	seedCount = flag.Uint64("seeds", 300, "the number of random command sequences")
	lockNames = []string{"a", "b", "c", "d"}
)

// run gives the same random commands to the model and to the table.
type run struct {
	*testing.T
	seed   uint64
	random *rand.Rand
	model  *model
	table  *table
	trace  []string
	// exclusiveProbability is that of an exclusive acquisition.
	exclusiveProbability float64

	sessions     []*session
	acquisitions []*acquisition
	// The other fields are what the table has told its clients and its leader.
	incarnations, lastConnections map[*session]uint64
	lastRequestIDs                map[*acquisition]uint64
	tokens                        map[*grant]int64
	slots                         map[*grant]uint32
	lastTokens                    map[string]int64
}

// steps has each command as often as its weight.
var steps = slices.Concat(
	slices.Repeat([]func(*run){(*run).startAcquisition, (*run).repeatAcquisition, (*run).releaseGrant}, 6),
	slices.Repeat([]func(*run){(*run).cancelAcquisition, (*run).timeOutAcquisition, (*run).advanceTime}, 3),
	[]func(*run){(*run).markStale, (*run).markStale, (*run).disconnectSession, (*run).endSession, (*run).injectRareCommand},
)

func TestTableMatchesModel(t *testing.T) {
	ruleCounts := map[string]int{}
	for seed := range *seedCount {
		hasPredecessor := seed%4 == 0
		r := &run{
			T: t, seed: seed, random: rand.New(rand.NewPCG(seed, 0)), table: newTable(t, hasPredecessor),
			model:        &model{hasPredecessor: hasPredecessor, ruleCounts: ruleCounts},
			incarnations: map[*session]uint64{}, lastConnections: map[*session]uint64{}, lastRequestIDs: map[*acquisition]uint64{},
			tokens: map[*grant]int64{}, slots: map[*grant]uint32{}, lastTokens: map[string]int64{},
		}
		r.model.connection, r.exclusiveProbability = 1, []float64{1, 0.4, 0.1}[seed%3]
		for range sessionCount {
			r.openSession()
		}
		r.startAcquisition()
		r.compareStates()
		for range stepsPerSeed {
			r.model.connection = r.drawConnection()
			drawItem(r, steps)(r)
			r.compareStates()
		}
	}
	for _, rule := range []string{
		"direct grant", "offer", "claim", "withdrawn offer", "suspension after a disconnect", "resumption", "try during an offer",
		"named successor", "missed turn", "retention", "end of a retention", "wait for a predecessor's hold",
		"further reader", "further permit", "other number of permits",
	} {
		require.Positive(t, ruleCounts[rule], rule)
	}
}

func drawItem[T any](r *run, items []T) T { return items[r.random.IntN(len(items))] }

func (r *run) drawBool(probability float64) bool { return r.random.Float64() < probability }

func (r *run) drawSession() *session { return drawItem(r, r.sessions[len(r.sessions)-sessionCount:]) }

// drawAcquisition favors waiters and holders. Any other stands for a delayed copy.
func (r *run) drawAcquisition() *acquisition {
	candidates := slices.Clone(r.model.waiters)
	for _, g := range r.model.grants {
		candidates = append(candidates, g.acquisition)
	}
	if len(candidates) == 0 || r.drawBool(0.15) {
		return drawItem(r, r.acquisitions)
	}
	return drawItem(r, candidates)
}

// drawGrant returns nil if the lock that it draws has no grant.
func (r *run) drawGrant() *grant {
	if grants := r.model.listGrants(drawItem(r, lockNames)); len(grants) > 0 {
		return drawItem(r, grants)
	}
	return nil
}

func (r *run) recordStep(format string, values ...any) {
	r.trace = append(r.trace, fmt.Sprintf(format, values...))
}

// String makes a failure print the commands that led to it.
func (r *run) String() string {
	return fmt.Sprintf("seed %d:\n%s", r.seed, strings.Join(r.trace, "\n"))
}

// sendCommand sends request on the connection of the step, and compares its status.
func (r *run) sendCommand(s *session, request *meridianv1.Request, expected meridianv1.Status) *meridianv1.Response {
	connection := r.model.connection
	request.SessionId = s.id
	r.recordStep("connection %d: %v", connection, request)
	response := r.table.send(connection, request)
	require.Equal(r, expected.String(), response.Status.String(), "%s\n%s", r, response.Message)
	if expected != meridianv1.Status_STATUS_SESSION_EXPIRED {
		r.lastConnections[s] = connection
	}
	return response
}

func (r *run) drawConnection() uint64 { return 1 + r.random.Uint64N(3) }

func (r *run) openSession() {
	s, request := &session{id: uint64(len(r.sessions) + 1)}, &meridianv1.Request{Operation: meridianv1.Operation_OPERATION_OPEN_SESSION}
	r.sessions = append(r.sessions, s)
	r.incarnations[s] = r.sendCommand(s, request, meridianv1.Status_STATUS_OK).Incarnation
}

func (r *run) startAcquisition() {
	a := &acquisition{session: r.drawSession(), id: uint64(len(r.acquisitions) + 1), isSingleUse: r.drawBool(0.4)}
	for _, index := range r.random.Perm(len(lockNames))[:drawItem(r, []int{1, 1, 1, 1, 2, 3})] {
		a.names = append(a.names, lockNames[index])
	}
	switch {
	case r.drawBool(r.exclusiveProbability):
	case len(a.names) == 1 && r.drawBool(map[bool]float64{true: 0.8, false: 0.1}[a.names[0] == lockNames[0]]):
		a.permitCount = drawItem(r, []int{1, 2, 3, 3, 3, 3})
	default:
		a.isShared = true
	}
	if r.drawBool(0.2) {
		a.minHold = time.Duration(1+r.random.IntN(5)) * time.Second
	}
	r.acquisitions = append(r.acquisitions, a)
	r.sendAcquire(a, r.drawBool(0.8), false)
}

func (r *run) repeatAcquisition() {
	r.sendAcquire(r.drawAcquisition(), r.drawBool(0.9), r.drawBool(0.5))
}

func (r *run) sendAcquire(a *acquisition, wait, existingOnly bool) {
	request := &meridianv1.Request{
		Operation: meridianv1.Operation_OPERATION_ACQUIRE, AcquireId: a.id, Name: a.names[0], AdditionalNames: a.names[1:],
		Wait: wait, ExistingOnly: existingOnly, SingleUse: a.isSingleUse, MinHoldMs: clock.ToMilliseconds(a.minHold),
		Shared: a.isShared, Permits: uint32(a.permitCount),
	}
	response := r.sendCommand(a.session, request, r.model.acquire(a, wait, existingOnly))
	if r.lastRequestIDs[a] = request.Id; response.Status == meridianv1.Status_STATUS_OK {
		r.learnGrants()
		g := r.model.listHeldGrants(a)[0]
		require.Equal(r, fmt.Sprint(r.tokens[g], r.slots[g]), fmt.Sprint(response.Token, response.Slot), "%s", r)
	}
}

func (r *run) releaseGrant() {
	g := r.drawGrant()
	if g == nil || !g.isHeld {
		return
	}
	name := g.name
	request := &meridianv1.Request{Operation: meridianv1.Operation_OPERATION_RELEASE, Name: name, Token: r.tokens[g]}
	var successor *session
	if r.drawBool(0.2) {
		successor = r.drawSession()
		request.Successor = formatLabel(successor.id)
	} else if r.drawBool(0.9) {
		request.AdditionalNames = slices.DeleteFunc(slices.Clone(g.acquisition.names), func(other string) bool { return other == name })
	}
	expected := r.model.release(g.acquisition, append([]string{name}, request.AdditionalNames...), successor)
	r.sendCommand(g.acquisition.session, request, expected)
}

func (r *run) cancelAcquisition() {
	if a := r.drawAcquisition(); a.isSingleUse || len(a.names) == 1 || !r.model.hasTurn(a) {
		request := &meridianv1.Request{
			Operation: meridianv1.Operation_OPERATION_CANCEL, AcquireId: a.id, Name: a.names[0], AdditionalNames: a.names[1:], SingleUse: a.isSingleUse,
		}
		r.sendCommand(a.session, request, r.model.cancel(a))
	}
}

func (r *run) applyCommand(command *statepb.Command) {
	r.recordStep("%v", command)
	r.table.apply(command)
}

// timeOutAcquisition sometimes names an earlier ACQUIRE, as when the answer overtakes the leader's command.
func (r *run) timeOutAcquisition() {
	a := r.drawAcquisition()
	named := &statepb.Acquisition{SessionId: a.session.id, AcquireId: a.id, Name: drawItem(r, a.names), LastRequestId: r.lastRequestIDs[a]}
	if r.drawBool(0.2) {
		named.LastRequestId--
	} else {
		r.model.timeOut(func(other *acquisition) bool { return other == a })
	}
	list := &statepb.AcquisitionList{Namespace: namespace, TableId: tableID, Acquisitions: []*statepb.Acquisition{named}}
	r.applyCommand(&statepb.Command{Kind: &statepb.Command_Suspend{Suspend: list}})
}

func (r *run) buildSessionList(s *session) *statepb.SessionList {
	return &statepb.SessionList{Namespace: namespace, TableId: tableID, SessionIds: []uint64{s.id}, Incarnations: []uint64{r.incarnations[s]}}
}

func (r *run) markStale() {
	s := r.drawSession()
	s.isStale = true
	r.applyCommand(&statepb.Command{Kind: &statepb.Command_SetStale{SetStale: r.buildSessionList(s)}})
}

func (r *run) disconnectSession() {
	s := r.drawSession()
	if r.drawBool(0.3) {
		s.isDisconnected = true
		r.model.timeOut(func(a *acquisition) bool { return a.session == s })
		r.applyCommand(&statepb.Command{Kind: &statepb.Command_Disconnect{Disconnect: r.buildSessionList(s)}})
		return
	}
	connection := r.model.connection
	s.isDisconnected = s.isDisconnected || connection == r.lastConnections[s]
	r.model.settle(nil)
	r.recordStep("connection %d of session %d closes", connection, s.id)
	r.table.send(connection, &meridianv1.Request{Operation: meridianv1.Operation_OPERATION_DISCONNECT, SessionId: s.id})
}

func (r *run) endSession() {
	s := r.sessions[len(r.sessions)-sessionCount]
	if r.model.endSession(s); r.drawBool(0.5) {
		r.sendCommand(s, &meridianv1.Request{Operation: meridianv1.Operation_OPERATION_CLOSE_SESSION}, meridianv1.Status_STATUS_OK)
	} else {
		r.applyCommand(&statepb.Command{Kind: &statepb.Command_Expire{Expire: r.buildSessionList(s)}})
	}
	r.applyCommand(&statepb.Command{Kind: &statepb.Command_Reclaim{Reclaim: math.MaxInt32}})
	r.openSession()
}

// advanceTime also proposes the end of one retention, which may be too early.
func (r *run) advanceTime() {
	r.model.age += time.Duration(r.random.IntN(4)) * time.Second / 2
	r.table.logTime = r.model.age
	r.recordStep("the age is %s", r.model.age)
	r.table.apply()
	if g := r.drawGrant(); g != nil {
		list := &statepb.GrantList{Namespace: namespace, TableId: tableID, Grants: []*statepb.Grant{{Name: g.name, Token: r.tokens[g]}}}
		r.model.endRetention(g)
		r.applyCommand(&statepb.Command{Kind: &statepb.Command_EndRetention{EndRetention: list}})
	}
}

func (r *run) injectRareCommand() {
	if g := r.drawGrant(); g != nil && r.drawBool(0.4) {
		isHeld := g.isHeld
		r.model.forceRelease(g)
		r.recordStep("forced release of %s under %d", g.name, r.tokens[g])
		response := r.table.send(1, &meridianv1.Request{Operation: meridianv1.Operation_OPERATION_FORCE_RELEASE, Name: g.name, Token: r.tokens[g]})
		require.Equal(r, meridianv1.Status_STATUS_OK, response.Status, "%s", r)
		require.Equal(r, fmt.Sprint(isHeld, r.tokens[g]), fmt.Sprint(response.State.Held, cmp.Or(response.State.Token, response.State.RetainedToken)), "%s", r)
	} else {
		r.recordStep("snapshot")
		r.table.reloadSnapshot()
	}
}

func (r *run) readLock(name string) *meridianv1.LockState {
	return r.table.send(1, &meridianv1.Request{Operation: meridianv1.Operation_OPERATION_GET, Name: name}).State
}

// learnGrants compares the listed holders with the model's, and takes the token and the slot of each new one.
func (r *run) learnGrants() {
	query := &meridianv1.ListQuery{Kind: meridianv1.ListKind_LIST_KIND_HOLDERS}
	listed := r.table.send(1, &meridianv1.Request{Operation: meridianv1.Operation_OPERATION_LIST, List: query}).Page.GetHolders()
	slices.SortFunc(listed, func(a, b *meridianv1.HolderState) int { return cmp.Compare(a.Token, b.Token) })
	for _, g := range r.model.grants {
		if !g.isHeld {
			continue
		}
		index := slices.IndexFunc(listed, func(holder *meridianv1.HolderState) bool { return holder.Name == g.name })
		require.GreaterOrEqual(r, index, 0, "lock %s lacks a holder; %s", g.name, r)
		holder, a := listed[index], g.acquisition
		if listed = slices.Delete(listed, index, index+1); r.tokens[g] == 0 {
			require.Greater(r, holder.Token, r.lastTokens[g.name], "the token of %s; %s", g.name, r)
			require.Less(r, int(holder.Slot), max(a.permitCount, 1), "%s", r)
			isSlotUsed := func(other *grant) bool { return r.tokens[other] != 0 && r.slots[other] == holder.Slot }
			require.False(r, !a.isShared && slices.ContainsFunc(r.model.listGrants(g.name), isSlotUsed), "%s", r)
			r.tokens[g], r.slots[g], r.lastTokens[g.name] = holder.Token, holder.Slot, holder.Token
		}
		expected := r.describeHolder(g)
		expected.Name, expected.Shared, expected.Permits = g.name, a.isShared, uint32(a.permitCount)
		require.True(r, expected.EqualVT(holder), "a holder is {%v}, expected {%v}; %s", holder, expected, r)
	}
	require.Empty(r, listed, "%s", r)
}

func (r *run) describeHolder(g *grant) *meridianv1.HolderState {
	id, heldTime := g.acquisition.session.id, r.model.age-g.startAge
	return &meridianv1.HolderState{Token: r.tokens[g], SessionId: id, Label: formatLabel(id), HeldMs: uint64(heldTime.Milliseconds()), Slot: r.slots[g]}
}

func (r *run) describeLock(name string) *meridianv1.LockState {
	state := &meridianv1.LockState{Name: name, WaiterCount: uint32(r.model.countWaiters(name))}
	for _, g := range r.model.listGrants(name) {
		if !g.isHeld {
			state.RetainedToken = cmp.Or(state.RetainedToken, r.tokens[g])
			continue
		}
		holder, a := r.describeHolder(g), g.acquisition
		if !state.Held {
			state.Held, state.Token, state.SessionId, state.Label, state.HeldMs = true, holder.Token, holder.SessionId, holder.Label, holder.HeldMs
		}
		if !a.isExclusive() {
			state.Shared, state.Permits, state.HolderCount, state.NewestToken = a.isShared, uint32(a.permitCount), state.HolderCount+1, holder.Token
			state.Holders = append(state.Holders, holder)[:min(len(state.Holders)+1, 16)]
		}
	}
	return state
}

// compareStates compares everything that a client can observe. The model leaves the values of tokens open.
func (r *run) compareStates() {
	for _, notifications := range [][]notification{r.model.notifications, r.table.notifications} {
		for i, n := range notifications {
			if n.acquireID == 0 || !r.acquisitions[n.acquireID-1].isSingleUse {
				notifications[i].connection = 0 // Only the offer of a single-use acquisition must reach one particular connection.
			}
		}
	}
	require.ElementsMatch(r, r.model.notifications, r.table.notifications, "%s", r)
	r.model.notifications, r.table.notifications = nil, nil
	var expectedWaiters, actualWaiters []string
	r.learnGrants()
	for _, name := range lockNames {
		state, expected := r.readLock(name), r.describeLock(name)
		state.Revision, state.RetainedMs = 0, 0
		require.True(r, expected.EqualVT(state), "lock %s is {%v}, expected {%v}; %s", name, state, expected, r)
	}
	require.NoError(r, r.table.state.CheckInvariants(), "%s", r)
	for _, a := range r.model.waiters {
		for _, name := range a.names {
			expectedWaiters = append(expectedWaiters, fmt.Sprint(name, a.session.id, a.isSuspended, a.isShared, a.permitCount))
		}
	}
	query := &meridianv1.ListQuery{Kind: meridianv1.ListKind_LIST_KIND_WAITERS}
	for _, waiter := range r.table.send(1, &meridianv1.Request{Operation: meridianv1.Operation_OPERATION_LIST, List: query}).Page.GetWaiters() {
		actualWaiters = append(actualWaiters, fmt.Sprint(waiter.Name, waiter.SessionId, waiter.Suspended, waiter.Shared, waiter.Permits))
	}
	slices.Sort(expectedWaiters)
	slices.Sort(actualWaiters)
	require.Equal(r, expectedWaiters, actualWaiters, "%s", r)
}
