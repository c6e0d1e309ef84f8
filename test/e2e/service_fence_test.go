package e2e

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/interop/grpc_testing"

	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/fence"
	"github.com/cinderholt/meridian/fence/grpcfence"
	"github.com/cinderholt/meridian/fence/httpfence"
	"github.com/cinderholt/meridian/fence/servicefence"
	"github.com/cinderholt/meridian/internal/testutil/holdertest"
)

// entryService appends the body of a request unless it is empty, and responds with all entries.
// The entries outlast the restarts of its servers.
type entryService struct {
	grpc_testing.UnimplementedTestServiceServer
	mutex   sync.Mutex
	entries []string
}

func (s *entryService) appendEntry(entry []byte) []byte {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(entry) > 0 {
		s.entries = append(s.entries, string(entry))
	}
	return []byte(strings.Join(s.entries, " "))
}

func (s *entryService) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if entry, err := io.ReadAll(request.Body); err == nil {
		_, _ = writer.Write(s.appendEntry(entry))
	}
}

func (s *entryService) UnaryCall(_ context.Context, request *grpc_testing.SimpleRequest) (*grpc_testing.SimpleResponse, error) {
	return &grpc_testing.SimpleResponse{Payload: &grpc_testing.Payload{Body: s.appendEntry(request.Payload.Body)}}, nil
}

// entryCall sends entry to an entryService, and calls pause before the request is complete.
type entryCall func(claim fence.Claim, entry string, pause func()) ([]byte, error)

// entryServerStarter takes a nil guard for a server without a fence.
type entryServerStarter func(t *testing.T, service *entryService, guard *servicefence.Guard, resource fence.Resource) (call entryCall, stop func())

func checkServiceFence(t *testing.T, c *testCluster, protocol string, startServer entryServerStarter) {
	cluster := c.newClient(usEast)
	holdertest.CheckFence(t, c.getClientConfig(), usEast+"/"+protocol+"/", func(t *testing.T, lock string, isFenced bool) holdertest.Resource {
		service, call, stop := &entryService{}, entryCall(nil), func() {}
		restart := func() {
			stop()
			var guard *servicefence.Guard
			if isFenced {
				guard = servicefence.NewGuardWithoutLockFile(cluster)
			}
			call, stop = startServer(t, service, guard, fence.Resource{Lock: lock, Permits: 1})
		}
		restart()
		t.Cleanup(func() { stop() })
		return holdertest.Resource{
			Restart: restart,
			Read: func(claim fence.Claim) ([]string, error) {
				entries, err := call(claim, "", func() {})
				return strings.Fields(string(entries)), err
			},
			Append: func(claim fence.Claim, entry string, pause func()) error {
				_, err := call(claim, entry, pause)
				return err
			},
		}
	})
}

// pausingReader is an empty reader that calls itself.
type pausingReader func()

func (pause pausingReader) Read([]byte) (int, error) {
	pause()
	return 0, io.EOF
}

func startHTTPEntryServer(t *testing.T, service *entryService, guard *servicefence.Guard, resource fence.Resource) (entryCall, func()) {
	var handler http.Handler = service
	if guard != nil {
		handler = httpfence.Middleware(guard, func(*http.Request) fence.Resource { return resource })(handler)
	}
	server := httptest.NewServer(handler)
	return func(claim fence.Claim, entry string, pause func()) ([]byte, error) {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, server.URL, io.MultiReader(strings.NewReader(entry), pausingReader(pause)))
		if err != nil {
			return nil, err
		}
		httpfence.AddClaim(request.Header, resource.Lock, claim)
		response, err := server.Client().Do(request)
		if err != nil {
			return nil, err
		}
		defer response.Body.Close()
		if err := httpfence.CheckResponse(response); err != nil {
			return nil, err
		} else if response.StatusCode != http.StatusOK {
			return nil, fmt.Errorf("status %s", response.Status)
		}
		return io.ReadAll(response.Body)
	}, server.Close
}

func startGRPCEntryServer(t *testing.T, service *entryService, guard *servicefence.Guard, resource fence.Resource) (entryCall, func()) {
	var options []grpc.ServerOption
	if guard != nil {
		getResource := func(context.Context, string, any) (fence.Resource, error) { return resource, nil }
		options = grpcfence.ServerOptions(guard, getResource)
	}
	server := grpc.NewServer(options...)
	grpc_testing.RegisterTestServiceServer(server, service)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	go func() { _ = server.Serve(listener) }()
	connection, err := grpc.NewClient(listener.Addr().String(), grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	return func(claim fence.Claim, entry string, pause func()) ([]byte, error) {
		pause()
		request := &grpc_testing.SimpleRequest{Payload: &grpc_testing.Payload{Body: []byte(entry)}}
		response, err := grpc_testing.NewTestServiceClient(connection).UnaryCall(grpcfence.AddClaim(t.Context(), resource.Lock, claim), request)
		return response.GetPayload().GetBody(), grpcfence.CheckError(err)
	}, server.Stop
}

// The server has restarted after a reader, a writer and a second reader held the lock.
func checkServiceFenceValidatesModes(t *testing.T, c *testCluster) {
	const lock = usEast + "/modes"
	session := c.newSession(usEast)
	var claims []fence.Claim
	for index, options := range [][]client.CallOption{{client.WithShared()}, nil, {client.WithShared()}} {
		grant, err := session.Acquire(c.ctx, lock, append(options, client.WithWaitForAvailability())...)
		require.NoError(t, err)
		if claims = append(claims, fence.NewClaim(grant)); index < 2 {
			require.NoError(t, grant.Release(c.ctx))
		}
	}
	guard := servicefence.NewGuardWithoutLockFile(c.newClient(usEast))
	doNothing := func(context.Context) error { return nil }
	require.NoError(t, guard.Do(c.ctx, lock, claims[2], doNothing))
	readerAsWriter := fence.Claim{Token: claims[2].Token}
	for _, claim := range slices.Concat(claims[:2], []fence.Claim{readerAsWriter}) {
		require.ErrorIs(t, guard.Do(c.ctx, lock, claim, doNothing), fence.ErrStaleToken, claim)
	}
	require.ErrorIs(t, guard.Do(c.ctx, "no-namespace", claims[2], doNothing), fence.ErrInvalidArgument)
}
