package simulation

import (
	"fmt"
	"slices"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/gateway/routing"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
)

const (
	floodIdentity  = clientIdentity + 1
	floodLockCount = 256
	// A flood sends one frame per floodInterval, of up to floodFrameSize bytes and
	// floodFrameLength requests: 128 MiB or 200,000 requests per second.
	floodInterval    = time.Millisecond
	floodFrameSize   = 128 << 10
	floodFrameLength = 200
)

// floodKind generates the requests of one kind of flood, by sequence number.
type floodKind struct {
	name         string
	buildRequest func(f *flooder, sequence int) *meridianv1.Request
}

var floodKinds = []floodKind{
	{"acquires", func(f *flooder, sequence int) *meridianv1.Request {
		request := f.newCommand(meridianv1.Operation_OPERATION_CANCEL, floodLockCount)
		if request.AcquireId = uint64(sequence/2 + 1); sequence%2 == 0 {
			request.Operation, request.Value = meridianv1.Operation_OPERATION_ACQUIRE, f.value
		}
		return request
	}},
	{"stale releases", func(f *flooder, _ int) *meridianv1.Request {
		request := f.newCommand(meridianv1.Operation_OPERATION_RELEASE, 0)
		request.Token = 1
		return request
	}},
	{"renewals", func(*flooder, int) *meridianv1.Request {
		ids := slices.Repeat([]uint64{1}, protocol.MaxSessionsPerRenewal)
		return &meridianv1.Request{Operation: meridianv1.Operation_OPERATION_RENEW, Namespace: scriptNamespace, SessionIds: ids, Incarnations: ids}
	}},
	{"reads", func(f *flooder, sequence int) *meridianv1.Request {
		return f.newQuery(meridianv1.Operation_OPERATION_GET, sequence%floodLockCount)
	}},
	{"listings", func(*flooder, int) *meridianv1.Request {
		return &meridianv1.Request{Operation: meridianv1.Operation_OPERATION_LIST, Namespace: scriptNamespace, List: &meridianv1.ListQuery{Kind: meridianv1.ListKind_LIST_KIND_LOCKS}}
	}},
	{"watches of changing values", func(f *flooder, sequence int) *meridianv1.Request {
		if sequence < 64*floodLockCount {
			return f.newQuery(meridianv1.Operation_OPERATION_WATCH, sequence%floodLockCount)
		}
		// A CANCEL with its acquire ID releases a lock.
		request := f.newAcquire(sequence / 2 % floodLockCount)
		if sequence%2 == 0 {
			request.Operation, request.Value = meridianv1.Operation_OPERATION_CANCEL, nil
		}
		return request
	}},
}

// flooder is one identity that sends as fast as its gateways read, and ignores every response.
type flooder struct {
	simulation    *simulation
	connections   []*floodConnection
	names         []string
	value         []byte
	lastRequestID uint64
}

type floodConnection struct {
	gateway *role
	route   *routing.Connection
	// unreadFrameCount stands for the socket's buffer.
	unreadFrameCount int
}

// newFlooder connects to each of gateways, and acquires floodLockCount locks with the largest value.
func (s *simulation) newFlooder(gateways []*node) *flooder {
	f := &flooder{simulation: s, value: make([]byte, protocol.MaxValueSize)}
	for _, n := range gateways {
		gateway := n.roles[roleGateway]
		f.connections = append(f.connections, &floodConnection{gateway: gateway, route: gateway.router.NewConnection(routing.ConnectionOptions{
			Identity: floodIdentity, Deliver: func(items []byte) { gateway.chargeCopy(len(items)) },
		})})
	}
	nameSize := drawItem(s.random, 64, 512)
	for index := range floodLockCount + 1 {
		f.names = append(f.names, fmt.Sprintf("%0*d", nameSize, index))
	}
	for index := range floodLockCount {
		f.connections[0].sendFrame(f.appendRequest(nil, f.newAcquire(index)))
		s.runFor(floodInterval)
	}
	s.waitForCondition("the flooder has its locks", func() bool { return s.findTableStatus(s.getScriptNamespace()).GetLockCount() >= floodLockCount })
	return f
}

func (f *flooder) newQuery(operation meridianv1.Operation, lockIndex int) *meridianv1.Request {
	return &meridianv1.Request{Operation: operation, Namespace: scriptNamespace, Name: f.names[lockIndex]}
}

func (f *flooder) newCommand(operation meridianv1.Operation, lockIndex int) *meridianv1.Request {
	request := f.newQuery(operation, lockIndex)
	request.SessionId, request.Attach = 1, &meridianv1.Attach{Nonce: 1, TtlMs: clock.ToMilliseconds(probeTTL)}
	return request
}

func (f *flooder) newAcquire(lockIndex int) *meridianv1.Request {
	request := f.newCommand(meridianv1.Operation_OPERATION_ACQUIRE, lockIndex)
	request.AcquireId, request.Value = 1<<32+uint64(lockIndex), f.value
	return request
}

func (f *flooder) appendRequest(frame []byte, request *meridianv1.Request) []byte {
	f.lastRequestID++
	request.Id = f.lastRequestID
	return protocol.AppendItem(frame, request)
}

// runFlood returns after duration.
func (f *flooder) runFlood(kind floodKind, duration time.Duration) {
	const maxUnreadFrames = 4
	s, sequence := f.simulation, 0
	s.tracef("flood: %s", kind.name)
	s.countEvent("flood: " + kind.name)
	for end := s.now + duration; s.now < end; s.runFor(floodInterval) {
		connection := drawItem(s.random, f.connections...)
		if connection.unreadFrameCount == maxUnreadFrames {
			continue
		}
		var frame []byte
		for first := sequence; sequence-first < floodFrameLength && len(frame) < floodFrameSize; sequence++ {
			frame = f.appendRequest(frame, kind.buildRequest(f, sequence))
		}
		connection.sendFrame(frame)
	}
	s.result.Counters["flood requests"] += sequence
}

func (c *floodConnection) sendFrame(frame []byte) {
	c.unreadFrameCount++
	c.gateway.post(func() {
		c.unreadFrameCount--
		c.gateway.submitFrame(c.route, frame)
	})
}
