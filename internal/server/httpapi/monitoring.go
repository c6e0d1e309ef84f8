package httpapi

import (
	"context"
	"fmt"
	"net/http"

	"connectrpc.com/connect"
	"connectrpc.com/grpchealth"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/api/meridian/v1/meridianv1connect"
	"github.com/cinderholt/meridian/internal/observability/metrics"
)

// statusRequest is the request whose rights a scrape needs.
var statusRequest = &meridianv1.Request{
	Operation: meridianv1.Operation_OPERATION_ADMIN,
	Admin:     &meridianv1.AdminRequest{Action: &meridianv1.AdminRequest_GetNodeStatus{}},
}

func (s *Server) serveMetrics(writer http.ResponseWriter, request *http.Request) {
	sample, err := s.options.TakeSample(request.Context())
	if err != nil {
		s.writeError(writer, request, connect.NewError(connect.CodeUnavailable, err))
		return
	}
	rights, filtered := getPeer(request).identity.Rights(), *sample
	filtered.Roles, filtered.Directory = nil, sample.Directory.CloneVT()
	for _, shared := range sample.Roles {
		status := shared.CloneVT()
		rights.FilterAdminResponse(&meridianv1.AdminResponse{NodeStatus: status})
		filtered.Roles = append(filtered.Roles, status)
	}
	rights.FilterAdminResponse(&meridianv1.AdminResponse{Directory: filtered.Directory})
	metrics.NewHandler(&filtered).ServeHTTP(writer, request)
}

// healthChecker reports readiness over the gRPC health protocol.
type healthChecker struct{ server *Server }

func (c healthChecker) Check(ctx context.Context, request *grpchealth.CheckRequest) (*grpchealth.CheckResponse, error) {
	if request.Service != "" && (request.Service != meridianv1connect.LockServiceName || c.server.service == nil) {
		return nil, connect.NewError(connect.CodeNotFound, fmt.Errorf("this node has no service %.128q", request.Service))
	}
	response := &grpchealth.CheckResponse{Status: grpchealth.StatusNotServing}
	if checkReadiness(ctx, c.server.options.TakeSample) == nil {
		response.Status = grpchealth.StatusServing
	}
	return response, nil
}
