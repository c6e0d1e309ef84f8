package lockstate

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
	"github.com/cinderholt/meridian/internal/regional/lockstate/statepb"
	"github.com/cinderholt/meridian/internal/regional/lockstore"
)

const (
	testNamespace = "orders"
	testTTL       = 10 * time.Second

	statusOK      = meridianv1.Status_STATUS_OK
	statusQueued  = meridianv1.Status_STATUS_QUEUED
	statusLocked  = meridianv1.Status_STATUS_LOCKED
	statusRetry   = meridianv1.Status_STATUS_RETRY
	statusExpired = meridianv1.Status_STATUS_SESSION_EXPIRED
)

// fixture is a leader that owns testNamespace and records its output.
type fixture struct {
	t             testing.TB
	state         *State
	context       *Context
	identity      protocol.IdentityID
	gateway       string
	connection    protocol.ConnectionID
	lastRequestID uint64
	entries       [][]byte
	response      *meridianv1.Response
	events        []*meridianv1.Response
	resyncCount   int
	changes       []*meridianv1.LockState
	isRemote      bool
	commitDelay   time.Duration
	importReply   *peerpb.ImportReply
	// gatewayRegion is that of a remote gateway.
	gatewayRegion protocol.RegionID
	onApply       func(entry []byte)
	onRequest     func(*meridianv1.Request)
	// hasLockModes makes most of the random acquisitions shared ones or permits.
	hasLockModes    bool
	skipsInvariants bool
}

func newFixture(t testing.TB) *fixture {
	f := &fixture{t: t, state: New(), gateway: "gateway", connection: 1}
	f.context = &Context{
		Now: clock.Instant(time.Hour), Drift: 0.1, Output: f, NoLeaseStatus: meridianv1.Status_STATUS_UNAVAILABLE,
		GetGatewayID:  func(string) GatewayID { return 1 },
		GetRegionName: func(id protocol.RegionID) string { return fmt.Sprint("region-", id) },
	}
	f.setLease(12_000)
	f.state.StartLeading(f.context.Now)
	f.applyView(1, &meridianv1.Namespace{Group: "local", Epoch: 1, TableId: 1})
	if strings.HasPrefix(t.Name(), "TestFormat5/") {
		f.setVersion(5)
	}
	return f
}

// newLegacyFixture returns a fixture at the last format version of package legacytable.
func newLegacyFixture(t testing.TB) *fixture {
	f := newFixture(t)
	f.setVersion(CurrentRulesVersion - 1)
	return f
}

// setVersion requires an empty table, unless the version is already below CurrentRulesVersion.
func (f *fixture) setVersion(version uint32) {
	if version < CurrentRulesVersion && f.state.version >= CurrentRulesVersion {
		require.Zero(f.t, f.getTable().Sessions.GetCount())
		view := f.state.view
		f.state, f.entries = New(), nil
		f.state.version = version
		f.apply(&statepb.Command{Kind: &statepb.Command_ApplyView{ApplyView: view}})
	}
	f.state.version = version
}

// runWithBothRules runs test at the latest format version, and at the last of package legacytable.
func runWithBothRules(t *testing.T, name string, test func(t *testing.T, version uint32)) {
	for _, version := range []uint32{LatestVersion, CurrentRulesVersion - 1} {
		t.Run(fmt.Sprint(name, "/version=", version), func(t *testing.T) { test(t, version) })
	}
}

func (f *fixture) upgrade() {
	entry := EncodeUpgradeEntry(f.state.version)
	f.entries = append(f.entries, entry)
	require.NoError(f.t, f.state.Apply(f.context, entry))
	if f.onApply != nil {
		f.onApply(entry)
	}
	f.apply() // It checks the invariants.
}

func (f *fixture) SendResponse(_ Route, response *meridianv1.Response) {
	switch response.Event {
	case meridianv1.Event_EVENT_RESYNC:
		f.resyncCount++
	case meridianv1.Event_EVENT_GRANTED:
		f.events = append(f.events, response.CloneVT())
	default:
		f.response = response.CloneVT()
	}
}

func (f *fixture) SendChange(_ GatewayID, change *peerpb.LockChange) {
	f.changes = append(append(f.changes, change.EarlierStates...), change.State)
}
func (f *fixture) CompleteBatch(GatewayID, uint64)                        {}
func (f *fixture) DelayBatch(GatewayID, uint64)                           {}
func (f *fixture) SendCopyReply(string, string, *peerpb.CopyReply)        {}
func (f *fixture) SendImportReply(_, _ string, reply *peerpb.ImportReply) { f.importReply = reply }

func (f *fixture) getTable() *Table { return f.state.tablesByName[testNamespace] }

func (f *fixture) setLease(milliseconds uint32) {
	f.context.LeaseMilliseconds[meridianv1.Policy_POLICY_ANY_PEER] = milliseconds
}

func (f *fixture) apply(commands ...*statepb.Command) {
	entry := f.state.EncodeLeaderEntry(f.context, nil, f.state.version, commands)
	f.entries, f.context.SharedAt = append(f.entries, entry), f.context.Now.Add(-f.commitDelay)
	f.context.Index++
	require.NoError(f.t, f.state.Apply(f.context, entry))
	if f.onApply != nil {
		f.onApply(entry)
	}
	for _, table := range f.state.tables {
		if !f.skipsInvariants && table.current != nil && table.Sessions.GetCapacity() <= lockstore.RecordsPerPage && table.Locks.GetCapacity() <= lockstore.RecordsPerPage {
			require.NoError(f.t, table.current.records.CheckInvariants())
		}
	}
}

func (f *fixture) applyView(index uint64, namespace *meridianv1.Namespace) {
	namespace.Name, namespace.Policy = testNamespace, meridianv1.Policy_POLICY_ANY_PEER
	f.apply(&statepb.Command{Kind: &statepb.Command_ApplyView{ApplyView: BuildView(&meridianv1.Directory{
		Index: index, DurationMs: 15_000, Groups: []*meridianv1.Group{{Name: "local"}}, Namespaces: []*meridianv1.Namespace{namespace},
	}, "local")}})
}

func (f *fixture) reclaim(budget uint32) {
	f.apply(&statepb.Command{Kind: &statepb.Command_Reclaim{Reclaim: budget}})
}

// advanceClock returns the commands that the leader would propose afterwards. It applies
// those that neither expire nor disconnect a session, nor suspend a waiter.
func (f *fixture) advanceClock(duration time.Duration) []*statepb.Command {
	f.context.Now = f.context.Now.Add(duration)
	return slices.DeleteFunc(f.state.ListTimeoutCommands(f.context), func(command *statepb.Command) bool {
		if command.GetExpire() != nil || command.GetDisconnect() != nil || command.GetSuspend() != nil {
			return false
		}
		f.apply(command)
		return true
	})
}

func (f *fixture) buildBatch(request *meridianv1.Request) *peerpb.Batch {
	if request.Id == 0 {
		f.lastRequestID++
		request.Id = f.lastRequestID
	}
	request.Namespace = cmp.Or(request.Namespace, testNamespace)
	if request.SessionId != 0 && request.Incarnation == 0 && request.Attach == nil {
		request.Attach = &meridianv1.Attach{TtlMs: clock.ToMilliseconds(testTTL), Label: getSessionLabel(request.SessionId)}
	}
	segment := protocol.Segment{Connection: f.connection, Identity: f.identity, Items: protocol.AppendItem(nil, request)}
	if f.onRequest != nil {
		f.onRequest(request)
	}
	return &peerpb.Batch{Id: request.Id, RegionId: uint32(f.gatewayRegion), Gateway: f.gateway, Segments: protocol.AppendSegment(nil, segment), IsRemote: f.isRemote, HasMarkedRenewals: request.Operation == meridianv1.Operation_OPERATION_RENEW}
}

func getSessionLabel(sessionID uint64) string { return "session-" + string(rune('a'+sessionID%26)) }

func (f *fixture) write(request *meridianv1.Request) *meridianv1.Response {
	f.apply(&statepb.Command{Kind: &statepb.Command_Batch{Batch: f.buildBatch(request)}})
	return f.response
}

func (f *fixture) read(request *meridianv1.Request) *meridianv1.Response {
	f.context.SharedAt = f.context.Now
	if rest := f.state.AnswerReads(f.context, f.buildBatch(request)); rest != nil {
		f.apply(&statepb.Command{Kind: &statepb.Command_Batch{Batch: rest}})
	}
	return f.response
}

func buildAcquire(sessionID uint64, wait bool, names ...string) *meridianv1.Request {
	return &meridianv1.Request{
		Operation: meridianv1.Operation_OPERATION_ACQUIRE, SessionId: sessionID, Wait: wait, Name: names[0], AdditionalNames: names[1:],
	}
}

func buildRelease(sessionID uint64, token int64, names ...string) *meridianv1.Request {
	return &meridianv1.Request{
		Operation: meridianv1.Operation_OPERATION_RELEASE, SessionId: sessionID, Token: token, Name: names[0], AdditionalNames: names[1:],
	}
}

func buildRenewal(sessionID, incarnation uint64) *meridianv1.Request {
	return &meridianv1.Request{
		Operation: meridianv1.Operation_OPERATION_RENEW, SessionIds: []uint64{sessionID}, Incarnations: []uint64{incarnation},
	}
}

func (f *fixture) acquire(sessionID uint64, names ...string) *meridianv1.Response {
	return f.write(buildAcquire(sessionID, true, names...))
}

func (f *fixture) answerProbe(sessionID uint64) {
	f.write(&meridianv1.Request{Operation: meridianv1.Operation_OPERATION_OPEN_SESSION, SessionId: sessionID})
}

func (f *fixture) getLock(name string) *meridianv1.LockState {
	return f.read(&meridianv1.Request{Operation: meridianv1.Operation_OPERATION_GET, Name: name}).State
}

func (f *fixture) releaseHolder(name string) {
	state := f.getLock(name)
	require.Equal(f.t, statusOK, f.write(buildRelease(state.SessionId, state.Token, name)).Status)
}

func encodeSnapshot(t testing.TB, state *State) []byte {
	var buffer bytes.Buffer
	require.NoError(t, state.CaptureSnapshot()(&buffer))
	return buffer.Bytes()
}
