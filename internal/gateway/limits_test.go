package gateway

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/prototext"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/gateway/access"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
	"github.com/cinderholt/meridian/internal/testutil/polltest"
)

// limitKind is what bounds a flood of one operation.
type limitKind int

const (
	limitedByRequestBudget limitKind = iota
	// An operation that is limitedByFlowControl is exempt from the rate limit.
	limitedByFlowControl
	limitedByActionRate
	// An operation that is limitedByReadPause needs no right, and reaches no replica.
	limitedByReadPause
	// An operation that is limitedByValidation is not for a gateway's clients.
	limitedByValidation
)

const (
	lockText    = ` namespace:"orders" name:"a" token:1`
	sessionText = ` session_id:1 incarnation:1`
)

// entryPoints has a valid request for every operation and admin action.
var entryPoints = map[string]limitKind{
	`ACQUIRE` + lockText + sessionText:              limitedByRequestBudget,
	`PROCLAIM` + lockText + sessionText:             limitedByRequestBudget,
	`OPEN_SESSION namespace:"orders"` + sessionText: limitedByRequestBudget,
	`GET` + lockText:                                limitedByRequestBudget,
	`VALIDATE_TOKEN` + lockText:                     limitedByRequestBudget,
	`WATCH` + lockText:                              limitedByRequestBudget,
	`GET_ELECTION_SET` + lockText:                   limitedByRequestBudget,
	`LIST namespace:"orders" list{kind:1}`:          limitedByRequestBudget,
	`POLL_PREFIX namespace:"orders" prefix_poll{}`:  limitedByRequestBudget,
	`ADMIN admin{get_directory{}}`:                  limitedByRequestBudget,
	`ADMIN admin{get_node_status{}}`:                limitedByRequestBudget,

	`POLL_ELECTION_SET election_set{member_id:1 label:"a" weight:1 elections_digest:"` + strings.Repeat("0", 32) + `"}` + lockText: limitedByRequestBudget,

	`RENEW namespace:"orders" session_ids:1 incarnations:1`: limitedByFlowControl,
	`ABANDON_SESSION namespace:"orders"` + sessionText:      limitedByFlowControl,
	`RELEASE` + lockText + sessionText:                      limitedByFlowControl,
	`CANCEL acquire_id:1` + lockText + sessionText:          limitedByFlowControl,
	`CLOSE_SESSION namespace:"orders"` + sessionText:        limitedByFlowControl,

	`CLOSE_SESSION namespace:"orders" session_id:1 attach{ttl_ms:1000}`: limitedByRequestBudget,

	`FORCE_RELEASE` + lockText:                             limitedByActionRate,
	`MOVE_ELECTION election_move{election:"a"}` + lockText: limitedByActionRate,
	`ADMIN admin{create_namespace{name:"orders"}}`:         limitedByActionRate,
	`ADMIN admin{delete_namespace{name:"orders"}}`:         limitedByActionRate,
	`ADMIN admin{move_namespace{name:"orders"}}`:           limitedByActionRate,
	`ADMIN admin{set_failover_regions{name:"orders"}}`:     limitedByActionRate,
	`ADMIN admin{set_history{name:"orders"}}`:              limitedByActionRate,
	`ADMIN admin{drain_region{}}`:                          limitedByActionRate,
	`ADMIN admin{add_group{}}`:                             limitedByActionRate,
	`ADMIN admin{remove_group{}}`:                          limitedByActionRate,
	`ADMIN admin{set_duration{}}`:                          limitedByActionRate,
	`ADMIN admin{finish_upgrade{}}`:                        limitedByActionRate,
	`ADMIN admin{attest_destroyed{}}`:                      limitedByActionRate,
	`ADMIN admin{attest_disk_current{}}`:                   limitedByActionRate,
	`ADMIN admin{attest_stopped{}}`:                        limitedByActionRate,
	`ADMIN admin{add_member{}}`:                            limitedByActionRate,
	`ADMIN admin{remove_member{}}`:                         limitedByActionRate,
	`ADMIN admin{transfer_leadership{}}`:                   limitedByActionRate,

	`PING`:                       limitedByReadPause,
	`UNWATCH watch_id:1`:         limitedByReadPause,
	`DESCRIBE_HOST host{id:"a"}`: limitedByReadPause,
	`SELECT_STREAM stream_id:1`:  limitedByReadPause,

	`DISCONNECT namespace:"orders"`:   limitedByValidation,
	`BIND_SESSION namespace:"orders"`: limitedByValidation,
}

func parseRequest(t *testing.T, text string) *meridianv1.Request {
	request := &meridianv1.Request{}
	require.NoError(t, prototext.Unmarshal([]byte("id:1 operation:OPERATION_"+text), request))
	return request
}

func (f *fixture) setClusterVersion(version protocol.ClusterVersion) {
	f.loop.Deliver(&peerpb.Envelope{Body: &peerpb.Envelope_Directory{Directory: &meridianv1.Directory{Index: uint64(version), Version: uint32(version)}}})
	polltest.WaitUntil(f.t, testTimeout, func() bool { return f.gateway.router.GetClusterVersion() == version })
}

func (f *fixture) readAuditLog() string {
	content, err := os.ReadFile(filepath.Join(f.directory, access.AuditFileName))
	require.NoError(f.t, err)
	return string(content)
}

// floodResult describes the admission of one frame.
type floodResult struct {
	lastRejection         *meridianv1.Response
	isForwarded, isPaused bool
}

// admitCopies passes count copies of request through the admission of a new connection, at one instant.
func (f *fixture) admitCopies(identity string, request *meridianv1.Request, count int) (result floodResult) {
	connection, err := f.gateway.OpenLocalConnection(identity, "")
	require.NoError(f.t, err)
	defer connection.Close()
	var requests requestBuffer
	item, now := protocol.AppendItem(nil, request), time.Now()
	for range count {
		_, err := connection.client.addFrame(&requests, item, now)
		require.NoError(f.t, err)
	}
	requests.quota.Close()
	if frames := connection.client.output.take(); frames != nil {
		responses, err := decodeResponses(frames.data)
		require.NoError(f.t, err)
		for _, response := range responses {
			if result.lastRejection.GetStatus() != meridianv1.Status_STATUS_RESOURCE_EXHAUSTED { // The responses to audited actions may follow.
				result.lastRejection = response
			}
		}
	}
	result.isForwarded, result.isPaused = requests.submission.Size() > 0, connection.client.getReadPause(now) != nil
	return result
}

func TestEntryPointsListEveryOperationAndAction(t *testing.T) {
	listed := map[string]bool{meridianv1.Operation_OPERATION_UNSPECIFIED.String(): true}
	actions := (&meridianv1.AdminRequest{}).ProtoReflect().Descriptor().Oneofs().ByName("action")
	for text := range entryPoints {
		request := parseRequest(t, text)
		if listed[request.Operation.String()] = true; request.Admin != nil {
			listed[string(request.Admin.ProtoReflect().WhichOneof(actions).Name())] = true
		}
	}
	for name := range meridianv1.Operation_value {
		require.Contains(t, listed, name)
	}
	for index := range actions.Fields().Len() {
		require.Contains(t, listed, string(actions.Fields().Get(index).Name()))
	}
}

func TestEveryEntryPointIsBounded(t *testing.T) {
	t.Parallel()
	const floodSize = 9000
	f := startFixture(t, testTimeout)
	f.setClusterVersion(5) // It has the capabilities of every entry point.
	for text, kind := range entryPoints {
		t.Run(text, func(t *testing.T) {
			request, authorized, unauthorized := parseRequest(t, text), "authorized "+text, "unauthorized "+text
			limits, expectedMessage := []config.IdentityLimits{{Identity: authorized, MaxRequestsPerSecond: 1}}, "max_requests_per_second"
			switch kind {
			case limitedByReadPause:
				require.Equal(t, protocol.PathGateway, protocol.DescribeOperation(request.Operation).Path)
				require.True(t, f.admitCopies(unauthorized, request, floodSize).isPaused)
				return
			case limitedByActionRate:
				limits, expectedMessage = nil, "operator actions per second"
			default:
			}
			denied := f.admitCopies(unauthorized, request, floodSize)
			require.False(t, denied.isForwarded)
			require.True(t, denied.isPaused)
			f.gateway.SetConfig(&config.Config{Limits: limits, Access: []config.AccessRule{{Identity: authorized, Namespaces: []string{"*"}, Rights: []string{"admin"}}}})
			limited := f.admitCopies(authorized, request, floodSize)
			if kind == limitedByValidation {
				require.False(t, limited.isForwarded)
				return
			}
			requireStatus(t, denied.lastRejection, meridianv1.Status_STATUS_PERMISSION_DENIED, "right")
			if kind == limitedByFlowControl {
				require.True(t, limited.isForwarded)
				require.Nil(t, limited.lastRejection)
				return
			}
			require.NotNil(t, limited.lastRejection)
			requireStatus(t, limited.lastRejection, meridianv1.Status_STATUS_RESOURCE_EXHAUSTED, expectedMessage)
		})
	}
}

func TestActionFloodFailsNoActionOfAnotherIdentity(t *testing.T) {
	t.Parallel()
	f := startFixture(t, testTimeout)
	f.gateway.SetConfig(&config.Config{Access: []config.AccessRule{{Identity: "*", Namespaces: []string{"orders"}, Rights: []string{"admin"}}}})
	request, startedAt := parseRequest(t, "FORCE_RELEASE"+lockText), time.Now()
	for range 100 {
		f.admitCopies("tenant", request, 256)
	}
	maxCount := access.MaxActionsPerSecond * (4 + int(time.Since(startedAt).Seconds()))
	requireStatus(t, f.connect("operator").call(request), meridianv1.Status_STATUS_OK, "")
	require.LessOrEqual(t, strings.Count(f.readAuditLog(), `"requested","identity":"tenant"`), maxCount)
}

func TestOversizedFieldIsNotAudited(t *testing.T) {
	t.Parallel()
	f, name := startFixture(t, testTimeout), strings.Repeat("<", 256)
	client := f.connect("unlisted")
	for _, text := range []string{`ADMIN admin{attest_destroyed{group:"` + name + `"}}`, `DESCRIBE_HOST host{id:"a" dialed_address:"` + name + `"}`} {
		requireStatus(t, client.call(parseRequest(t, text)), meridianv1.Status_STATUS_INVALID_ARGUMENT, "255")
	}
	regions := strings.Repeat(` failover_regions:"`+name[1:]+`"`, 64)
	requireStatus(t, client.call(parseRequest(t, `ADMIN admin{set_failover_regions{name:"a"`+regions+`}}`)), meridianv1.Status_STATUS_PERMISSION_DENIED, "")
	polltest.WaitUntil(t, testTimeout, func() bool { return strings.HasSuffix(f.readAuditLog(), "\n") })
	require.Less(t, len(f.readAuditLog()), 1024)
}

func TestTicketRequestIsAuditedAsPrepared(t *testing.T) {
	t.Parallel()
	f := startFixture(t, testTimeout)
	operator, request := f.connect("operator"), parseRequest(t, `ADMIN admin{group:"east" request_ticket:true ticket:1 add_member{}}`)
	requireStatus(t, operator.call(request), meridianv1.Status_STATUS_INVALID_ARGUMENT, "request_ticket must not be set")

	request.Admin.Ticket = 0
	operator.call(request)
	require.Contains(t, f.readAuditLog(), `"prepared"`)
}

func TestLargeFrameWaitsForTheInputBudgetOfItsIdentity(t *testing.T) {
	t.Parallel()
	f := startFixture(t, time.Hour) // No frame reaches the stall timeout.
	budget, credentials := f.gateway.access.GetIdentity("observer").InputBytes, f.issueCredentials("observer")
	isAvailable := func(size int64) bool {
		isAcquired := budget.TryAcquire(size)
		if isAcquired {
			budget.Release(size)
		}
		return isAcquired
	}
	large := &meridianv1.Request{Id: 1, Operation: meridianv1.Operation_OPERATION_GET, Namespace: "orders", Name: strings.Repeat("a", access.InputAllowance)}
	frame := protocol.AppendFrame(nil, protocol.AppendItem(nil, large))
	stalled := make([]*testClient, access.MaxInputSize/protocol.MaxFrameSize)
	for index := range stalled {
		stalled[index] = f.dial(credentials)
		stalled[index].writeBytes(frame[:len(frame)-1])
	}
	polltest.WaitUntil(t, testTimeout/2, func() bool { return !isAvailable(1) })

	waiting := f.dial(credentials)
	go func() { _, _ = waiting.conn.Write(frame) }()
	requireStatus(t, f.connect("operator").call(large), meridianv1.Status_STATUS_INVALID_ARGUMENT, "name")
	requireStatus(t, f.dial(credentials).call(newGet(0)), meridianv1.Status_STATUS_OK, "")
	require.NoError(t, waiting.conn.SetReadDeadline(time.Now().Add(300*time.Millisecond)))
	_, err := waiting.reader.ReadFrame()
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)

	require.NoError(t, waiting.conn.SetReadDeadline(time.Now().Add(testTimeout)))
	require.NoError(t, stalled[0].conn.Close())
	requireStatus(t, waiting.receiveResponse(), meridianv1.Status_STATUS_INVALID_ARGUMENT, "name")
	for _, client := range stalled[1:] {
		client.writeBytes(frame[len(frame)-1:])
	}
	polltest.WaitUntil(t, testTimeout/2, func() bool { return isAvailable(access.MaxInputSize) })
}

func TestStalledLargeFramesDoNotBlockAnotherConnection(t *testing.T) {
	t.Parallel()
	const idleTimeout = 20 * time.Second
	f := startFixture(t, idleTimeout)
	budget, credentials := f.gateway.access.GetIdentity("observer").InputBytes, f.issueCredentials("observer")
	require.True(t, budget.TryAcquire(access.MaxInputSize-2*protocol.MaxFrameSize))
	large := &meridianv1.Request{Id: 1, Operation: meridianv1.Operation_OPERATION_GET, Namespace: "orders", Name: strings.Repeat("a", access.InputAllowance)}
	frame := protocol.AppendFrame(nil, protocol.AppendItem(nil, large))
	slow, stalled, offset := f.dial(credentials), f.dial(credentials), 1024
	slow.writeBytes(frame[:offset])
	stalled.writeBytes(frame[:offset])
	polltest.WaitUntil(t, testTimeout/2, func() bool {
		isAcquired := budget.TryAcquire(1)
		if isAcquired {
			budget.Release(1)
		}
		return !isAcquired
	})

	waiting, result := f.dial(credentials), make(chan error, 1)
	require.NoError(t, waiting.conn.SetDeadline(time.Now().Add(idleTimeout/2)))
	require.NoError(t, slow.conn.SetDeadline(time.Now().Add(idleTimeout)))
	go func() {
		_, _ = waiting.conn.Write(frame)
		_, err := waiting.reader.ReadFrame()
		result <- err
	}()
	for ; len(result) == 0; offset++ {
		slow.writeBytes(frame[offset : offset+1])
		time.Sleep(20 * time.Millisecond)
	}
	require.NoError(t, <-result)
	slow.writeBytes(frame[offset:])
	requireStatus(t, slow.receiveResponse(), meridianv1.Status_STATUS_INVALID_ARGUMENT, "name")
}

// stallLargeFrames opens count connections of the identity "worker", which each send the first KiB of large.
func (f *fixture) stallLargeFrames(count int) (large *meridianv1.Request) {
	large = &meridianv1.Request{Id: 1, Operation: meridianv1.Operation_OPERATION_GET, Namespace: "orders", Name: strings.Repeat("a", access.InputAllowance)}
	frame, credentials := protocol.AppendFrame(nil, protocol.AppendItem(nil, large)), f.issueCredentials("worker")
	for range count {
		f.dial(credentials).writeBytes(frame[:1024])
	}
	return large
}

func TestHundredsOfStalledFramesDelayNoOtherConnection(t *testing.T) {
	t.Parallel()
	const stalledCount = 640
	f := startFixture(t, time.Hour) // No frame reaches the stall timeout, so any wait fails the test.
	large := f.stallLargeFrames(stalledCount)
	excessCount := f.gateway.access.GetIdentity("worker").InputWaiterCount
	hasOnlyStalledFrames := func() bool { return excessCount.Load() == stalledCount-access.MaxInputSize/protocol.MaxFrameSize }
	polltest.WaitUntil(t, testTimeout, hasOnlyStalledFrames)
	requireStatus(t, f.connect("worker").call(large), meridianv1.Status_STATUS_INVALID_ARGUMENT, "name")
	polltest.WaitUntil(t, testTimeout, hasOnlyStalledFrames)
}

func TestStalledFrameBeyondTheInputBudgetClosesItsConnection(t *testing.T) {
	t.Parallel()
	const idleTimeout = 40 * time.Second
	f := startFixture(t, idleTimeout)
	identity := f.gateway.access.GetIdentity("worker")
	require.True(t, identity.InputBytes.TryAcquire(access.MaxInputSize))
	f.stallLargeFrames(1)
	polltest.WaitUntil(t, idleTimeout*3/4, func() bool { return f.gateway.counters.closedCount.Load() == 1 })
	require.Zero(t, identity.InputWaiterCount.Load())
	require.False(t, identity.InputBytes.TryAcquire(1))
}
