package e2e

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/api/meridian/v1/meridianv1connect"
	"github.com/cinderholt/meridian/client"
)

const staleLinePattern = `"stale": ?true`

// watchGroup follows one path, as a lock and as a prefix, on the command line, gRPC and HTTP.
type watchGroup struct {
	t *testing.T
	// outputs has the messages of each watch, as lines of JSON.
	outputs map[string]*outputBuffer
}

func (c *testCluster) startWatches(target, path string) watchGroup {
	settings, cli := c.getSettings(target), c.newCLI(target)
	httpClient, ctx := c.newAPIClient(target), c.t.Context()
	service := meridianv1connect.NewLockServiceClient(httpClient, settings.HTTPURL, connect.WithGRPC())
	states, err := service.Watch(ctx, &meridianv1.WatchRequest{Lock: path})
	require.NoError(c.t, err)
	updates, err := service.WatchPrefix(ctx, &meridianv1.WatchPrefixRequest{Prefix: path, Heartbeats: true})
	require.NoError(c.t, err)
	return watchGroup{c.t, map[string]*outputBuffer{
		"command line, lock":   &cli.startCommand("watch", "--json", path).stdout,
		"command line, prefix": &cli.startCommand("watch", "--json", "--prefix", path).stdout,
		"gRPC, lock":           recordMessages(states),
		"gRPC, prefix":         recordMessages(updates),
		"HTTP, lock":           recordBody(c.t, httpClient, settings.HTTPURL+"/v1/watch?heartbeats&lock="+path),
		"HTTP, prefix":         recordBody(c.t, httpClient, settings.HTTPURL+"/v1/watch-prefix?prefix="+path),
	}}
}

func recordMessages[Message any](stream *connect.ServerStreamForClient[Message]) *outputBuffer {
	output := &outputBuffer{}
	go func() {
		for stream.Receive() {
			fmt.Fprintln(output, protojson.MarshalOptions{}.Format(any(stream.Msg()).(proto.Message)))
		}
		fmt.Fprintf(output, "{\"code\": %q}\n", fmt.Sprint(stream.Err()))
	}()
	return output
}

func recordBody(t *testing.T, httpClient *http.Client, url string) *outputBuffer {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, url, nil)
	require.NoError(t, err)
	response, err := httpClient.Do(request)
	require.NoError(t, err)
	t.Cleanup(func() { response.Body.Close() })
	output := &outputBuffer{}
	go func() { _, _ = io.Copy(output, response.Body) }()
	return output
}

// waitForToken waits until every watch has shown token, and is current.
func (g watchGroup) waitForToken(token int64) {
	g.t.Helper()
	waitUntil(g.t, func(t *assert.CollectT) {
		for name, output := range g.outputs {
			require.Contains(t, output.String(), fmt.Sprint(token), name)
			require.NotContains(t, output.String(), `"code"`, "%s has ended", name)
			require.NotRegexp(t, staleLinePattern, getLastLine(output), name)
		}
	})
}

func (g watchGroup) waitUntilStale() {
	g.t.Helper()
	waitUntil(g.t, func(t *assert.CollectT) {
		for name, output := range g.outputs {
			require.Regexp(t, staleLinePattern, getLastLine(output), name)
		}
	})
}

func getLastLine(output *outputBuffer) string {
	text := strings.TrimSpace(output.String())
	return text[strings.LastIndexByte(text, '\n')+1:]
}

func (c *testCluster) newAPIClient(target string) *http.Client {
	settings := c.getSettings(target)
	tlsConfig, err := client.LoadTLS(settings.CAFile, settings.CertFile, settings.KeyFile)
	require.NoError(c.t, err)
	return &http.Client{Transport: &http.Transport{TLSClientConfig: tlsConfig, ForceAttemptHTTP2: true}}
}
