package gateway

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/gateway/access"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/testutil/polltest"
)

func (f *fixture) waitForDisconnect() {
	require.Eventually(f.t, func() bool { return f.disconnectCount.Load() > 0 }, testTimeout, time.Millisecond)
}

func (c *testClient) requireEOF() {
	_, err := c.reader.ReadFrame()
	require.ErrorIs(c.t, err, io.EOF)
}

func TestConcurrentClientsGetTheirResponsesInOrder(t *testing.T) {
	f := startFixture(t, testTimeout)
	credentials := f.issueCredentials("worker")
	var clients sync.WaitGroup
	for valueSize := range 40 {
		client := f.dial(credentials)
		clients.Go(func() {
			for range 50 {
				client.sendCopies(newGet(int64(valueSize)), 10)
			}
			for id := range 500 {
				response := client.receiveResponse()
				require.EqualValues(t, id+1, response.Id)
				require.Len(t, response.State.Value, valueSize)
			}
		})
	}
	clients.Wait()
}

func TestRejectedRequestLeavesTheConnectionUsable(t *testing.T) {
	f := startFixture(t, testTimeout)
	client := f.connect("worker")
	request := newAcquire()
	request.Namespace = "Orders"
	requireStatus(t, client.call(request), meridianv1.Status_STATUS_INVALID_ARGUMENT, "lower-case")
	request.Namespace = "payments"
	requireStatus(t, client.call(request), meridianv1.Status_STATUS_PERMISSION_DENIED, `identity "worker" needs the lock right on namespace "payments"`)
	requireStatus(t, client.call(&meridianv1.Request{Operation: meridianv1.Operation_OPERATION_PING}), meridianv1.Status_STATUS_OK, "us-east")

	query := &meridianv1.AdminRequest{Action: &meridianv1.AdminRequest_GetDirectory{GetDirectory: &meridianv1.GetDirectory{Cached: true}}}
	request = &meridianv1.Request{Operation: meridianv1.Operation_OPERATION_ADMIN, Admin: query}
	require.Len(t, client.call(request).Admin.Directory.Namespaces, 1)
	require.Len(t, f.connect("operator").call(request).Admin.Directory.Namespaces, 2)

	f.gateway.Close()
	client.requireEOF()
}

func TestFloodIsPausedWithinAFrameAndLosesNoRequest(t *testing.T) {
	const frameCount, pingsPerFrame = 4, 5000
	f := startFixture(t, testTimeout)
	flooder, neighbor := f.connect("worker"), f.connect("operator")
	for range frameCount {
		flooder.sendCopies(&meridianv1.Request{Operation: meridianv1.Operation_OPERATION_PING}, pingsPerFrame)
		requireStatus(t, neighbor.call(newAcquire()), meridianv1.Status_STATUS_OK, "")
	}
	for index := range uint64(frameCount * pingsPerFrame) {
		require.Equal(t, index+1, flooder.receiveResponse().Id)
	}
}

func TestInvalidFrameIsExplainedBeforeTheClose(t *testing.T) {
	for cause, data := range map[string][]byte{
		"frame too large":   protocol.AppendFrame(nil, make([]byte, protocol.MaxFrameSize+1))[:50_000],
		"cannot be decoded": protocol.AppendFrame(nil, []byte("\x0a\x02\xff\xff")),
	} {
		t.Run(cause, func(t *testing.T) {
			t.Parallel()
			client := startFixture(t, testTimeout).connect("worker")
			client.writeBytes(data)
			response := client.receiveResponse()
			requireStatus(t, response, meridianv1.Status_STATUS_INVALID_ARGUMENT, cause)
			require.Zero(t, response.Id)
			client.requireEOF()
		})
	}
}

func TestIncompleteHandshakesExcludeNoClient(t *testing.T) {
	f := startFixture(t, testTimeout)
	var conn net.Conn
	for range runtime.GOMAXPROCS(0) + 1 {
		unresponsive, err := net.Dial("tcp", f.gateway.Address().String())
		require.NoError(t, err)
		t.Cleanup(func() { _ = unresponsive.Close() })
		conn = unresponsive
	}
	credentials := f.issueCredentials("worker")
	requireStatus(t, f.dial(credentials).call(newAcquire()), meridianv1.Status_STATUS_OK, "")

	credentials.Certificates, credentials.GetClientCertificate = nil, nil
	require.ErrorContains(t, protocol.ReadPreface(tls.Client(conn, credentials), protocol.ClientMagic), "certificate required")
}

func TestUnresponsiveConnectionIsClosed(t *testing.T) {
	startFixture(t, 100*time.Millisecond).connect("worker").requireEOF()
}

func TestBlockedClientDelaysNoOtherAndLosesNothing(t *testing.T) {
	f := startFixture(t, testTimeout)
	blocked, other := f.connect("worker"), f.connect("operator")
	const responseCount, valueSize = 100, 300_000
	blocked.sendCopies(newGet(valueSize), responseCount)
	for range 100 {
		requireStatus(t, other.call(newAcquire()), meridianv1.Status_STATUS_OK, "")
	}
	for range responseCount {
		require.Equal(t, valueSize, len(blocked.receiveResponse().State.Value))
	}
	requireStatus(t, blocked.call(newGet(protocol.MaxFrameSize)), meridianv1.Status_STATUS_FAILED_PRECONDITION, "exceeds the frame limit")
}

func TestOutputOverflowClosesTheConnection(t *testing.T) {
	f := startFixture(t, 2*testTimeout)
	client := f.connect("worker")
	client.call(newAcquire())
	client.sendCopies(newGet(1_000_000), 1+maxOutputSize/1_000_000)
	f.waitForDisconnect()
}

func TestClientThatNeverReadsIsClosed(t *testing.T) {
	client := startFixture(t, time.Second).connect("worker")
	frame := protocol.AppendFrame(nil, protocol.AppendItem(nil, &meridianv1.Request{}))
	var err error
	for err == nil {
		_, err = client.conn.Write([]byte(strings.Repeat(string(frame), 1000)))
	}
	require.NotErrorIs(t, err, os.ErrDeadlineExceeded)
}

func TestReloadAppliesToOpenConnections(t *testing.T) {
	f := startFixture(t, testTimeout)
	client := f.connect("worker")
	requireStatus(t, client.call(newRequest(meridianv1.Operation_OPERATION_WATCH, 0)), meridianv1.Status_STATUS_OK, "")

	f.gateway.SetConfig(&config.Config{Access: f.config.Access, Limits: []config.IdentityLimits{{Identity: "*", MaxConnections: 1, MaxRequestsPerSecond: 1}}})
	requireStatus(t, f.connect("worker").receiveResponse(), meridianv1.Status_STATUS_RESOURCE_EXHAUSTED, "max_connections (1)")
	client.sendCopies(newAcquire(), 2)
	require.ElementsMatch(t, []meridianv1.Status{meridianv1.Status_STATUS_OK, meridianv1.Status_STATUS_RESOURCE_EXHAUSTED},
		[]meridianv1.Status{client.receiveResponse().Status, client.receiveResponse().Status})
	requireStatus(t, client.call(newRequest(meridianv1.Operation_OPERATION_RELEASE, 1)), meridianv1.Status_STATUS_OK, "")

	f.gateway.SetConfig(&config.Config{})
	requireStatus(t, client.receiveResponse(), meridianv1.Status_STATUS_PERMISSION_DENIED, "revoked")
	requireStatus(t, client.call(newGet(0)), meridianv1.Status_STATUS_PERMISSION_DENIED, "read right")
}

func TestOperatorActionsAreAudited(t *testing.T) {
	f := startFixture(t, testTimeout)
	worker, operator := f.connect("worker"), f.connect("operator")
	forceRelease := newRequest(meridianv1.Operation_OPERATION_FORCE_RELEASE, 1)
	addMember := &meridianv1.AdminRequest{Group: "east", Ticket: 1, Action: &meridianv1.AdminRequest_AddMember{AddMember: &meridianv1.AddMember{Node: "east-2"}}}
	worker.call(newAcquire())
	worker.call(forceRelease)
	operator.call(&meridianv1.Request{Operation: meridianv1.Operation_OPERATION_ADMIN, Admin: addMember})
	operator.call(forceRelease)

	path := filepath.Join(f.directory, access.AuditFileName)
	require.Eventually(t, func() bool { return strings.Count(f.readAuditLog(), "\n") >= 5 }, testTimeout, time.Millisecond)
	var summaries []string
	for line := range strings.Lines(f.readAuditLog()) {
		var record struct {
			Identity, Event, Status string
			Request                 struct{ Operation string }
		}
		require.NoError(t, json.Unmarshal([]byte(line), &record))
		summaries = append(summaries, fmt.Sprint(record))
	}
	require.Equal(t, []string{
		"{worker denied STATUS_PERMISSION_DENIED {OPERATION_FORCE_RELEASE}}",
		"{operator requested  {OPERATION_ADMIN}}",
		"{operator completed STATUS_OK {OPERATION_ADMIN}}",
		"{operator requested  {OPERATION_FORCE_RELEASE}}",
		"{operator completed STATUS_OK {OPERATION_FORCE_RELEASE}}",
	}, summaries)

	require.NoError(t, os.Remove(path))
	require.NoError(t, os.Mkdir(path, 0o700))
	requireStatus(t, operator.call(forceRelease), meridianv1.Status_STATUS_UNAVAILABLE, "audit log")
}

func TestLocalConnection(t *testing.T) {
	f := startFixture(t, testTimeout)
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	connection, err := f.gateway.OpenLocalConnection("worker", "in-process")
	require.NoError(t, err)
	for request, expected := range map[*meridianv1.Request]meridianv1.Status{
		newAcquire(): meridianv1.Status_STATUS_OK,
		newRequest(meridianv1.Operation_OPERATION_FORCE_RELEASE, 1): meridianv1.Status_STATUS_PERMISSION_DENIED,
		newRequest(meridianv1.Operation_OPERATION_RELEASE, -1):      meridianv1.Status_STATUS_INVALID_ARGUMENT,
	} {
		request.Id += uint64(expected) // Each request has its own ID.
		require.NoError(t, connection.Send(ctx, request))
		responses, err := connection.Receive(ctx)
		require.NoError(t, err)
		require.Equal(t, request.Id, responses[0].Id)
		requireStatus(t, responses[0], expected, "")
	}

	connection.Close()
	f.waitForDisconnect()
	require.ErrorIs(t, connection.Send(ctx, newAcquire()), ErrClosed)
	_, err = connection.Receive(ctx)
	require.ErrorIs(t, err, ErrClosed)
}

// BenchmarkRequests includes the cost of the clients and of the mock leader.
func BenchmarkRequests(b *testing.B) {
	for _, load := range []struct{ connectionCount, pipelineDepth int }{{1, 1}, {400, 1}, {32, 128}} {
		b.Run(fmt.Sprintf("connections=%d/depth=%d", load.connectionCount, load.pipelineDepth), func(b *testing.B) {
			f := startFixture(b, testTimeout)
			credentials := f.issueCredentials("worker")
			clients := make([]*testClient, load.connectionCount)
			for i := range clients {
				clients[i] = f.dial(credentials)
			}
			var sentCount atomic.Int64
			var running sync.WaitGroup
			b.ResetTimer()
			for _, client := range clients {
				running.Go(func() {
					for sentCount.Add(int64(load.pipelineDepth)) <= int64(b.N) {
						client.sendCopies(newAcquire(), load.pipelineDepth)
						for range load.pipelineDepth {
							client.receiveResponse()
						}
					}
				})
			}
			running.Wait()
		})
	}
}

func TestGatewayDelaysTheSuccessOfAForcedRelease(t *testing.T) {
	t.Parallel()
	const delay = 500 * time.Millisecond
	f := startFixture(t, time.Hour)
	operator, request := f.connect("operator"), newRequest(meridianv1.Operation_OPERATION_FORCE_RELEASE, delay.Milliseconds())
	request.Name = movedLockName
	sentAt := time.Now()
	response := operator.call(request)
	require.GreaterOrEqual(t, time.Since(sentAt), delay)
	requireStatus(t, response, meridianv1.Status_STATUS_OK, "")
	require.Zero(t, response.RetryAfterMs)

	require.Equal(t, request.Id+1, operator.call(newGet(0)).Id)
	polltest.WaitUntil(t, testTimeout, func() bool { return strings.Contains(f.readAuditLog(), "STATUS_OK") })
	require.NotContains(t, f.readAuditLog(), "STATUS_NOT_HELD")
}
