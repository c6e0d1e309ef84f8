package main

import (
	"context"
	"net"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/interop/grpc_testing"

	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/fence"
	"github.com/cinderholt/meridian/fence/grpcfence"
	"github.com/cinderholt/meridian/fence/servicefence"
	"github.com/cinderholt/meridian/internal/fenceexample"
)

// bookService stands for your own service. It has the messages of gRPC's test service, so that it needs no generated code.
type bookService struct {
	grpc_testing.UnimplementedTestServiceServer
}

func (bookService) UnaryCall(context.Context, *grpc_testing.SimpleRequest) (*grpc_testing.SimpleResponse, error) {
	return &grpc_testing.SimpleResponse{}, nil
}

func getBookResource(_ context.Context, _ string, request any) (fence.Resource, error) {
	if order, ok := request.(*grpc_testing.SimpleRequest); ok {
		return fence.Resource{Lock: "us-east/books/" + string(order.GetPayload().GetBody())}, nil
	}
	return fence.Resource{}, grpcfence.ErrNotFenced
}

func runGRPCExample(ctx context.Context, meridian *client.Client) error {
	guard := servicefence.NewGuardWithoutLockFile(meridian) // A service with files calls OpenGuard.
	server := grpc.NewServer(grpcfence.ServerOptions(guard, getBookResource)...)
	grpc_testing.RegisterTestServiceServer(server, bookService{})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()

	connection, err := grpc.NewClient(listener.Addr().String(), grpc.WithTransportCredentials(insecure.NewCredentials()))
	if err != nil {
		return err
	}
	defer connection.Close()
	const lock = "us-east/books/AAPL"
	order := &grpc_testing.SimpleRequest{Payload: &grpc_testing.Payload{Body: []byte("AAPL")}}
	return fenceexample.ShowLateWrite(ctx, meridian, lock, func(claim fence.Claim) error {
		_, err := grpc_testing.NewTestServiceClient(connection).UnaryCall(grpcfence.AddClaim(ctx, lock, claim), order)
		return grpcfence.CheckError(err)
	})
}
