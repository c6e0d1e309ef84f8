package multiplexer

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
)

var (
	testProcess = &meridianv1.ProcessName{BootId: "boot", PidNamespace: 7, Pid: 1, PidfdInode: 100, IsSoleWorker: true}
	testPing    = &meridianv1.Request{Id: 2, Operation: meridianv1.Operation_OPERATION_PING}
)

func newConnectedMultiplexer() *Multiplexer {
	m := New(0)
	m.SetConnected(0)
	return m
}

func openStream(m *Multiplexer, peer *meridianv1.ProcessName) *Stream {
	return openProcessStream(m, &Process{Name: peer})
}

func openProcessStream(m *Multiplexer, process *Process) *Stream {
	return m.OpenStream(process, StreamHooks{NotifyOutput: func() {}, NotifyWindow: func() {}, ReportRejectedBinding: func(string) {}})
}

func encodeItems(messages ...protocol.Message) (items []byte) {
	for _, message := range messages {
		items = protocol.AppendItem(items, message)
	}
	return items
}

func bindSession(s *Stream, sessionID uint64, process *meridianv1.ProcessName) {
	request := &meridianv1.Request{Id: 2, Operation: meridianv1.Operation_OPERATION_BIND_SESSION, Namespace: "orders", SessionId: sessionID}
	if process != nil {
		request.Process, request.Attach = process, &meridianv1.Attach{Nonce: 9, TtlMs: 5000}
	}
	s.Forward(encodeItems(request))
}

func takeCloses(t *testing.T, m *Multiplexer) (closes []*meridianv1.Request) {
	var frame meridianv1.RequestFrame
	require.NoError(t, frame.UnmarshalVT(m.TakeOutput(nil)))
	for _, request := range frame.Requests {
		require.NoError(t, protocol.ValidateRequest(request))
		if request.Operation == meridianv1.Operation_OPERATION_CLOSE_SESSION {
			closes = append(closes, request)
		}
	}
	return closes
}

func sendResponse(t *testing.T, m *Multiplexer, streamID uint64, response *meridianv1.Response) {
	require.NoError(t, m.Receive(m.Now(), encodeItems(&meridianv1.Response{StreamId: streamID}, response)))
}

func TestExitClosesOnlyTheBoundSessionsOfItsProcess(t *testing.T) {
	m := newConnectedMultiplexer()
	stream := openStream(m, testProcess)
	bindSession(openStream(m, testProcess), 1, testProcess)
	bindSession(stream, 2, testProcess)
	bindSession(stream, 3, testProcess)
	bindSession(stream, 2, nil)
	stream.Close()
	require.Empty(t, takeCloses(t, m))
	require.Equal(t, 5*time.Second, stream.BindingLifetime())

	stream.HandleExit()
	closes := takeCloses(t, m)
	require.Len(t, closes, 1)
	require.EqualValues(t, 3, closes[0].SessionId)
	require.EqualValues(t, 9, closes[0].Attach.Nonce)
}

func TestBindingMustNameThePeer(t *testing.T) {
	for name, test := range map[string]struct {
		peer          *meridianv1.ProcessName
		expectedCount int
	}{
		"only the pidfd inode":   {&meridianv1.ProcessName{BootId: "boot", PidfdInode: 100}, 1},
		"only namespace and PID": {&meridianv1.ProcessName{BootId: "boot", PidNamespace: 7, Pid: 1}, 1},
		"unknown peer":           {nil, 0},
		"other machine":          {&meridianv1.ProcessName{BootId: "other", PidNamespace: 7, Pid: 1, PidfdInode: 100}, 0},
		"reused PID":             {&meridianv1.ProcessName{BootId: "boot", PidNamespace: 7, Pid: 1, PidfdInode: 101}, 0},
		"other PID":              {&meridianv1.ProcessName{BootId: "boot", PidNamespace: 7, Pid: 2}, 0},
		"other namespace":        {&meridianv1.ProcessName{BootId: "boot", PidNamespace: 8, Pid: 1}, 0},
		"unreadable namespace":   {&meridianv1.ProcessName{BootId: "boot", Pid: 1}, 0},
	} {
		stream := openStream(newConnectedMultiplexer(), test.peer)
		bindSession(stream, 1, testProcess)
		require.Equal(t, test.expectedCount, stream.HandleExit(), name)
	}
}

func TestBindingWithoutDeclarationIsRejected(t *testing.T) {
	undeclared := testProcess.CloneVT()
	undeclared.IsSoleWorker = false
	stream := openStream(newConnectedMultiplexer(), testProcess)
	bindSession(stream, 1, undeclared)
	require.Zero(t, stream.HandleExit())
}

func TestCloseIsRepeatedUntilAnswered(t *testing.T) {
	m := newConnectedMultiplexer()
	stream := openStream(m, testProcess)
	bindSession(stream, 1, testProcess)
	m.SetDisconnected(errNotConnected)
	stream.HandleExit()
	require.False(t, m.HasOutput())

	m.SetConnected(0)
	first := takeCloses(t, m)[0]
	m.SetConnected(0)
	second := takeCloses(t, m)[0]
	require.Greater(t, second.Id, first.Id)

	sendResponse(t, m, ownStreamID, &meridianv1.Response{Id: second.Id, Status: meridianv1.Status_STATUS_UNAVAILABLE})
	require.Empty(t, takeCloses(t, m))
	m.Advance(m.NextDeadline())
	sendResponse(t, m, ownStreamID, &meridianv1.Response{Id: takeCloses(t, m)[0].Id})
	require.Equal(t, clock.Never, m.NextDeadline())
}

func TestClosesAreLimitedPerExitAndTimeOut(t *testing.T) {
	m := newConnectedMultiplexer()
	for _, sessionCount := range []int{2 * maxUnansweredPerExit, 1} {
		stream := openStream(m, testProcess)
		for index := range sessionCount {
			bindSession(stream, uint64(index+1), testProcess)
		}
		stream.HandleExit()
		require.Len(t, takeCloses(t, m), min(sessionCount, maxUnansweredPerExit))
	}
	m.Advance(m.Now().Add(closeTimeout))
	require.Zero(t, m.CountAwaitedResponses())
	require.Equal(t, clock.Never, m.NextDeadline())
}

func TestFloodStopsAtItsOwnWindow(t *testing.T) {
	m := newConnectedMultiplexer()
	flooder, neighbor := openStream(m, nil), openStream(m, nil)
	for items := bytes.Repeat(encodeItems(testPing), 100_000); len(items) > 0 && flooder.NextForwardTime() <= m.Now(); {
		items = flooder.Forward(items)
	}
	require.Less(t, len(m.TakeOutput(nil)), windowSize+blockSize)
	require.LessOrEqual(t, neighbor.NextForwardTime(), m.Now())

	require.NoError(t, m.Receive(0, encodeItems(&meridianv1.Response{StreamId: flooder.id, StreamAcknowledged: true, StreamLocalCost: 1 << 40})))
	require.Equal(t, m.Now().Add((costPerSecond+streamCost)*time.Second/costPerSecond-costBurst), flooder.NextForwardTime())
}

func TestFailureOfOneStreamSparesTheOthers(t *testing.T) {
	for expected, inject := range map[string]func(*Multiplexer, *Stream){
		"cannot be decoded": func(_ *Multiplexer, s *Stream) { s.Forward([]byte{0x0a, 0x01, 0x08}) },
		"id must not be 0":  func(_ *Multiplexer, s *Stream) { s.Forward(encodeItems(&meridianv1.Request{})) },
		"must be sent to a gateway": func(_ *Multiplexer, s *Stream) {
			s.Forward(encodeItems(&meridianv1.Request{Id: 1, Operation: meridianv1.Operation_OPERATION_SELECT_STREAM, StreamId: s.id + 1}))
		},
		"unread responses": func(m *Multiplexer, s *Stream) {
			for index := range uint64(maxOutputSize >> 19) {
				sendResponse(t, m, s.id, &meridianv1.Response{Id: 2 + index, State: &meridianv1.LockState{Value: make([]byte, 1<<19)}})
			}
		},
		"max_connections": func(m *Multiplexer, s *Stream) {
			sendResponse(t, m, s.id, &meridianv1.Response{StreamId: s.id, Status: meridianv1.Status_STATUS_RESOURCE_EXHAUSTED, Message: "max_connections"})
		},
	} {
		m := newConnectedMultiplexer()
		failed, neighbor := openStream(m, nil), openStream(m, nil)
		inject(m, failed)
		items, isLast := failed.TakeOutput(nil)
		require.True(t, isLast, expected)
		require.Contains(t, string(items), expected)

		sendResponse(t, m, failed.id, &meridianv1.Response{Id: 2, Token: 1})
		sendResponse(t, m, neighbor.id, &meridianv1.Response{Id: 2, Token: 2})
		items, isLast = neighbor.TakeOutput(nil)
		require.False(t, isLast, expected)
		require.Equal(t, encodeItems(&meridianv1.Response{Id: 2, Token: 2}), items)
	}
}

func TestDrainOfAStreamReplacesTheConnection(t *testing.T) {
	m := newConnectedMultiplexer()
	notice := &meridianv1.Response{Status: meridianv1.Status_STATUS_UNAVAILABLE, Message: "stopping"}
	require.ErrorContains(t, m.Receive(0, encodeItems(&meridianv1.Response{StreamId: openStream(m, nil).id}, notice)), "stopping")
}

func TestOnlySmallStreamsGrowAtTheTotalLimit(t *testing.T) {
	m := newConnectedMultiplexer()
	m.totalSize = maxTotalSize // Other streams use it.
	binder, slowReader, neighbor := openStream(m, testProcess), openStream(m, nil), openStream(m, testProcess)
	for sessionID := range uint64(2 * guaranteedSize / bindingSize) {
		bindSession(binder, sessionID+1, testProcess)
	}
	for range 2 {
		sendResponse(t, m, slowReader.id, &meridianv1.Response{Id: 2, State: &meridianv1.LockState{Value: make([]byte, guaranteedSize)}})
	}
	bindSession(neighbor, 1, testProcess)
	require.Len(t, binder.bindings, guaranteedSize/bindingSize)
	require.Equal(t, []bool{false, true, false}, []bool{binder.isClosed, slowReader.isClosed, neighbor.isClosed})
	require.Equal(t, 1, neighbor.HandleExit())
	require.Greater(t, m.totalSize, maxTotalSize+guaranteedSize)

	for _, stream := range []*Stream{binder, slowReader, neighbor} {
		stream.Close()
		stream.TakeOutput(nil)
		stream.Discard()
	}
	require.Equal(t, maxTotalSize, m.totalSize)
}

func TestNewStreamsOpenNoWindow(t *testing.T) {
	m, process := newConnectedMultiplexer(), &Process{}
	item := encodeItems(&meridianv1.Request{Id: 2, Operation: meridianv1.Operation_OPERATION_PROCLAIM, Value: make([]byte, 1<<19)})
	for range 10 {
		stream := openProcessStream(m, process)
		stream.Forward(item)
		stream.Close()
	}
	require.Less(t, len(m.TakeOutput(nil)), 2*len(item))
	require.Empty(t, openProcessStream(m, process).Forward(encodeItems(testPing)), "a small request needs no window")
	require.Empty(t, openStream(m, nil).Forward(item), "another process has its own window")

	m.SetConnected(0)
	require.Empty(t, m.streams)
	require.Empty(t, openProcessStream(m, process).Forward(item))
}

func TestProcessesShareOneRateOfCost(t *testing.T) {
	m := newConnectedMultiplexer()
	for index := range 4 {
		flooder := &Process{}
		m.chargeCost(flooder, costPerSecond)
		require.Equal(t, m.Now().Add(time.Duration(index+1)*time.Second-costBurst), flooder.getOpenTime())
	}
	neighbor := &Process{}
	m.chargeCost(neighbor, streamCost)
	require.LessOrEqual(t, neighbor.getOpenTime(), m.Now())
}

func TestNeighborsCostBarelyDelaysProcessWithLargeResponses(t *testing.T) {
	m := newConnectedMultiplexer()
	watcher := openStream(m, nil)
	for range maxDeficit / time.Second {
		m.chargeCost(&Process{}, costPerSecond)
	}
	for range 16 {
		sendResponse(t, m, watcher.id, &meridianv1.Response{Id: 2, State: &meridianv1.LockState{Value: make([]byte, 1<<19)}})
	}
	require.NoError(t, m.Receive(0, encodeItems(&meridianv1.Response{StreamId: watcher.id, StreamAcknowledged: true})))
	require.Less(t, watcher.process.getOpenTime().Sub(m.Now()), protocol.MinSessionTTL/2)
}

func TestPushedStatesAreNoAnswers(t *testing.T) {
	m := New(1)
	m.SetConnected(1)
	stream := openStream(m, nil)
	hasAnswer := func(streamID uint64, response *meridianv1.Response) bool {
		require.NoError(t, m.Receive(1, encodeItems(&meridianv1.Response{StreamId: streamID}, response)))
		return m.HasReceivedAnswer()
	}
	state := &meridianv1.Response{Id: 2, State: &meridianv1.LockState{}}
	require.True(t, hasAnswer(stream.id, state))
	require.False(t, hasAnswer(stream.id, state))
	require.False(t, hasAnswer(stream.id, &meridianv1.Response{Event: meridianv1.Event_EVENT_RESYNC}))
	require.True(t, hasAnswer(ownStreamID, &meridianv1.Response{Id: ignoredRequestID}))
}
