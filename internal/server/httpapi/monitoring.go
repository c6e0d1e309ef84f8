package httpapi

import (
	"context"
	"fmt"
	"net/http"

	"connectrpc.com/connect"
	"connectrpc.com/grpchealth"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/api/meridian/v1/meridianv1connect"
	"github.com/cinderholt/meridian/internal/gateway/access"
	"github.com/cinderholt/meridian/internal/observability/metrics"
)

// statusRequest is the request whose rights a scrape needs.
var statusRequest = &meridianv1.Request{
	Operation: meridianv1.Operation_OPERATION_ADMIN,
	Admin:     &meridianv1.AdminRequest{Action: &meridianv1.AdminRequest_GetNodeStatus{}},
}

func (s *Server) serveMetrics(writer http.ResponseWriter, request *http.Request) {
	identity, err := getPeer(request).getIdentity()
	if err != nil {
		s.writeError(writer, request, err)
		return
	}
	// A node without a gateway has no controller to share.
	rights := access.NewController(s.options.GetConfig(), s.options.Credentials != nil).GetIdentity(identity).Rights()
	if err := rights.Authorize(statusRequest); err != nil {
		s.writeError(writer, request, connect.NewError(connect.CodePermissionDenied, err))
		return
	}
	sample, err := s.options.TakeSample(request.Context())
	if err != nil {
		s.writeError(writer, request, connect.NewError(connect.CodeUnavailable, err))
		return
	}
	for _, status := range sample.Roles {
		rights.FilterAdminResponse(&meridianv1.AdminResponse{NodeStatus: status})
	}
	sample.Directory = sample.Directory.CloneVT()
	rights.FilterAdminResponse(&meridianv1.AdminResponse{Directory: sample.Directory})
	metrics.NewHandler(sample).ServeHTTP(writer, request)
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
