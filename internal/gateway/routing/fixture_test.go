package routing

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/actor"
	"github.com/cinderholt/meridian/internal/actor/actortest"
	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

// fixture runs a router on east-1 with a simulated clock. The groups "east" and
// "west" each own the namespace with their name.
type fixture struct {
	*actortest.Environment
	t      testing.TB
	config *config.Config
	now    clock.Instant
	router *Router
	// leaders maps the replicas that answer queries, as leaders, to their terms.
	leaders        map[string]uint64
	directoryIndex uint64
	// Background work runs after each frame, unless holdsCallbacks is set.
	holdsCallbacks bool
}

func newEmptyFixture(t testing.TB) *fixture {
	f := &fixture{t: t, now: clock.Instant(time.Hour), leaders: map[string]uint64{"east-1": 1, "west-1": 1}}
	f.config = &config.Config{Timing: config.DefaultTiming(), Nodes: []config.Node{
		{Name: "west-1", Region: "us-west", Group: "west", Voter: true, ClientAddress: "127.0.0.1:2"},
		{Name: "west-2", Region: "us-west", Group: "west"},
		{Name: "east-1", Region: "us-east", Group: "east", ClientAddress: "127.0.0.1:1"},
		{Name: "east-2", Region: "us-east", Group: "east", Voter: true},
	}}
	f.Environment = actortest.NewEnvironment("east-1", f.config, &f.now, actortest.NewRandom())
	f.router = NewRouter(f)
	return f
}

func newFixture(t testing.TB) *fixture {
	f := newEmptyFixture(t)
	f.publishOwners(map[string]string{"east": "east", "west": "west"})
	f.advanceClock(actor.TickInterval)
	return f
}

func (f *fixture) runCallbacks() {
	if !f.holdsCallbacks {
		f.DrainBackgroundWork()
	}
}

func (f *fixture) receive(envelope *peerpb.Envelope) {
	f.router.Receive(envelope)
	f.router.Flush()
}

func (f *fixture) buildDirectory(owners map[string]string) *meridianv1.Directory {
	f.directoryIndex++
	directory := &meridianv1.Directory{
		Voters: []*meridianv1.Voter{{Node: "west-1", Region: "us-west"}, {Node: "east-2", Region: "us-east"}},
		Index:  f.directoryIndex,
		Groups: []*meridianv1.Group{{Name: "east", Region: "us-east"}, {Name: "west", Region: "us-west"}},
	}
	for _, name := range slices.Sorted(maps.Keys(owners)) {
		directory.Namespaces = append(directory.Namespaces, &meridianv1.Namespace{Name: name, Group: owners[name]})
	}
	slices.SortFunc(directory.Namespaces, func(a, b *meridianv1.Namespace) int { return strings.Compare(a.Name, b.Name) })
	return directory
}

func (f *fixture) publishOwners(owners map[string]string) {
	f.receive(&peerpb.Envelope{Body: &peerpb.Envelope_Directory{Directory: f.buildDirectory(owners)}})
}

func (f *fixture) declareLeader(node string, term uint64, sentAt int64) {
	info := &peerpb.LeaderInfo{Group: f.config.FindNode(node).Group, Leader: node, Term: term, SentAt: sentAt}
	f.receive(&peerpb.Envelope{From: node, Body: &peerpb.Envelope_LeaderInfo{LeaderInfo: info}})
}

func (f *fixture) advanceClock(duration time.Duration) {
	for range duration / actor.TickInterval {
		f.now = f.now.Add(actor.TickInterval)
		f.router.Tick()
		f.router.Flush()
		for _, query := range takeSent[*peerpb.Envelope_LeaderQuery](f) {
			if term := f.leaders[query.To]; term != 0 {
				f.declareLeader(query.To, term, query.GetLeaderQuery().SentAt)
			}
		}
	}
}

// takeSent removes and returns the sent envelopes with the given body type.
func takeSent[Body any](f *fixture) (taken []*peerpb.Envelope) {
	f.Sent = slices.DeleteFunc(f.Sent, func(envelope *peerpb.Envelope) bool {
		_, matches := envelope.Body.(Body)
		if matches {
			taken = append(taken, envelope)
		}
		return matches
	})
	return taken
}

func (f *fixture) takeBatches() []*peerpb.Envelope { return takeSent[*peerpb.Envelope_Batch](f) }

type forwardedRequest struct {
	*meridianv1.Request
	segment protocol.Segment
}

func (f *fixture) decodeBatches(batches []*peerpb.Envelope) (requests []forwardedRequest) {
	for _, batch := range batches {
		for segments := batch.GetBatch().Segments; len(segments) > 0; {
			segment, rest, err := protocol.CutSegment(segments)
			require.NoError(f.t, err)
			var frame meridianv1.RequestFrame
			require.NoError(f.t, frame.UnmarshalVT(segment.Items))
			for _, request := range frame.Requests {
				requests = append(requests, forwardedRequest{request, segment})
			}
			segments = rest
		}
	}
	return requests
}

func (f *fixture) sendReply(from string, reply *peerpb.BatchReply) {
	f.receive(&peerpb.Envelope{From: from, Body: &peerpb.Envelope_BatchReply{BatchReply: reply}})
}

func (f *fixture) sendOutcome(batch *peerpb.Envelope, outcome peerpb.BatchOutcome) {
	f.sendReply(batch.To, &peerpb.BatchReply{BatchIds: []uint64{batch.GetBatch().Id}, Outcome: outcome})
}

// answerBatches answers every request with OK and state.
func (f *fixture) answerBatches(batches []*peerpb.Envelope, state *meridianv1.LockState) {
	f.respondToBatches(batches, &meridianv1.Response{State: state, Incarnation: testIncarnation})
}

func (f *fixture) respondToBatches(batches []*peerpb.Envelope, response *meridianv1.Response) {
	for i, batch := range batches {
		reply := &peerpb.BatchReply{BatchIds: []uint64{batch.GetBatch().Id}}
		for _, request := range f.decodeBatches(batches[i : i+1]) {
			response.Id = request.Id
			items := protocol.AppendItem(nil, response)
			reply.Segments = protocol.AppendSegment(reply.Segments, protocol.Segment{Connection: request.segment.Connection, Items: items})
		}
		f.sendReply(batch.To, reply)
	}
}

const (
	testIdentity    = protocol.IdentityID(42)
	testWatchLimit  = 500
	testIncarnation = 7
)

type testClient struct {
	fixture     *fixture
	connection  *Connection
	lastID      uint64
	isCongested bool
	received    meridianv1.ResponseFrame
}

func (f *fixture) connect() *testClient {
	client := &testClient{fixture: f}
	client.connection = f.router.NewConnection(ConnectionOptions{
		Identity:      testIdentity,
		Deliver:       func(items []byte) { require.NoError(f.t, client.received.UnmarshalVT(items)) },
		IsCongested:   func() bool { return client.isCongested },
		GetWatchLimit: func() int { return testWatchLimit },
	})
	return client
}

// send numbers requests consecutively and submits them in one frame.
func (c *testClient) send(requests ...*meridianv1.Request) {
	var frame []byte
	for _, request := range requests {
		c.lastID++
		request.Id = c.lastID
		frame = protocol.AppendItem(frame, request)
	}
	require.NoError(c.fixture.t, c.fixture.router.SubmitFrame(c.connection, frame))
	c.fixture.runCallbacks()
	c.fixture.router.Flush()
}

func (c *testClient) takeResponses() []*meridianv1.Response {
	responses := c.received.Responses
	c.received.Responses = nil
	return responses
}

// requireResponse takes the only received response.
func (c *testClient) requireResponse(status meridianv1.Status, messagePart string) *meridianv1.Response {
	t, responses := c.fixture.t, c.takeResponses()
	t.Helper()
	require.Len(t, responses, 1)
	require.Equal(t, status, responses[0].Status, responses[0].Message)
	require.Contains(t, responses[0].Message, messagePart)
	return responses[0]
}

func newAcquire(namespace string) *meridianv1.Request {
	return &meridianv1.Request{Operation: meridianv1.Operation_OPERATION_ACQUIRE, Namespace: namespace, Name: "lock", SessionId: 1, Incarnation: 1}
}

func newWaitingAcquire(namespace string, sessionID uint64) *meridianv1.Request {
	request := newAcquire(namespace)
	request.Wait, request.SessionId = true, sessionID
	return request
}

func newRenewal(namespace string) *meridianv1.Request {
	return &meridianv1.Request{Operation: meridianv1.Operation_OPERATION_RENEW, Namespace: namespace, SessionIds: []uint64{1}, Incarnations: []uint64{1}}
}

func listIDs[T interface{ GetId() uint64 }](messages []T) (ids []uint64) {
	for _, message := range messages {
		ids = append(ids, message.GetId())
	}
	return ids
}

func listRecipients(envelopes []*peerpb.Envelope) (recipients []string) {
	for _, envelope := range envelopes {
		recipients = append(recipients, envelope.To)
	}
	return recipients
}
