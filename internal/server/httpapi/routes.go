package httpapi

import (
	"net/http"

	"connectrpc.com/connect"
	"connectrpc.com/grpchealth"
	"connectrpc.com/grpcreflect"

	"github.com/cinderholt/meridian/api/meridian/v1/meridianv1connect"
	"github.com/cinderholt/meridian/internal/observability/webui"
)

// minCompressedSize limits gzip to listings and directories. On smaller responses
// it costs more than it saves: see journal/http-adapter.md.
const minCompressedSize = 32 << 10

// routeRequest gives each identity its own handlers, because Connect passes no context to a codec.
func (s *Server) routeRequest(writer http.ResponseWriter, request *http.Request) {
	name := getPeer(request).identity.Name
	routes, found := s.routesByIdentity.Load(name)
	if !found {
		queue := &decodingQueue{}
		routes, _ = s.routesByIdentity.LoadOrStore(name, queue.decompressRequests(s.buildRoutes(queue)))
	}
	routes.(http.Handler).ServeHTTP(writer, request)
}

func (s *Server) buildRoutes(queue *decodingQueue) http.Handler {
	options := connect.WithHandlerOptions(
		connect.WithInterceptors(connect.UnaryInterceptorFunc(convertDisconnects), messageCharger{}, connect.UnaryInterceptorFunc(admitWaitingAcquisitions)),
		connect.WithCompressMinBytes(minCompressedSize),
		connect.WithCodec(jsonCodec{"json", queue}),
		connect.WithCodec(jsonCodec{"json; charset=utf-8", queue}),
		connect.WithCodec(binaryCodec{queue: queue, allowsUnknownFields: true}),
	)
	routes := http.NewServeMux()
	addProbeRoutes(routes, s.options.TakeSample)
	routes.Handle("GET /metrics", s.admitReport(http.HandlerFunc(s.serveMetrics)))
	routes.Handle(grpchealth.NewHandler(healthChecker{s}, options))
	services := []string{grpchealth.HealthV1ServiceName}
	if s.service != nil {
		services = append(services, meridianv1connect.LockServiceName)
		path, handler := meridianv1connect.NewLockServiceHandler(s.service, options, connect.WithCodec(binaryCodec{queue: queue}))
		handler = s.rejectForms(s.bindCaller(handler))
		routes.Handle(path, handler)
		routes.Handle(meridianv1connect.LockServiceAcquireProcedure, bindResponseHeader(handler))
		routes.Handle(meridianv1connect.LockServiceWatchProcedure, admitWatch(handler))
		routes.Handle(meridianv1connect.LockServiceWatchPrefixProcedure, admitWatch(handler))
		routes.Handle("GET /v1/watch", admitWatch(s.bindCaller(http.HandlerFunc(s.serveWatch))))
		routes.Handle("GET /v1/watch-prefix", admitWatch(s.bindCaller(http.HandlerFunc(s.servePrefixWatch))))
		routes.Handle("GET /{$}", s.admitReport(s.bindCaller(webui.NewPage(s.service, s.options.TakeSample, s.options.GetConfig))))
		routes.Handle("GET /static/{file}", webui.NewAssetHandler())
	}
	reflector := grpcreflect.NewStaticReflector(services...)
	routes.Handle(grpcreflect.NewHandlerV1(reflector, options))
	routes.Handle(grpcreflect.NewHandlerV1Alpha(reflector, options))
	return routes
}
