package reference_test

import (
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

	sessions     []*session
	acquisitions []*acquisition
	// The other fields are what the table has told its clients and its leader.
	incarnations, lastConnections map[*session]uint64
	lastRequestIDs                map[*acquisition]uint64
	tokens                        map[*grant]int64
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
			model:        &model{hasPredecessor: hasPredecessor, grants: map[string]*grant{}, ruleCounts: ruleCounts},
			incarnations: map[*session]uint64{}, lastConnections: map[*session]uint64{}, lastRequestIDs: map[*acquisition]uint64{},
			tokens: map[*grant]int64{}, lastTokens: map[string]int64{},
		}
		r.model.connection = 1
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
	for _, name := range lockNames {
		if g := r.model.grants[name]; g != nil {
			candidates = append(candidates, g.acquisition)
		}
	}
	if len(candidates) == 0 || r.drawBool(0.15) {
		return drawItem(r, r.acquisitions)
	}
	return drawItem(r, candidates)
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
	}
	response := r.sendCommand(a.session, request, r.model.acquire(a, wait, existingOnly))
	if r.lastRequestIDs[a] = request.Id; response.Status == meridianv1.Status_STATUS_OK {
		require.Equal(r, r.readLock(a.names[0]).Token, response.Token, "%s", r)
	}
}

func (r *run) releaseGrant() {
	name := drawItem(r, lockNames)
	g := r.model.grants[name]
	if g == nil || !g.isHeld {
		return
	}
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
	if name := drawItem(r, lockNames); r.model.grants[name] != nil {
		list := &statepb.GrantList{Namespace: namespace, TableId: tableID, Grants: []*statepb.Grant{{Name: name, Token: r.tokens[r.model.grants[name]]}}}
		r.model.endRetention(name)
		r.applyCommand(&statepb.Command{Kind: &statepb.Command_EndRetention{EndRetention: list}})
	}
}

func (r *run) injectRareCommand() {
	name := drawItem(r, lockNames)
	if g := r.model.grants[name]; g != nil && r.drawBool(0.4) {
		r.model.forceRelease(name)
		r.recordStep("forced release of %s", name)
		response := r.table.send(1, &meridianv1.Request{Operation: meridianv1.Operation_OPERATION_FORCE_RELEASE, Name: name, Token: r.tokens[g]})
		require.Equal(r, meridianv1.Status_STATUS_OK, response.Status, "%s", r)
	} else {
		r.recordStep("snapshot")
		r.table.reloadSnapshot()
	}
}

func (r *run) readLock(name string) *meridianv1.LockState {
	return r.table.send(1, &meridianv1.Request{Operation: meridianv1.Operation_OPERATION_GET, Name: name}).State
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
	for _, name := range lockNames {
		state, g := r.readLock(name), r.model.grants[name]
		expected := &meridianv1.LockState{WaiterCount: uint32(r.model.countWaiters(name))}
		if g != nil && r.tokens[g] == 0 {
			require.Greater(r, state.Token, r.lastTokens[name], "the token of %s; %s", name, r)
			r.tokens[g], r.lastTokens[name] = state.Token, state.Token
		}
		if g != nil && g.isHeld {
			expected.Held, expected.Token, expected.SessionId = true, r.tokens[g], g.acquisition.session.id
		} else {
			expected.RetainedToken = r.tokens[g]
		}
		state.Name, state.Label, state.Revision, state.RetainedMs = "", "", 0, 0
		require.True(r, expected.EqualVT(state), "lock %s is {%v}, expected {%v}; %s", name, state, expected, r)
	}
	for _, a := range r.model.waiters {
		for _, name := range a.names {
			expectedWaiters = append(expectedWaiters, fmt.Sprint(name, a.session.id, a.isSuspended))
		}
	}
	query := &meridianv1.ListQuery{Kind: meridianv1.ListKind_LIST_KIND_WAITERS}
	for _, waiter := range r.table.send(1, &meridianv1.Request{Operation: meridianv1.Operation_OPERATION_LIST, List: query}).Page.GetWaiters() {
		actualWaiters = append(actualWaiters, fmt.Sprint(waiter.Name, waiter.SessionId, waiter.Suspended))
	}
	slices.Sort(expectedWaiters)
	slices.Sort(actualWaiters)
	require.Equal(r, expectedWaiters, actualWaiters, "%s", r)
}
