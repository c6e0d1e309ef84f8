package httpapi

// Every path is subject to the limits in this file, on nodes without a gateway too.

import (
	"context"
	"fmt"
	"net/http"
	"sync"

	"connectrpc.com/connect"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/gateway/access"
	"github.com/cinderholt/meridian/internal/gateway/rpcadapter"
)

// identityTable counts what identities use of the HTTP address. It is safe for concurrent use.
type identityTable struct {
	controller *access.Controller
	getConfig  func() *config.Config

	mutex         sync.Mutex
	appliedConfig *config.Config
}

func (t *identityTable) applyCurrentConfig() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if current := t.getConfig(); current != t.appliedConfig {
		t.appliedConfig = current
		t.controller.SetConfig(current)
	}
}

// admitRequest precedes the reading of the body, and sets peer.identity for next.
func (s *Server) admitRequest(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		sender := getPeer(request)
		s.identities.applyCurrentConfig()
		err := sender.watchCertificate(request, s.options.Credentials)
		if err == nil {
			err = sender.ensureIdentity(s.identities.controller)
		}
		if err != nil {
			writer.Header().Set("Connection", "close")
			s.writeError(writer, request, err)
			return
		}
		if identity := sender.identity; identity.Rights().IsEmpty() {
			if !identity.CallsWithoutRights.TryAcquire(1) {
				panic(http.ErrAbortHandler) // It resets the stream. A response would wait for the caller to read it.
			}
			defer identity.CallsWithoutRights.Release(1)
		}
		sender.identity.CallCount.Add(1)
		defer sender.identity.CallCount.Add(-1)
		sender.yieldProcessor()
		if request.ProtoMajor == 1 {
			defer sender.watchSocket()()
		}
		charge := &inputCharge{peer: sender}
		defer charge.releaseInput()
		request = request.WithContext(context.WithValue(request.Context(), chargeKey{}, charge))
		request.Body = chargedBody{yieldingBody{request.Body, sender}, charge}
		next.ServeHTTP(writer, request)
	})
}

// admitReport applies to the paths whose cost grows with the number of namespaces.
func (s *Server) admitReport(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		identity := getPeer(request).identity
		if err := identity.Rights().Authorize(statusRequest); err != nil {
			s.writeError(writer, request, connect.NewError(connect.CodePermissionDenied, err))
			return
		}
		ctx, cancel := context.WithTimeout(request.Context(), transferTimeout)
		defer cancel()
		if identity.Reports.Acquire(ctx, 1) != nil {
			s.writeError(writer, request, newLimitError(fmt.Errorf("identity %q has %d metrics or status pages in progress", identity.Name, access.MaxReportCount)))
			return
		}
		defer identity.Reports.Release(1)
		next.ServeHTTP(writer, request)
	})
}

func newLimitError(cause error) error {
	return rpcadapter.ConvertFailure(meridianv1.Status_STATUS_RESOURCE_EXHAUSTED, cause)
}
