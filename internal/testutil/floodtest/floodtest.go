// Package floodtest overloads a test cluster as a faulty client would: it pipelines
// requests as fast as the gateways read them, and ignores every response.
package floodtest

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/protocol"
)

const (
	frameSize = 32 << 10
	// pingInterval keeps the connection of a flood that has no more requests open.
	pingInterval          = time.Second
	maxConcurrentAcquires = 256
)

var largestValue = make([]byte, protocol.MaxValueSize)

// Target is the namespace to flood, with one connection to each of Config.Endpoints.
type Target struct {
	Config client.Config
	// Namespace is also the name of its group.
	Namespace string
	// LockCount is the number of locks that HoldLocks takes, and of each connection's watches.
	LockCount int
}

func (t Target) getLockName(index uint64) string {
	return "flood/" + strconv.FormatUint(index%uint64(t.LockCount), 10)
}

// HoldLocks acquires the locks that the floods read, each with the largest value.
func (t Target) HoldLocks(ctx context.Context, session *client.Session) ([]*client.Grant, error) {
	grants := make([]*client.Grant, t.LockCount)
	var tasks errgroup.Group
	tasks.SetLimit(maxConcurrentAcquires)
	for index := range grants {
		tasks.Go(func() (err error) {
			grants[index], err = session.TryAcquire(ctx, t.Namespace+"/"+t.getLockName(uint64(index)), client.WithValue(largestValue), client.WithWaitForAvailability())
			return err
		})
	}
	return grants, tasks.Wait()
}

// Flood is one kind of overload.
type Flood struct {
	Name string
	// fillRequest completes a request that has its ID, namespace and lock name. IDs
	// count from 1. The flood becomes idle once the operation is left unspecified.
	fillRequest func(s *stream, request *meridianv1.Request)
}

// stream is one connection of a flood.
type stream struct {
	Target
	sessionID uint64
}

// fillCommand makes request a command for a lock of the stream's own session.
func (s *stream) fillCommand(request *meridianv1.Request, operation meridianv1.Operation) {
	request.Operation, request.Name = operation, s.getOwnLockName()
	request.SessionId, request.Attach = s.sessionID, &meridianv1.Attach{Nonce: 1, TtlMs: 1000}
}

func (s *stream) getOwnLockName() string { return "flood/own/" + strconv.FormatUint(s.sessionID, 36) }

// fillCycle alternately takes and frees the stream's own lock.
func (s *stream) fillCycle(request *meridianv1.Request, value []byte) {
	if request.AcquireId = request.Id/2 + 1; request.Id%2 == 0 {
		s.fillCommand(request, meridianv1.Operation_OPERATION_ACQUIRE)
		request.Value = value
	} else {
		s.fillCommand(request, meridianv1.Operation_OPERATION_CANCEL)
	}
}

func fillPing(request *meridianv1.Request) {
	*request = meridianv1.Request{Id: request.Id, Operation: meridianv1.Operation_OPERATION_PING}
}

// ListFloods returns one flood for each kind of request.
func ListFloods() []Flood {
	sessionIDs := slices.Repeat([]uint64{1}, protocol.MaxSessionsPerRenewal)
	return []Flood{
		{"acquires", func(s *stream, request *meridianv1.Request) { s.fillCycle(request, nil) }},
		{"large-values", func(s *stream, request *meridianv1.Request) { s.fillCycle(request, largestValue) }},
		{"new-sessions", func(s *stream, request *meridianv1.Request) {
			s.fillCommand(request, meridianv1.Operation_OPERATION_ACQUIRE)
			request.SessionId, request.AcquireId, request.SingleUse = rand.Uint64()|1, 1, true
			request.Name = "flood/once/" + strconv.FormatUint(request.SessionId, 36)
		}},
		{"stale-releases", func(s *stream, request *meridianv1.Request) {
			s.fillCommand(request, meridianv1.Operation_OPERATION_RELEASE)
			request.Token = 1
		}},
		{"ended-session-commands", func(s *stream, request *meridianv1.Request) {
			request.SessionId, request.Incarnation = s.sessionID, 1
			switch request.Id % 3 {
			case 0:
				request.Operation, request.Token = meridianv1.Operation_OPERATION_RELEASE, 1
			case 1:
				request.Operation, request.AcquireId = meridianv1.Operation_OPERATION_CANCEL, 1
			default:
				request.Operation, request.Name = meridianv1.Operation_OPERATION_CLOSE_SESSION, ""
			}
		}},
		{"renewals", func(_ *stream, request *meridianv1.Request) {
			request.Operation, request.Name, request.SessionIds, request.Incarnations = meridianv1.Operation_OPERATION_RENEW, "", sessionIDs, sessionIDs
		}},
		{"pings", func(_ *stream, request *meridianv1.Request) { fillPing(request) }},
		{"status-queries", func(s *stream, request *meridianv1.Request) {
			action := &meridianv1.AdminRequest_GetNodeStatus{GetNodeStatus: &meridianv1.GetNodeStatus{}}
			*request = meridianv1.Request{Id: request.Id, Operation: meridianv1.Operation_OPERATION_ADMIN, Admin: &meridianv1.AdminRequest{Group: s.Namespace, Action: action}}
		}},
		{"gets", func(_ *stream, request *meridianv1.Request) { request.Operation = meridianv1.Operation_OPERATION_GET }},
		{"listings", func(_ *stream, request *meridianv1.Request) {
			request.Operation, request.Name = meridianv1.Operation_OPERATION_LIST, ""
			// One prefix fills the page, and the other makes the leader scan in vain.
			request.List = &meridianv1.ListQuery{Kind: meridianv1.ListKind_LIST_KIND_LOCKS, Prefix: []string{"flood/", "absent/"}[request.Id%2]}
		}},
		{"idle-watches", func(s *stream, request *meridianv1.Request) {
			if request.Id <= uint64(s.LockCount) {
				request.Operation = meridianv1.Operation_OPERATION_WATCH
			}
		}},
		{"watches-of-a-busy-lock", func(s *stream, request *meridianv1.Request) {
			if request.Id <= uint64(s.LockCount) {
				request.Operation, request.Name = meridianv1.Operation_OPERATION_WATCH, s.getOwnLockName()
			} else {
				s.fillCycle(request, largestValue)
			}
		}},
	}
}

// SelectFloods returns the floods with names, or all if there are no names.
func SelectFloods(names []string) (selected []Flood, err error) {
	all := ListFloods()
	if len(names) == 0 {
		return all, nil
	}
	var knownNames []string
	for _, flood := range all {
		knownNames = append(knownNames, flood.Name)
	}
	for _, name := range names {
		index := slices.Index(knownNames, name)
		if index < 0 {
			return nil, fmt.Errorf("unknown flood %q: expected one of %v", name, knownNames)
		}
		selected = append(selected, all[index])
	}
	return selected, nil
}

// Run floods target until ctx ends. It returns an error if a connection fails before that.
func (f Flood) Run(ctx context.Context, target Target) error {
	tasks, tasksContext := errgroup.WithContext(ctx)
	for index, endpoint := range target.Config.Endpoints {
		s := &stream{target, uint64(time.Now().UnixMicro())<<8 + uint64(index)}
		tasks.Go(func() error { return f.sendRequests(tasksContext, s, endpoint) })
	}
	if err := tasks.Wait(); ctx.Err() == nil {
		return fmt.Errorf("flood of %s: %w", f.Name, err)
	}
	return nil
}

func (f Flood) sendRequests(ctx context.Context, s *stream, endpoint string) error {
	socket, err := (&tls.Dialer{Config: s.Config.TLS}).DialContext(ctx, "tcp", endpoint)
	if err != nil {
		return err
	}
	defer socket.Close()
	defer context.AfterFunc(ctx, func() { _ = socket.(*tls.Conn).NetConn().Close() })()
	go func() { _, _ = io.Copy(io.Discard, socket) }()

	var items, frame []byte
	var request meridianv1.Request
	for err = protocol.WritePreface(socket, protocol.ClientMagic); err == nil; _, err = socket.Write(frame) {
		for isIdle := false; len(items) < frameSize && !isIdle; items = protocol.AppendItem(items, &request) {
			request = meridianv1.Request{Id: request.Id + 1, Namespace: s.Namespace, Name: s.getLockName(request.Id)}
			if f.fillRequest(s, &request); request.Operation == meridianv1.Operation_OPERATION_UNSPECIFIED {
				fillPing(&request)
				isIdle = true
				select {
				case <-ctx.Done():
				case <-time.After(pingInterval):
				}
			}
		}
		frame, items = protocol.AppendFrame(frame[:0], items), items[:0]
	}
	return err
}
