package gateway

import (
	"crypto/tls"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/actor"
	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/platform/pki"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

const (
	testNode    = "east-1"
	testTimeout = 60 * time.Second
	// A FORCE_RELEASE of movedLockName gets an OK with a delay of Request.token ms, and then the NOT_HELD of a retransmitted copy.
	movedLockName = "moved"
)

// fixture runs a TLS gateway in front of a mock leader that owns "orders". The
// leader answers OK, and puts a value of Request.token bytes in the answer to a GET.
type fixture struct {
	t               testing.TB
	directory       string
	config          *config.Config
	loop            *actor.Loop
	gateway         *Gateway
	dialedAddress   string
	disconnectCount atomic.Int64
}

func startFixture(t testing.TB, idleTimeout time.Duration) *fixture {
	return startFixtureAt(t, "127.0.0.1:0", idleTimeout)
}

func startFixtureAt(t testing.TB, address string, idleTimeout time.Duration) *fixture {
	f := &fixture{t: t, directory: t.TempDir()}
	require.NoError(t, pki.CreateAuthority(f.directory))
	require.NoError(t, pki.IssueNodeCertificate(f.directory, testNode, nil, time.Hour))
	credentials, err := pki.LoadNodeCredentials(f.directory, testNode)
	require.NoError(t, err)
	f.config = &config.Config{
		Timing: config.Timing{UnreachableTimeout: testTimeout},
		Nodes:  []config.Node{{Name: testNode, Region: "us-east", Group: "east", ClientAddress: address, DataDirectory: f.directory}},
		Access: []config.AccessRule{
			{Identity: "worker", Namespaces: []string{"orders"}, Rights: []string{"lock"}},
			{Identity: "operator", Namespaces: []string{"*"}, Rights: []string{"admin"}},
			{Identity: "observer", Namespaces: []string{"orders"}, Rights: []string{"read"}},
		},
	}
	logger := slog.New(slog.DiscardHandler)
	ticker, tickerErr := actor.StartTicker(t.Context())
	require.NoError(t, tickerErr)
	f.loop = actor.NewLoop(actor.LoopOptions{Ticker: ticker, Node: testNode, Config: func() *config.Config { return f.config }, Logger: logger, FlushOutput: func() {}, Send: f.answerEnvelope})
	f.gateway, err = Start(Options{Loop: f.loop, Config: f.config, Node: testNode, Credentials: credentials, Logger: logger, IdleTimeout: idleTimeout})
	require.NoError(t, err)
	f.dialedAddress = f.gateway.Address().String()
	f.loop.Deliver(&peerpb.Envelope{Body: &peerpb.Envelope_Directory{Directory: &meridianv1.Directory{
		Index:      1,
		Groups:     []*meridianv1.Group{{Name: "east", Region: "us-east"}},
		Namespaces: []*meridianv1.Namespace{{Name: "orders", Group: "east"}, {Name: "payments", Group: "east"}},
	}}})
	// A leader that was discovered later would send EVENT_RESYNC ahead of a waiter's response.
	f.answerEnvelope(&peerpb.Envelope{Body: &peerpb.Envelope_LeaderQuery{}})
	var running sync.WaitGroup
	running.Go(func() { f.loop.Run(t.Context(), f.gateway.Actor()) })
	t.Cleanup(running.Wait)
	t.Cleanup(f.gateway.Close)
	return f
}

func (f *fixture) answerEnvelope(envelope *peerpb.Envelope) {
	reply := &peerpb.Envelope{From: testNode}
	switch body := envelope.Body.(type) {
	case *peerpb.Envelope_LeaderQuery:
		reply.Body = &peerpb.Envelope_LeaderInfo{LeaderInfo: &peerpb.LeaderInfo{Group: "east", Leader: testNode, Term: 1}}
	case *peerpb.Envelope_AdminCall:
		reply.Body = &peerpb.Envelope_AdminReply{AdminReply: &peerpb.AdminReply{Id: body.AdminCall.Id, Response: &meridianv1.Response{}}}
	case *peerpb.Envelope_Batch:
		reply.Body = &peerpb.Envelope_BatchReply{BatchReply: f.answerBatch(body.Batch)}
	}
	f.loop.Deliver(reply)
}

func (f *fixture) answerBatch(batch *peerpb.Batch) *peerpb.BatchReply {
	reply := &peerpb.BatchReply{BatchIds: []uint64{batch.Id}}
	for segments := batch.Segments; len(segments) > 0; {
		segment, rest, err := protocol.CutSegment(segments)
		assert.NoError(f.t, err)
		segment.Items = f.answerRequests(segment.Items)
		reply.Segments, segments = protocol.AppendSegment(reply.Segments, segment), rest
	}
	return reply
}

func (f *fixture) answerRequests(items []byte) (responses []byte) {
	var frame meridianv1.RequestFrame
	assert.NoError(f.t, frame.UnmarshalVTUnsafe(items))
	for _, request := range frame.Requests {
		response := &meridianv1.Response{Id: request.Id}
		switch request.Operation {
		case meridianv1.Operation_OPERATION_GET:
			response.State = &meridianv1.LockState{Value: make([]byte, request.Token)}
		case meridianv1.Operation_OPERATION_DISCONNECT:
			f.disconnectCount.Add(1)
		case meridianv1.Operation_OPERATION_FORCE_RELEASE:
			if request.Name == movedLockName {
				responses = protocol.AppendItem(responses, &meridianv1.Response{Id: request.Id, RetryAfterMs: uint32(request.Token)})
				response.Status = meridianv1.Status_STATUS_NOT_HELD
			}
		default:
		}
		responses = protocol.AppendItem(responses, response)
	}
	return responses
}

func (f *fixture) issueCredentials(identity string) *tls.Config {
	require.NoError(f.t, pki.IssueClientCertificate(f.directory, identity, time.Hour))
	credentials, err := pki.LoadCredentials(pki.GetCertificatePath(f.directory, pki.AuthorityName),
		pki.GetCertificatePath(f.directory, identity), pki.GetKeyPath(f.directory, identity))
	require.NoError(f.t, err)
	return credentials.DialConfig(testNode)
}

type testClient struct {
	t        testing.TB
	conn     net.Conn
	reader   *protocol.FrameReader
	lastID   uint64
	received meridianv1.ResponseFrame
}

func (f *fixture) connect(identity string) *testClient { return f.dial(f.issueCredentials(identity)) }

func (f *fixture) dial(credentials *tls.Config) *testClient {
	conn, err := tls.Dial("tcp", f.dialedAddress, credentials)
	require.NoError(f.t, err)
	f.t.Cleanup(func() { _ = conn.NetConn().Close() })
	require.NoError(f.t, conn.SetDeadline(time.Now().Add(testTimeout)))
	require.NoError(f.t, protocol.WritePreface(conn, protocol.ClientMagic))
	require.NoError(f.t, protocol.ReadPreface(conn, protocol.ClientMagic))
	return &testClient{t: f.t, conn: conn, reader: protocol.NewFrameReader(conn, protocol.MaxFrameSize)}
}

func (c *testClient) writeBytes(data []byte) {
	_, err := c.conn.Write(data)
	require.NoError(c.t, err)
}

// sendCopies sends count copies of request in one frame, with consecutive IDs.
func (c *testClient) sendCopies(request *meridianv1.Request, count int) {
	var items []byte
	for range count {
		c.lastID++
		request.Id = c.lastID
		items = protocol.AppendItem(items, request)
	}
	c.writeBytes(protocol.AppendFrame(nil, items))
}

func isProgressEvent(response *meridianv1.Response) bool { return response.SizeVT() == 0 }

func (c *testClient) receiveResponse() *meridianv1.Response {
	for len(c.received.Responses) == 0 {
		frame, err := c.reader.ReadFrame()
		require.NoError(c.t, err)
		require.NoError(c.t, c.received.UnmarshalVT(frame))
		c.received.Responses = slices.DeleteFunc(c.received.Responses, isProgressEvent)
	}
	response := c.received.Responses[0]
	c.received.Responses = c.received.Responses[1:]
	return response
}

func (c *testClient) call(request *meridianv1.Request) *meridianv1.Response {
	c.sendCopies(request, 1)
	return c.receiveResponse()
}

func requireStatus(t *testing.T, response *meridianv1.Response, expected meridianv1.Status, messagePart string) {
	t.Helper()
	require.Equal(t, expected, response.Status, response.Message)
	require.Contains(t, response.Message, messagePart)
}

// newRequest returns a valid request for the lock orders/a.
func newRequest(operation meridianv1.Operation, token int64) *meridianv1.Request {
	return &meridianv1.Request{Id: 1, Operation: operation, Namespace: "orders", Name: "a", SessionId: 1, Incarnation: 1, Token: token, Wait: true}
}

func newAcquire() *meridianv1.Request { return newRequest(meridianv1.Operation_OPERATION_ACQUIRE, 0) }

func newGet(valueSize int64) *meridianv1.Request {
	return newRequest(meridianv1.Operation_OPERATION_GET, valueSize)
}
