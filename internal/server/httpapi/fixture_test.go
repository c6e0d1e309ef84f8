package httpapi_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/api/meridian/v1/meridianv1connect"
	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/devcluster"
	"github.com/cinderholt/meridian/internal/platform/pki"
	"github.com/cinderholt/meridian/internal/server"
	"github.com/cinderholt/meridian/internal/testutil/polltest"
)

const (
	testTimeout  = time.Minute
	longWaitMs   = 60_000
	sessionTTLMs = 60_000
	lockPath     = "orders/book"
	// voterIndex is the node that is only a voter. The others are replicas with gateways.
	voterIndex = 3
)

// cluster is one region of real servers in this process, so that the race
// detector covers them.
type cluster struct {
	t       testing.TB
	config  *config.Config
	servers [voterIndex + 1]*server.Server
}

func startCluster(t testing.TB, edits ...func(*config.Config)) *cluster {
	directory := t.TempDir()
	c := &cluster{t: t, config: &config.Config{
		Cluster: "test", Timing: config.DefaultTiming(), TLS: config.TLS{Directory: directory},
		Namespaces: []config.Namespace{{Name: "orders", Group: "east"}, {Name: "payroll", Group: "east"}},
		Access: []config.AccessRule{
			{Identity: "operator", Namespaces: []string{"*"}, Rights: []string{"admin"}},
			{Identity: "worker", Namespaces: []string{"orders"}, Rights: []string{"lock"}},
		},
		Limits: []config.IdentityLimits{{Identity: "worker", MaxWatches: 1}},
	}}
	c.config.Timing.DelegationDuration = sessionTTLMs * time.Millisecond
	require.NoError(t, pki.CreateAuthority(directory))
	for _, identity := range []string{"operator", "worker", "unlisted"} {
		require.NoError(t, pki.IssueClientCertificate(directory, identity, time.Hour))
	}
	var ports devcluster.PortAllocator
	t.Cleanup(ports.ReleaseBlocks)
	allocateAddress := func() string {
		address, err := ports.AllocateAddress(t.Context())
		require.NoError(t, err)
		return address
	}
	for index := range voterIndex + 1 {
		name, peerAddress := fmt.Sprintf("east-%d", index), allocateAddress()
		node := config.Node{
			Name: name, Region: "east", Voter: index == voterIndex, PeerAddress: peerAddress, PeerListenAddress: peerAddress,
			HTTPAddress: allocateAddress(), DataDirectory: filepath.Join(directory, name),
		}
		if !node.Voter {
			node.Group, node.ClientAddress = "east", allocateAddress()
		}
		c.config.Nodes = append(c.config.Nodes, node)
		require.NoError(t, pki.IssueNodeCertificate(directory, name, []string{"127.0.0.1"}, time.Hour))
	}
	for _, edit := range edits {
		edit(c.config)
	}
	require.NoError(t, c.config.Validate())
	for index, node := range c.config.Nodes {
		require.NoError(t, server.Initialize(c.config, node.Name, nil, false))
		c.startNode(index)
		t.Cleanup(func() { c.stopNode(index) })
	}
	for index := range voterIndex {
		probe := c.connect("operator", index)
		polltest.WaitUntil(t, testTimeout, func() bool {
			_, err := probe.Get(t.Context(), &meridianv1.GetRequest{Lock: lockPath})
			status, _ := probe.sendRequest("/readyz", "")
			return err == nil && status == http.StatusOK
		})
	}
	return c
}

func (c *cluster) startNode(index int) {
	var err error
	c.servers[index], err = server.Start(c.config, c.config.Nodes[index].Name, slog.New(slog.DiscardHandler))
	require.NoError(c.t, err)
}

func (c *cluster) stopNode(index int) {
	if running := c.servers[index]; running != nil {
		c.servers[index] = nil
		require.NoError(c.t, running.Stop())
	}
}

// caller has its own connections to one node. Its embedded client uses gRPC.
type caller struct {
	meridianv1connect.LockServiceClient
	t         testing.TB
	transport *http.Transport
	url       string
}

func (c *cluster) loadCredentials(identity string) *pki.Credentials {
	directory := c.config.TLS.Directory
	credentials, err := pki.LoadCredentials(pki.GetCertificatePath(directory, pki.AuthorityName),
		pki.GetCertificatePath(directory, identity), pki.GetKeyPath(directory, identity))
	require.NoError(c.t, err)
	return credentials
}

func (c *cluster) connect(identity string, nodeIndex int) *caller {
	transport, scheme := &http.Transport{Protocols: &http.Protocols{}}, "http://"
	if c.config.TLS.Directory == "" {
		transport.Protocols.SetUnencryptedHTTP2(true)
	} else {
		transport.Protocols.SetHTTP2(true)
		transport.TLSClientConfig, scheme = c.loadCredentials(identity).DialConfig(""), "https://"
	}
	c.t.Cleanup(transport.CloseIdleConnections)
	url := scheme + c.config.Nodes[nodeIndex].HTTPAddress
	return &caller{meridianv1connect.NewLockServiceClient(&http.Client{Transport: transport}, url, connect.WithGRPC()), c.t, transport, url}
}

// useJSON switches an unused caller to JSON over HTTP/1.1.
func (c *caller) useJSON() *caller {
	c.transport.Protocols, c.transport.MaxIdleConnsPerHost = &http.Protocols{}, 1024
	c.transport.Protocols.SetHTTP1(true)
	c.LockServiceClient = meridianv1connect.NewLockServiceClient(&http.Client{Transport: c.transport}, c.url, connect.WithProtoJSON())
	return c
}

// sendRequest sends a POST of JSON, or a GET if body is empty. headers alternates names and values.
func (c *caller) sendRequest(path, body string, headers ...string) (status int, responseBody string) {
	request, err := http.NewRequestWithContext(c.t.Context(), http.MethodGet, c.url+path, strings.NewReader(body))
	require.NoError(c.t, err)
	if body != "" {
		request.Method = http.MethodPost
		request.Header.Set("Content-Type", "application/json")
	}
	for i := 0; i < len(headers); i += 2 {
		request.Header.Set(headers[i], headers[i+1])
	}
	request.Host = request.Header.Get("Host")
	response, err := c.transport.RoundTrip(request)
	require.NoError(c.t, err)
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	require.NoError(c.t, err)
	return response.StatusCode, string(data)
}

func (c *caller) openSession(label string) string { return c.openSessionWithTTL(label, sessionTTLMs) }

func (c *caller) openSessionWithTTL(label string, ttlMs uint32) string {
	response, err := c.OpenSession(c.t.Context(), &meridianv1.OpenSessionRequest{Namespace: "orders", Label: label, TtlMs: ttlMs})
	require.NoError(c.t, err)
	return response.Session
}

// holdLock acquires lockPath in a new session, and returns the request that releases it.
func (c *caller) holdLock() *meridianv1.ReleaseRequest {
	session := c.openSession("holder")
	grant, err := c.Acquire(c.t.Context(), &meridianv1.AcquireRequest{Session: session, Lock: lockPath, AcquireId: 1})
	require.NoError(c.t, err)
	return &meridianv1.ReleaseRequest{Session: session, Lock: lockPath, Token: grant.Token}
}

func (c *caller) releaseLock(request *meridianv1.ReleaseRequest) {
	_, err := c.Release(c.t.Context(), request)
	require.NoError(c.t, err)
}

func (c *caller) getState() *meridianv1.LockState {
	state, err := c.Get(c.t.Context(), &meridianv1.GetRequest{Lock: lockPath})
	require.NoError(c.t, err)
	return state
}

func (c *caller) waitForWaiterCount(expected uint32) {
	polltest.WaitUntil(c.t, testTimeout, func() bool { return c.getState().WaiterCount == expected })
}

// startWait starts a waiting Acquire of lockPath, and returns a function that awaits its result.
func (c *caller) startWait(ctx context.Context, session string, acquireID uint64) func() (*meridianv1.AcquireResponse, error) {
	var grant *meridianv1.AcquireResponse
	result := make(chan error, 1)
	go func() {
		var err error
		grant, err = c.Acquire(ctx, &meridianv1.AcquireRequest{Session: session, Lock: lockPath, WaitMs: longWaitMs, AcquireId: acquireID})
		result <- err
	}()
	return func() (*meridianv1.AcquireResponse, error) {
		err := <-result
		return grant, err
	}
}

func requireStatus(t testing.TB, err error, code connect.Code, status meridianv1.Status) {
	t.Helper()
	rejection, ok := errors.AsType[*connect.Error](err)
	require.True(t, ok, "expected %s, got %v", status, err)
	require.Equal(t, code, rejection.Code(), err)
	require.Equal(t, status.String(), rejection.Meta().Get("Meridian-Status"), err)
}

func requireAcquisitionEnded(t testing.TB, err error) {
	t.Helper()
	requireStatus(t, err, connect.CodeAborted, meridianv1.Status_STATUS_ACQUISITION_ENDED)
}
