package routing

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/actor"
	"github.com/cinderholt/meridian/internal/flowcontrol"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

// floodSize is a number of acquires that exceeds the windows and the backlog.
const floodSize = 500_000

func TestFrameBecomesOneBatchPerGroupAndKind(t *testing.T) {
	f := newFixture(t)
	client := f.connect()
	get := &meridianv1.Request{Operation: meridianv1.Operation_OPERATION_GET, Namespace: "east", Name: "lock"}
	client.send(newAcquire("east"), newAcquire("west"), newRenewal("east"), get, newAcquire("east"))
	client.send(newRenewal("east"))
	f.advanceClock(actor.TickInterval)

	batches := f.takeBatches()
	var summaries []string
	for i, batch := range batches {
		summaries = append(summaries, fmt.Sprintf("%s %s %s %v", batch.To, batch.GetBatch().Kind, batch.Lane, listIDs(f.decodeBatches(batches[i:i+1]))))
	}
	require.Equal(t, []string{
		"east-1 BATCH_KIND_WRITE LANE_DATA [1 5]",
		"east-1 BATCH_KIND_READ LANE_DATA [4]",
		"west-1 BATCH_KIND_WRITE LANE_DATA [2]",
		"east-1 BATCH_KIND_RENEW LANE_CONTROL [3 6]",
	}, summaries)

	f.answerBatches(batches, nil)
	require.Equal(t, []uint64{1, 5, 4, 2, 3, 6}, listIDs(client.takeResponses()))
	f.advanceClock(flowcontrol.RequestTimeout)
	require.Empty(t, f.takeBatches())
	require.Empty(t, client.takeResponses())
}

func TestOnlyABusyLocalGroupGetsPacedBatches(t *testing.T) {
	const requestCount = 10
	for _, test := range []struct {
		namespace                        string
		gatewayCount, expectedBatchCount int
	}{
		{"east", 3, requestCount},
		{"east", 100, 2},
		{"west", 100, requestCount},
	} {
		f := newFixture(t)
		f.router.windowConfig, f.router.localGatewayCount = f.router.environment.Config(), test.gatewayCount
		f.connect().send(newAcquire(test.namespace))
		f.now = f.now.Add(time.Millisecond)
		f.answerBatches(f.takeBatches(), nil)

		for range requestCount {
			f.connect().send(newAcquire(test.namespace))
		}
		batches := f.takeBatches()
		require.Len(t, batches, test.expectedBatchCount, test)
		f.answerBatches(batches[:1], nil)
		require.Len(t, f.decodeBatches(f.takeBatches()), requestCount-test.expectedBatchCount, test)
	}
}

func TestNewLeaderGetsUnansweredBatchesInOrder(t *testing.T) {
	f := newFixture(t)
	client := f.connect()
	for range 3 {
		client.send(newAcquire("east"))
	}
	f.answerBatches(f.takeBatches()[1:2], nil)

	f.declareLeader("east-2", 2, 0)
	f.declareLeader("east-1", 1, int64(f.now)) // The deposed leader is ignored.
	client.send(newAcquire("east"))
	batches := f.takeBatches()
	require.Equal(t, []string{"east-2", "east-2", "east-2"}, listRecipients(batches))
	require.Equal(t, []uint64{1, 3, 4}, listIDs(f.decodeBatches(batches)))

	f.sendOutcome(&peerpb.Envelope{To: "east-1", Body: batches[0].Body}, peerpb.BatchOutcome_BATCH_OUTCOME_OVERLOADED)
	f.declareLeader("east-2", 3, 0)
	require.Equal(t, []uint64{1, 3, 4}, listIDs(f.decodeBatches(f.takeBatches())))
}

func TestRejectedBatchWaitsForANewQuery(t *testing.T) {
	f := newFixture(t)
	client := f.connect()
	client.send(newAcquire("east"))
	f.sendOutcome(f.takeBatches()[0], peerpb.BatchOutcome_BATCH_OUTCOME_NOT_LEADER)
	f.declareLeader("east-1", 1, 0)
	client.send(newAcquire("east"))
	require.Empty(t, f.takeBatches())

	f.advanceClock(actor.TickInterval)
	require.Equal(t, []uint64{1, 2}, listIDs(f.decodeBatches(f.takeBatches())))
}

func TestUnreachableGroupIsRejectedAndRecovers(t *testing.T) {
	f := newFixture(t)
	client := f.connect()
	delete(f.leaders, "west-1")
	client.send(newAcquire("west"))
	f.advanceClock(2800 * time.Millisecond)
	require.Empty(t, client.takeResponses(), "a delay spike is not a failure")
	f.advanceClock(200 * time.Millisecond)
	client.requireResponse(meridianv1.Status_STATUS_UNAVAILABLE, `namespace "west" is owned by region "us-west"`)

	f.takeBatches()
	client.send(newAcquire("west"), newAcquire("east"))
	client.requireResponse(meridianv1.Status_STATUS_UNAVAILABLE, "us-west")
	batches := f.takeBatches()
	require.Equal(t, []string{"east-1"}, listRecipients(batches))
	f.answerBatches(batches, nil)

	f.leaders["west-2"] = 2
	f.advanceClock(time.Second)
	client.send(newAcquire("west"))
	require.Equal(t, []string{"west-2"}, listRecipients(f.takeBatches()))
}

func TestPauseOfTheGatewayFailsNoRequest(t *testing.T) {
	f := newFixture(t)
	client := f.connect()
	delete(f.leaders, "west-1")
	client.send(newAcquire("east"), newAcquire("west"))
	f.now = f.now.Add(4 * time.Second)
	f.advanceClock(100 * time.Millisecond)
	require.Empty(t, client.takeResponses())
	f.advanceClock(time.Second)
	client.requireResponse(meridianv1.Status_STATUS_UNAVAILABLE, "us-west")
}

func TestOverloadRejectsAcquiresFirst(t *testing.T) {
	f := newFixture(t)
	client := f.connect()
	client.send(slices.Repeat([]*meridianv1.Request{newAcquire("east")}, floodSize)...)
	rejectionCount := len(client.takeResponses())
	require.Positive(t, rejectionCount)

	release := newAcquire("east")
	release.Operation, release.Token = meridianv1.Operation_OPERATION_RELEASE, 1
	client.send(newAcquire("east"), release, newRenewal("east"), newAcquire("west"))
	require.Positive(t, client.requireResponse(meridianv1.Status_STATUS_RESOURCE_EXHAUSTED, "overloaded").RetryAfterMs)
	f.advanceClock(actor.TickInterval)
	forwardedCount := 0
	for batches := f.takeBatches(); len(batches) > 0; batches = f.takeBatches() {
		forwardedCount += len(f.decodeBatches(batches))
		for _, batch := range batches {
			require.LessOrEqual(t, len(batch.GetBatch().Segments), flowcontrol.MaxBatchCost)
			f.sendOutcome(batch, peerpb.BatchOutcome_BATCH_OUTCOME_ANSWERED)
		}
	}
	require.Equal(t, floodSize+3, forwardedCount+rejectionCount)

	client.send(newAcquire("east"))
	require.Empty(t, client.takeResponses())
	f.sendOutcome(f.takeBatches()[0], peerpb.BatchOutcome_BATCH_OUTCOME_OVERLOADED)
	client.requireResponse(meridianv1.Status_STATUS_UNAVAILABLE, "overloaded")
}

func TestResponsesToPendingGetsFitInTheDataLane(t *testing.T) {
	// A data lane queues 64 MiB, of which Raft appends use up to 16 MiB.
	const maxResponseBytes = 48 << 20
	for _, namespace := range []string{"east", "west"} {
		f := newFixture(t)
		get := &meridianv1.Request{Operation: meridianv1.Operation_OPERATION_GET, Namespace: namespace, Name: "x"}
		f.connect().send(slices.Repeat([]*meridianv1.Request{get}, 50_000)...)
		busyCount := len(f.decodeBatches(f.takeBatches()))
		for range 10_000 {
			f.connect().send(get)
		}
		lightCount := len(f.decodeBatches(f.takeBatches()))
		require.Greater(t, busyCount, 4096)
		require.Positive(t, lightCount)
		require.Less(t, (busyCount+lightCount)*(protocol.MaxValueSize+protocol.MaxLabelLength), maxResponseBytes)
	}
}

func TestBusyConnectionDoesNotStarveLightOne(t *testing.T) {
	f := newFixture(t)
	busy, light := f.connect(), f.connect()
	for range 3 {
		busy.send(slices.Repeat([]*meridianv1.Request{newAcquire("east")}, floodSize)...)
		require.NotEmpty(t, busy.takeResponses())
		light.send(slices.Repeat([]*meridianv1.Request{newAcquire("east")}, 10)...)
		require.Empty(t, light.takeResponses())
		f.advanceClock(actor.TickInterval)
	}
}

func TestUnknownNamespaceWaitsForTheDirectory(t *testing.T) {
	f := newEmptyFixture(t)
	client := f.connect()
	client.send(newAcquire("new"))
	f.advanceClock(unroutedTimeout)
	client.requireResponse(meridianv1.Status_STATUS_UNAVAILABLE, "directory")

	client.send(newAcquire("new"), newAcquire("absent"), newAcquire("new"), newAcquire("orphan"))
	f.publishOwners(map[string]string{"new": "west", "orphan": ""})
	client.requireResponse(meridianv1.Status_STATUS_UNAVAILABLE, `"orphan" has no owner`)
	f.advanceClock(unroutedTimeout)
	require.Equal(t, []uint64{2, 4}, listIDs(f.decodeBatches(f.takeBatches())))
	client.requireResponse(meridianv1.Status_STATUS_UNAVAILABLE, "confirm its absence")
}

func TestDisconnectReportsWaitingSessions(t *testing.T) {
	f := newFixture(t)
	client := f.connect()
	client.send(newAcquire("east"), newWaitingAcquire("east", 3), newWaitingAcquire("east", 2), newWaitingAcquire("west", 4),
		newWaitingAcquire("east", 3), newWaitingAcquire("east", 5),
		&meridianv1.Request{Operation: meridianv1.Operation_OPERATION_CLOSE_SESSION, Namespace: "east", SessionId: 5, Incarnation: 1})
	batches := f.takeBatches()
	f.router.Disconnect(client.connection)
	f.answerBatches(batches, nil)
	require.Empty(t, client.takeResponses())

	var sessions []string
	for _, request := range f.decodeBatches(f.takeBatches()) {
		require.Equal(t, meridianv1.Operation_OPERATION_DISCONNECT, request.Operation)
		require.Equal(t, f.decodeBatches(batches)[0].segment.Connection, request.segment.Connection)
		require.Equal(t, testIdentity, request.segment.Identity)
		sessions = append(sessions, fmt.Sprintf("%s/%d", request.Namespace, request.SessionId))
	}
	require.Equal(t, []string{"east/2", "east/3", "west/4"}, sessions)
}

func TestResyncGoesOnlyToAffectedWaiters(t *testing.T) {
	f := newFixture(t)
	waiter, other := f.connect(), f.connect()
	waiter.send(newWaitingAcquire("east", 1))
	other.send(newAcquire("east"), newWaitingAcquire("west", 2))
	f.answerBatches(f.takeBatches(), nil)
	waiter.takeResponses()
	other.takeResponses()

	f.declareLeader("east-2", 2, 0)
	require.Equal(t, meridianv1.Event_EVENT_RESYNC, waiter.requireResponse(meridianv1.Status_STATUS_OK, "").Event)
	f.publishOwners(map[string]string{"east": "west", "west": "west"})
	require.Equal(t, meridianv1.Event_EVENT_RESYNC, waiter.requireResponse(meridianv1.Status_STATUS_OK, "").Event)
	require.Empty(t, other.takeResponses())
}

func TestRequestWithDuplicateFieldsIsNotForwarded(t *testing.T) {
	f := newFixture(t)
	client, request := f.connect(), newAcquire("east")
	request.Id = 1
	frame := protowire.AppendBytes(protowire.AppendTag(nil, 1, protowire.BytesType), slices.Repeat(protocol.Marshal(request), 50))
	require.NoError(t, f.router.SubmitFrame(client.connection, frame))
	f.router.Flush()
	client.requireResponse(meridianv1.Status_STATUS_INVALID_ARGUMENT, "duplicate fields")
	require.Empty(t, f.takeBatches())
}

func TestRequestWithUnknownFieldIsNotForwarded(t *testing.T) {
	acquire, admin, action := newAcquire("east"), newStatusQuery("west-1"), newStatusQuery("west-1")
	list := &meridianv1.Request{
		Operation: meridianv1.Operation_OPERATION_LIST, Namespace: "east", List: &meridianv1.ListQuery{Kind: meridianv1.ListKind_LIST_KIND_LOCKS},
	}
	for request, padded := range map[*meridianv1.Request]proto.Message{
		acquire: acquire, list: list.List, admin: admin.Admin, action: action.Admin.GetGetNodeStatus(),
	} {
		f := newFixture(t)
		client := f.connect()
		padded.ProtoReflect().SetUnknown(protowire.AppendBytes(protowire.AppendTag(nil, 99, protowire.BytesType), make([]byte, 1000)))
		client.send(request)
		client.requireResponse(meridianv1.Status_STATUS_INVALID_ARGUMENT, "needs a newer server")
		require.Empty(t, f.takeBatches())
	}
}

// FuzzSubmitFrame checks that no frame crashes the router or reaches a leader
// with an invalid request.
func FuzzSubmitFrame(fuzzer *testing.F) {
	for _, request := range []*meridianv1.Request{newWaitingAcquire("east", 1), newRenewal("west"), newWatch("lock"), newStatusQuery("west-1")} {
		request.Id = 1
		fuzzer.Add(protocol.AppendItem(protocol.AppendItem(nil, request), request))
	}
	fuzzer.Fuzz(func(t *testing.T, frame []byte) {
		f := newFixture(t)
		client := f.connect()
		_ = f.router.SubmitFrame(client.connection, frame)
		f.router.Flush()
		for _, request := range f.decodeBatches(f.takeBatches()) {
			require.NoError(t, protocol.ValidateRequest(request.Request))
		}
		f.now = f.now.Add(time.Minute)
		f.advanceClock(actor.TickInterval)
		f.router.Disconnect(client.connection)
	})
}

// BenchmarkForwardRequests measures decoding, validation and batching.
func BenchmarkForwardRequests(b *testing.B) {
	const requestsPerFrame = 128
	f := newFixture(b)
	connection := f.connect().connection
	frame := buildBenchmarkFrame(requestsPerFrame)
	var submission Submission
	for b.Loop() {
		_, _ = submission.AddFrame(connection, frame)
		f.router.Submit(&submission)
		submission.Reset()
		f.router.Flush()
		f.sendOutcome(f.takeBatches()[0], peerpb.BatchOutcome_BATCH_OUTCOME_ANSWERED)
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*requestsPerFrame), "ns/request")
}

// BenchmarkShedRequests measures the router's thread while a window is full.
func BenchmarkShedRequests(b *testing.B) {
	const requestsPerFrame = 128
	f := newFixture(b)
	f.connect().send(slices.Repeat([]*meridianv1.Request{newAcquire("east")}, floodSize)...)
	connection := f.router.NewConnection(ConnectionOptions{Identity: testIdentity, Deliver: func([]byte) {}})
	var submission Submission
	_, _ = submission.AddFrame(connection, buildBenchmarkFrame(requestsPerFrame))
	for b.Loop() {
		f.router.Submit(&submission)
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*requestsPerFrame), "ns/request")
}

func buildBenchmarkFrame(requestCount int) []byte {
	request := newAcquire("east")
	request.Id, request.Name = 1<<30, "instrument/0123456789"
	return slices.Repeat(protocol.AppendItem(nil, request), requestCount)
}

func TestWritesFromBeforeALongPauseAreNotForwarded(t *testing.T) {
	for pause, isLong := range map[time.Duration]bool{protocol.MaxGatewayPause: false, protocol.MaxGatewayPause + 1: true} {
		f := newFixture(t)
		abortCount := 0
		connectSocket := func() *testClient {
			client := f.connect()
			client.connection.options.Abort = func() { abortCount++ }
			return client
		}
		earlier := connectSocket()
		f.now = f.now.Add(pause)
		earlier.send(newAcquire("east"))
		require.Equal(t, isLong, len(f.takeBatches()) == 0)

		connectSocket().send(newAcquire("east"))
		f.advanceClock(actor.TickInterval)
		require.Len(t, f.takeBatches(), 1)
		require.Equal(t, isLong, abortCount == 1)
	}
}
