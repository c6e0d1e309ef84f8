package lockstate

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"
	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
	"github.com/cinderholt/meridian/internal/regional/lockstate/statepb"
	"github.com/cinderholt/meridian/internal/regional/lockstore"
)

const scriptTickInterval = 20 * time.Millisecond

// TestScripts runs the files in testdata/scripts, whose README describes the commands, with a drift bound of 0.1%. The flag -rewrite updates them.
func TestScripts(t *testing.T) {
	datadriven.Walk(t, "testdata/scripts", func(t *testing.T, path string) {
		if !strings.HasSuffix(path, ".txt") {
			return
		}
		datadriven.RunTest(t, path, newScript(t, 0.001).runCommands)
	})
}

// script is a leader, and the text of what it has sent.
type script struct {
	*fixture
	startedAt    clock.Instant
	incarnations map[uint64]uint64
	output       strings.Builder
}

func newScript(t *testing.T, drift clock.Drift) *script {
	s := &script{fixture: newFixture(t), incarnations: map[uint64]uint64{}}
	s.startedAt, s.context.Output, s.context.Drift = s.context.Now, s, drift
	s.context.GetGatewayID = func(name string) GatewayID { return GatewayID(name[len(name)-1] - '0') }
	s.gateway = "gateway-1"
	s.applyView(1, &meridianv1.Namespace{Group: "local", Epoch: 1, TableId: 1})
	return s
}

func (s *script) printLine(format string, values ...any) {
	fmt.Fprintf(&s.output, "%s: %s\n", s.context.Now.Sub(s.startedAt), fmt.Sprintf(format, values...))
}

func (s *script) SendResponse(route Route, response *meridianv1.Response) {
	recipient := fmt.Sprintf("s%d#%d via gateway-%d", response.SessionId, response.AcquireId, route.Gateway)
	switch {
	case response.Event == meridianv1.Event_EVENT_GRANTED:
		s.printLine("grant %s to %s", formatGrant(response.Token, response.Slot), recipient)
	case response.Event == meridianv1.Event_EVENT_UNSPECIFIED:
		s.response = response.CloneVT()
	case response.AcquireId == 0:
		s.printLine("resync s%d via gateway-%d", response.SessionId, route.Gateway)
	case response.Stale:
		s.printLine("suspension of %s", recipient)
	case response.NotificationCount != 0:
		s.printLine("offer to %s", recipient)
	default:
		s.printLine("probe %s", recipient)
	}
}

func (s *script) SendChange(_ GatewayID, change *peerpb.LockChange) {
	s.printLine("watch: %s", formatState(change.State))
}

// formatToken omits the epoch.
func formatToken(token int64) string { return fmt.Sprint("t", token&(1<<protocol.SequenceBits-1)) }

// formatGrant omits slot 0.
func formatGrant(token int64, slot uint32) string {
	if slot == 0 {
		return formatToken(token)
	}
	return fmt.Sprintf("%s slot=%d", formatToken(token), slot)
}

func formatState(state *meridianv1.LockState) string {
	switch {
	case state.HolderCount != 0:
		var holders []string
		for _, holder := range state.Holders {
			holders = append(holders, fmt.Sprintf("s%d with %s for %dms", holder.SessionId, formatGrant(holder.Token, holder.Slot), holder.HeldMs))
		}
		return fmt.Sprintf("%s is held (%s) by %s", state.Name, protocol.NewMode(state.Shared, state.Permits), strings.Join(holders, ", "))
	case state.Held:
		return fmt.Sprintf("%s is held by s%d with %s", state.Name, state.SessionId, formatToken(state.Token))
	case state.RetainedToken != 0:
		return fmt.Sprintf(
			"%s is retained with %s for %dms",
			state.Name,
			formatToken(state.RetainedToken),
			state.RetainedMs,
		)
	default:
		return fmt.Sprintf("%s is free, with %d waiters", state.Name, state.WaiterCount)
	}
}

// runCommands runs the directive, and then each line of its input as a further command.
func (s *script) runCommands(t *testing.T, data *datadriven.TestData) string {
	s.output.Reset()
	s.runCommand(t, data)
	for line := range strings.Lines(data.Input) {
		name, arguments, err := datadriven.ParseLine(strings.TrimSpace(line))
		require.NoError(t, err)
		s.runCommand(t, &datadriven.TestData{Pos: data.Pos, Cmd: name, CmdArgs: arguments})
	}
	return s.output.String() + s.formatLocks()
}

func (s *script) runCommand(t *testing.T, data *datadriven.TestData) {
	switch data.Cmd {
	case "format-5":
		s.setVersion(CurrentRulesVersion - 1)
	case "upgrade":
		s.upgrade()
	case "advance":
		s.advance(t, data)
	case "new-leader":
		state, err := Restore(encodeSnapshot(t, s.state), s.context.Now)
		require.NoError(t, err)
		s.state = state
		s.state.StartLeading(s.context.Now)
	case "move":
		s.move(t)
	case "takeover":
		index := s.state.view.Index + 1
		s.applyView(
			index,
			&meridianv1.Namespace{Group: "local", Epoch: s.getTable().Namespace.Epoch + 1, TableId: index},
		)
		clear(s.incarnations)
	default:
		s.sendRequest(t, data)
	}
}

// advance ticks for a duration, and renews every session except the silent ones once a second.
func (s *script) advance(t *testing.T, data *datadriven.TestData) {
	duration, err := time.ParseDuration(data.CmdArgs[0].Key)
	require.NoError(t, err)
	var silent []string
	data.MaybeScanArgs(t, "silent", &silent)
	for range duration / scriptTickInterval {
		s.context.Now = s.context.Now.Add(scriptTickInterval)
		for id, incarnation := range s.incarnations {
			if s.context.Now.Sub(s.startedAt)%time.Second == 0 && !slices.Contains(silent, fmt.Sprint("s", id)) {
				s.read(buildRenewal(id, incarnation))
			}
		}
		if commands := s.state.ListTimeoutCommands(s.context); len(commands) > 0 || s.state.NeedsClockEntry(s.context) {
			s.apply(commands...)
		}
		if s.state.MayNeedReclaim() {
			s.reclaim(100)
		}
	}
}

// move delivers the table to a group whose log has another time.
func (s *script) move(t *testing.T) {
	s.apply()
	data, epoch := encodeChanges(t, s.getTable().Capture(), &lockstore.TableCapture{}), s.getTable().Namespace.Epoch
	moveID := s.state.view.Index + 1
	s.state = New()
	s.state.StartLeading(s.context.Now.Add(-time.Minute))
	s.apply(&statepb.Command{Kind: &statepb.Command_ImportChunk{ImportChunk: &peerpb.ImportChunk{
		Namespace: testNamespace, MoveId: moveID, Data: data, Final: true,
	}}})
	s.applyView(moveID+1, &meridianv1.Namespace{Group: "local", Epoch: epoch + 1, TableId: moveID, Imported: true})
}

var scriptOperations = map[string]meridianv1.Operation{
	"acquire": meridianv1.Operation_OPERATION_ACQUIRE, "try": meridianv1.Operation_OPERATION_ACQUIRE,
	"release": meridianv1.Operation_OPERATION_RELEASE, "cancel": meridianv1.Operation_OPERATION_CANCEL,
	"open": meridianv1.Operation_OPERATION_OPEN_SESSION, "close": meridianv1.Operation_OPERATION_CLOSE_SESSION,
	"disconnect": meridianv1.Operation_OPERATION_DISCONNECT, "force": meridianv1.Operation_OPERATION_FORCE_RELEASE,
	"get": meridianv1.Operation_OPERATION_GET, "watch": meridianv1.Operation_OPERATION_WATCH,
	"poll": meridianv1.Operation_OPERATION_RENEW, "validate": meridianv1.Operation_OPERATION_VALIDATE_TOKEN,
	"proclaim": meridianv1.Operation_OPERATION_PROCLAIM,
}

func (s *script) buildRequest(t *testing.T, data *datadriven.TestData) *meridianv1.Request {
	request := &meridianv1.Request{
		Operation: scriptOperations[data.Cmd], AcquireId: 1, Wait: data.Cmd == "acquire",
		SingleUse: data.HasArg("http"), ExistingOnly: data.HasArg("existing"), Shared: data.HasArg("shared"),
	}
	require.NotZero(t, request.Operation, "%s: unknown command %q", data.Pos, data.Cmd)
	if id, err := strconv.ParseUint(strings.TrimPrefix(data.CmdArgs[0].Key, "s"), 10, 64); err == nil {
		request.SessionId = id
		request.Attach = &meridianv1.Attach{TtlMs: clock.ToMilliseconds(testTTL), Label: data.CmdArgs[0].Key}
		data.MaybeScanArgs(t, "directory", &request.Attach.DirectoryIndex)
	}
	if names := []string(nil); data.MaybeScanArgs(t, "lock", &names) {
		request.Name, request.AdditionalNames = names[0], names[1:]
		request.Token = int64(s.getTable().Locks.GetOrZero(s.getTable().FindLock(request.Name)).Token)
	}
	if token := ""; data.MaybeScanArgs(t, "token", &token) {
		sequence, err := strconv.ParseInt(strings.TrimPrefix(token, "t"), 10, 64)
		require.NoError(t, err)
		request.Token = int64(s.getTable().Revision)&^(1<<protocol.SequenceBits-1) | sequence
	}
	data.MaybeScanArgs(t, "permits", &request.Permits)
	var minHold time.Duration
	data.MaybeScanArgs(t, "min-hold", &minHold)
	data.MaybeScanArgs(t, "id", &request.AcquireId)
	data.MaybeScanArgs(t, "successor", &request.Successor)
	if request.MinHoldMs = clock.ToMilliseconds(minHold); data.Cmd == "poll" {
		request = buildRenewal(request.SessionId, s.incarnations[request.SessionId])
		request.UnlessHolding = true
	}
	return request
}

func (s *script) sendRequest(t *testing.T, data *datadriven.TestData) {
	request := s.buildRequest(t, data)
	s.gateway, s.isRemote, s.response = "gateway-1", data.HasArg("remote"), nil
	data.MaybeScanArgs(t, "via", &s.gateway)
	if !protocol.IsLogged(request.Operation) {
		s.read(request)
	} else if batch := s.buildBatch(request); s.state.RejectUnsupportedModes(func() *Context { return s.context }, batch) {
		s.apply(&statepb.Command{Kind: &statepb.Command_Batch{Batch: batch}})
	}
	response := s.response
	if response == nil {
		return
	}
	if response.Incarnation != 0 && request.SessionId != 0 {
		s.incarnations[request.SessionId] = response.Incarnation
	}
	text := strings.TrimPrefix(response.Status.String(), "STATUS_")
	if response.Token != 0 {
		text += " " + formatGrant(response.Token, response.Slot)
	} else if response.Slot != 0 {
		text += fmt.Sprint(" slot=", response.Slot)
	}
	if response.State != nil {
		text += " " + formatState(response.State)
	}
	if response.Status == statusQueued && response.ValidityMs == 0 {
		text += " without a renewal"
	}
	if response.DirectoryIndex != 0 {
		text += fmt.Sprint(" directory=", response.DirectoryIndex)
	}
	s.printLine("%s %s: %s", data.Cmd, data.CmdArgs[0], strings.TrimSpace(text+" "+response.Message))
}

func formatMode(mode protocol.Mode) string {
	if mode == protocol.ModeExclusive {
		return ""
	}
	return " " + mode.String()
}

// formatLocks prints each lock's grants, its queue, and then its suspended waiters.
func (s *script) formatLocks() string {
	var lines []string
	table := s.getTable()
	for index, record := range table.Locks.Iterate(0, table.Locks.GetCapacity()) {
		if record.IsAdditional() {
			continue
		}
		var grants []string
		for grantIndex := range table.IterateGrants(index) {
			grant := table.Locks.Get(grantIndex)
			text := fmt.Sprintf("%s%s %s", grant.State, formatMode(grant.Mode), formatGrant(int64(grant.Token), uint32(grant.Slot)))
			if grant.Holder != 0 {
				text += fmt.Sprintf(" by s%d#%d", table.Sessions.Get(grant.Holder).ID, grant.AcquireID)
			}
			grants = append(grants, text)
		}
		line := fmt.Sprintf("%s: %s", table.GetLockName(index), cmp.Or(strings.Join(grants, ", "), "free"))
		for _, first := range []lockstore.WaiterSlot{record.Waiters, record.Suspended} {
			for waiterIndex := range lockstore.IterateQueue(table.Waiters.Pages, first) {
				waiter := table.Waiters.Get(waiterIndex)
				line += fmt.Sprintf(
					" | s%d#%d %s%s",
					table.Sessions.Get(waiter.Session).ID,
					waiter.AcquireID,
					waiter.State,
					formatMode(waiter.Mode),
				)
			}
		}
		lines = append(lines, "= "+line+"\n")
	}
	slices.Sort(lines)
	return strings.Join(lines, "")
}
