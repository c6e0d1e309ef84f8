package httpapi

import (
	"context"
	"net"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"github.com/cinderholt/meridian/api/meridian/v1/meridianv1connect"
	"github.com/cinderholt/meridian/internal/gateway/rpcadapter"
)

// The benchmark sets and reads these.
var (
	XBatch, XNoFlush bool
	XAddresses       = map[string]string{}
)

func describeMethod[Q, R any](name string, caller *rpcadapter.Caller, call func(context.Context, *Q) (R, error)) grpc.MethodDesc {
	return grpc.MethodDesc{MethodName: name, Handler: func(_ any, ctx context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
		request := new(Q)
		if err := decode(request); err != nil {
			return nil, err
		}
		return call(caller.BindContext(ctx), request)
	}}
}

// startPrototype serves the timed methods with grpc-go, for one identity.
func (s *Server) startPrototype() {
	if s.service == nil {
		return
	}
	listener, _ := net.Listen("tcp", "127.0.0.1:0")
	caller, _ := s.service.OpenCaller("worker", "")
	server := grpc.NewServer(grpc.Creds(credentials.NewTLS(s.options.Credentials.ServerConfig())))
	server.RegisterService(&grpc.ServiceDesc{ServiceName: meridianv1connect.LockServiceName, Methods: []grpc.MethodDesc{
		describeMethod("Acquire", caller, s.service.Acquire), describeMethod("Release", caller, s.service.Release),
	}}, nil)
	XAddresses[s.options.Node.HTTPAddress] = listener.Addr().String()
	go server.Serve(listener)
}
