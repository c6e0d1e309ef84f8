package reference_test

import (
	"fmt"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
	"github.com/cinderholt/meridian/internal/regional/lockstate"
	"github.com/cinderholt/meridian/internal/regional/lockstate/statepb"
)

const (
	namespace = "orders"
	tableID   = 1
)

// table drives the real lock table through log entries and reads, as its group's leader does.
type table struct {
	lockstate.Output
	t             require.TestingT
	state         *lockstate.State
	context       *lockstate.Context
	logTime       time.Duration
	lastRequestID uint64
	response      *meridianv1.Response
	notifications []notification
}

func newTable(t require.TestingT, hasPredecessor bool) *table {
	r := &table{t: t, state: lockstate.New()}
	r.context = &lockstate.Context{Now: clock.Instant(time.Hour), Output: r, GetGatewayID: func(string) lockstate.GatewayID { return 1 }}
	r.context.LeaseMilliseconds[meridianv1.Policy_POLICY_ANY_PEER] = 10_000
	r.state.StartLeading(r.context.Now)
	entry := &meridianv1.Namespace{Name: namespace, Policy: meridianv1.Policy_POLICY_ANY_PEER, Group: "local", Epoch: 1, TableId: tableID}
	if hasPredecessor {
		entry.Epoch++
	}
	directory := &meridianv1.Directory{Index: 1, DurationMs: 15_000, Groups: []*meridianv1.Group{{Name: "local"}}, Namespaces: []*meridianv1.Namespace{entry}}
	r.apply(&statepb.Command{Kind: &statepb.Command_ApplyView{ApplyView: lockstate.BuildView(directory, "local")}})
	return r
}

// SendResponse ignores probes, which are no notifications and depend on the leader's clock.
func (r *table) SendResponse(route lockstate.Route, response *meridianv1.Response) {
	if response.Event == meridianv1.Event_EVENT_UNSPECIFIED {
		r.response = response.CloneVT()
	} else if response.NotificationCount != 0 || response.AcquireId == 0 {
		r.notifications = append(r.notifications, notification{response.Event, response.SessionId, response.AcquireId, uint64(route.Connection)})
	}
}

func (*table) CompleteBatch(lockstate.GatewayID, uint64) {}

func (r *table) apply(commands ...*statepb.Command) {
	entry := &statepb.Entry{Version: lockstate.LatestVersion, TimeMs: uint64(r.logTime.Milliseconds()), Commands: commands}
	require.NoError(r.t, r.state.Apply(r.context, protocol.Marshal(entry)))
}

func (r *table) send(connection uint64, request *meridianv1.Request) *meridianv1.Response {
	r.lastRequestID++
	request.Id, request.Namespace, r.response = r.lastRequestID, namespace, nil
	if protocol.IsSessionCommand(request.Operation) {
		request.Attach = &meridianv1.Attach{TtlMs: 10_000, Label: formatLabel(request.SessionId)}
	}
	segment := protocol.Segment{Connection: protocol.ConnectionID(connection), Items: protocol.AppendItem(nil, request)}
	if batch := (&peerpb.Batch{Gateway: "gateway", Segments: protocol.AppendSegment(nil, segment)}); protocol.IsLogged(request.Operation) {
		r.apply(&statepb.Command{Kind: &statepb.Command_Batch{Batch: batch}})
	} else {
		r.state.AnswerReads(r.context, batch)
	}
	return r.response
}

// reloadSnapshot replaces the replica by one that has only its snapshot.
func (r *table) reloadSnapshot() {
	var decoder lockstate.SnapshotDecoder
	require.NoError(r.t, r.state.CaptureSnapshot()(&decoder))
	state, err := decoder.FinishState(r.context.Now)
	require.NoError(r.t, err)
	r.state = state
	r.state.StartLeading(r.context.Now)
}

func formatLabel(sessionID uint64) string { return fmt.Sprint("session-", sessionID) }
