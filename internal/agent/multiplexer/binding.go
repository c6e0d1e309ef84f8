package multiplexer

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
)

// maxBindingsPerStream bounds a stream's memory. Further namespace sessions expire by their TTL.
const maxBindingsPerStream = 1 << 17

type namespaceSessionKey struct {
	namespace string
	sessionID uint64
}

func (s *Stream) handleBinding(request *meridianv1.Request) {
	response := &meridianv1.Response{Id: request.Id}
	if status, err := s.updateBinding(request); err != nil {
		response.Status, response.Message = status, err.Error()
		s.hooks.ReportRejectedBinding(response.Message)
	}
	s.updateSize()
	s.deliver(protocol.AppendItem(nil, response))
}

func (s *Stream) updateBinding(request *meridianv1.Request) (meridianv1.Status, error) {
	switch err := validateBinding(request); {
	case err != nil:
		return meridianv1.Status_STATUS_INVALID_ARGUMENT, err
	case request.Process == nil:
		delete(s.bindings, namespaceSessionKey{request.Namespace, request.SessionId})
	case !request.Process.IsSoleWorker:
		// Clients before 0.6.0 bind by default, even if a child process works under the locks.
		return meridianv1.Status_STATUS_FAILED_PRECONDITION,
			fmt.Errorf("process (pid %d) does not set is_sole_worker; release on exit needs a client of 0.6.0 or later that enables it", request.Process.Pid)
	case !isSameProcess(request.Process, s.process.Name):
		// The peer may be a proxy, whose exit says nothing about the client behind it.
		return meridianv1.Status_STATUS_FAILED_PRECONDITION,
			fmt.Errorf("process (pid %d) cannot be identified as the socket's peer (pid %d)", request.Process.Pid, s.process.Name.GetPid())
	case len(s.bindings) >= maxBindingsPerStream:
		return meridianv1.Status_STATUS_RESOURCE_EXHAUSTED, fmt.Errorf("a connection must not bind more than %d namespace sessions", maxBindingsPerStream)
	case !s.canGrow(len(s.bindings) * bindingSize):
		return meridianv1.Status_STATUS_RESOURCE_EXHAUSTED, fmt.Errorf("the bindings and unread responses of all clients must not exceed %d bytes", maxTotalSize)
	default:
		// The label is not needed to close a namespace session.
		s.bindings[namespaceSessionKey{strings.Clone(request.Namespace), request.SessionId}] = &meridianv1.Attach{Nonce: request.Attach.Nonce, TtlMs: request.Attach.TtlMs}
		s.longestTTL = max(s.longestTTL, clock.FromMilliseconds(request.Attach.TtlMs))
	}
	return meridianv1.Status_STATUS_OK, nil
}

func validateBinding(request *meridianv1.Request) error {
	if request.SessionId == 0 || (request.Process == nil) != (request.Attach == nil) {
		return errors.New("OPERATION_BIND_SESSION must set session_id, and both or neither of attach and process")
	}
	return cmp.Or(protocol.ValidateNamespace(request.Namespace), protocol.ValidateRequestFields(request))
}

// isSameProcess is false unless the fields that both names have prove it.
func isSameProcess(a, b *meridianv1.ProcessName) bool {
	switch {
	case a.GetBootId() == "" || a.GetBootId() != b.GetBootId():
		return false
	case a.PidfdInode != 0 && b.PidfdInode != 0:
		return a.PidfdInode == b.PidfdInode
	}
	return a.PidNamespace != 0 && a.PidNamespace == b.PidNamespace && a.Pid == b.Pid
}

// BindingLifetime returns for how long after Close an exit of the peer is still worth
// reporting. By then its namespace sessions have expired, or it has another connection.
func (s *Stream) BindingLifetime() time.Duration {
	if len(s.bindings) == 0 {
		return 0
	}
	return min(s.longestTTL, protocol.MaxLongTTL)
}

// HandleExit closes the stream and its bound namespace sessions. The caller must have proof
// from the kernel that the peer has exited.
func (s *Stream) HandleExit() (namespaceSessionCount int) {
	s.Close()
	namespaceSessionCount = len(s.bindings)
	s.multiplexer.closer.addExit(s.multiplexer.now, s.bindings)
	s.bindings = nil
	s.updateSize()
	s.multiplexer.sendCloses()
	return namespaceSessionCount
}
