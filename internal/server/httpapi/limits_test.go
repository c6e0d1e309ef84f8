package httpapi_test

import (
	"compress/gzip"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/api/meridian/v1/meridianv1connect"
	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/devcluster"
	"github.com/cinderholt/meridian/internal/observability/metrics"
	"github.com/cinderholt/meridian/internal/protocol"
)

// entryPoint is a path of the HTTP address. contentType is empty for a GET.
type entryPoint struct {
	path, contentType       string
	needsRight, takesSample bool
}

func listEntryPoints() []entryPoint {
	entries := []entryPoint{
		{path: "/healthz", takesSample: true},
		{path: "/readyz", takesSample: true},
		{path: "/metrics", takesSample: true, needsRight: true},
		{path: "/", takesSample: true, needsRight: true},
		{path: "/static/page.css"},
		{path: "/v1/watch?lock=" + lockPath, needsRight: true},
		{path: "/v1/watch-prefix?prefix=" + lockPath, needsRight: true},
		{path: "/grpc.health.v1.Health/Check", contentType: "application/json", takesSample: true},
		{path: "/grpc.health.v1.Health/Watch", contentType: "application/connect+json"},
		{path: "/grpc.reflection.v1.ServerReflection/ServerReflectionInfo", contentType: "application/connect+json"},
		{path: "/grpc.reflection.v1alpha.ServerReflection/ServerReflectionInfo", contentType: "application/connect+json"},
	}
	// The gateway's tests cover the rights and rates of the requests that these methods send.
	methods := (&meridianv1.GetRequest{}).ProtoReflect().Descriptor().ParentFile().Services().ByName("LockService").Methods()
	for index := range methods.Len() {
		entry := entryPoint{path: fmt.Sprintf("/%s/%s", meridianv1connect.LockServiceName, methods.Get(index).Name()), contentType: "application/json"}
		if methods.Get(index).IsStreamingServer() {
			entry.contentType = "application/connect+json"
		}
		entries = append(entries, entry)
	}
	return entries
}

var encodingHeaders = map[string]string{"application/json": "Content-Encoding", "application/connect+json": "Connect-Content-Encoding"}

// compressText returns the start of a body or an envelope whose message begins with text.
func compressText(t testing.TB, entry entryPoint, text string) string {
	var compressed strings.Builder
	if entry.contentType != "application/json" {
		compressed.WriteString("\x01\x00\x0f\xff\x00")
	}
	writer := gzip.NewWriter(&compressed)
	_, err := io.WriteString(writer, text)
	require.NoError(t, err)
	require.NoError(t, writer.Flush())
	return compressed.String()
}

// sendIncompleteBodies starts calls whose bodies stall after 1 MB, and returns the first response.
func (c *caller) sendIncompleteBodies(ctx context.Context, entry entryPoint, isCompressed bool) string {
	const callCount = 18
	responses, start := make(chan string, callCount), "\x00\x00\x0f\xff\x00"+strings.Repeat(" ", 1_000_000)
	if isCompressed {
		start = compressText(c.t, entry, start)
	}
	for range callCount {
		body, writer := io.Pipe()
		context.AfterFunc(ctx, func() { _ = writer.Close() })
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, c.url+entry.path, body)
		require.NoError(c.t, err)
		request.Header.Set("Content-Type", entry.contentType)
		if isCompressed {
			request.Header.Set(encodingHeaders[entry.contentType], "gzip")
		}
		go func() { _, _ = io.WriteString(writer, start) }()
		go func() {
			response, err := c.transport.RoundTrip(request)
			if err != nil {
				responses <- err.Error()
				return
			}
			defer response.Body.Close()
			text, _ := io.ReadAll(response.Body)
			responses <- string(text)
		}()
	}
	return <-responses
}

func TestEveryPathIsBounded(t *testing.T) {
	t.Parallel()
	c := startCluster(t, func(c *config.Config) { c.Limits[0].MaxConnections = 1 })
	status, _ := c.connect("worker", 0).sendRequest("/healthz", "")
	require.Equal(t, http.StatusOK, status)
	for _, entry := range listEntryPoints() {
		t.Run(entry.path, func(t *testing.T) {
			requestBody := ""
			if entry.contentType != "" {
				requestBody = "{}"
				for _, isCompressed := range []bool{false, true} {
					sender := c.connect("unlisted", 0)
					sender.sendRequest("/healthz", "") // The calls then share one connection.
					require.Contains(t, sender.sendIncompleteBodies(t.Context(), entry, isCompressed), "the requests in progress of identity")
				}
			}
			_, body := c.connect("worker", 0).sendRequest(entry.path, requestBody)
			require.Contains(t, body, "max_connections (1)")
			if entry.needsRight {
				status, body := c.connect("unlisted", 0).sendRequest(entry.path, requestBody)
				require.Equal(t, http.StatusForbidden, status, body)
			}
			if entry.takesSample {
				requireSpacedSamples(t, c.connect("operator", 0), entry.path, requestBody)
			}
		})
	}

	var ports devcluster.PortAllocator
	defer ports.ReleaseBlocks()
	address, err := ports.AllocateAddress(t.Context())
	require.NoError(t, err)
	probes, err := c.servers[0].StartProbes(address)
	require.NoError(t, err)
	defer probes.Close()
	for _, path := range []string{"/healthz", "/readyz"} {
		requireSpacedSamples(t, &caller{t: t, transport: &http.Transport{}, url: "http://" + address}, path, "")
	}
}

func requireSpacedSamples(t *testing.T, sender *caller, path, body string) {
	t.Helper()
	const requestCount = 4
	startedAt := time.Now()
	for range requestCount {
		sender.sendRequest(path, body)
	}
	require.GreaterOrEqual(t, time.Since(startedAt), (requestCount-1)*metrics.MinSampleInterval, path)
}

func TestOversizedRequestIsInvalidInEveryEncoding(t *testing.T) {
	t.Parallel()
	worker := startCluster(t).connect("worker", 0)
	for _, options := range [][]connect.ClientOption{
		{connect.WithProtoJSON(), connect.WithSendGzip()}, {connect.WithGRPC(), connect.WithSendGzip()}, {connect.WithProtoJSON()}, {connect.WithGRPC()},
	} {
		api := meridianv1connect.NewLockServiceClient(&http.Client{Transport: worker.transport}, worker.url, options...)
		_, err := api.Get(t.Context(), &meridianv1.GetRequest{Lock: strings.Repeat("a", protocol.MaxFrameSize)})
		require.Equal(t, connect.CodeInvalidArgument, connect.CodeOf(err), err)
		require.ErrorContains(t, err, "must not be larger than 1048576 bytes")
		_, err = api.Get(t.Context(), &meridianv1.GetRequest{Lock: lockPath})
		require.NoError(t, err)
	}
}

func TestDisconnectEndsACallThatPrecedesAPipelinedRequest(t *testing.T) {
	testPipelinedWait(t, func(_ *cluster, conn *tls.Conn) {
		time.Sleep(time.Second) // The server reads the pipelined request first.
		require.NoError(t, conn.Close())
	})
}
