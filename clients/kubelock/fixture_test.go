package kubelock_test

import (
	"context"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"testing"
	"time"

	"github.com/go-logr/logr"
	"github.com/stretchr/testify/require"
	"k8s.io/client-go/tools/leaderelection"
	"k8s.io/klog/v2"
	runtimelog "sigs.k8s.io/controller-runtime/pkg/log"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/client/meridiantest"
	"github.com/cinderholt/meridian/clients/kubelock"
	"github.com/cinderholt/meridian/internal/devcluster/wanproxy"
	"github.com/cinderholt/meridian/internal/testutil/polltest"
)

const (
	stepTimeout = 40 * time.Second
	// stopDuration is how long a candidate works on after its context has ended.
	stopDuration = 200 * time.Millisecond
)

var server *meridiantest.Server

func TestMain(m *testing.M) {
	klog.SetLogger(logr.Discard())
	runtimelog.SetLogger(logr.Discard())
	var err error
	if server, err = meridiantest.NewServer(); err != nil {
		log.Fatal(err)
	}
	code := m.Run()
	if err := server.Stop(); err != nil {
		log.Fatal(err)
	}
	os.Exit(code)
}

// createElection returns a path in a new namespace of this kind: "default", "fast" or "long".
func createElection(t *testing.T, kind string) string {
	connection := server.Connect(t)
	creation := &meridianv1.CreateNamespace{Name: fmt.Sprintf("%s.%x", kind, rand.Uint64()), Region: connection.Region()}
	switch kind {
	case "fast":
		creation.Policy = meridianv1.Policy_POLICY_FAST
	case "long":
		creation.MaxTtlMs = 300_000
	}
	_, err := connection.Admin(t.Context(), &meridianv1.AdminRequest{Action: &meridianv1.AdminRequest_CreateNamespace{CreateNamespace: creation}})
	require.NoError(t, err)
	_, err = connection.Get(t.Context(), creation.Name+"/operator", client.WithWaitForAvailability())
	require.NoError(t, err)
	return creation.Name + "/operator"
}

// candidate has its own connection, through a proxy.
type candidate struct {
	t          *testing.T
	proxy      *wanproxy.ClientProxy
	lock       *kubelock.Lock
	connection *client.Client
	// Each term sends its token to started, and later to stopped.
	started, stopped chan int64
	leaders          chan string
}

func newCandidate(t *testing.T, path string, options kubelock.Options) *candidate {
	proxy, err := wanproxy.StartClientProxy(server.Endpoint)
	require.NoError(t, err)
	t.Cleanup(proxy.Close)
	connection, err := client.Connect(t.Context(), client.Config{Endpoints: proxy.Endpoints})
	require.NoError(t, err)
	t.Cleanup(func() {
		proxy.RestoreLinks()
		connection.Close()
	})
	lock, err := kubelock.New(t.Context(), connection, path, options)
	require.NoError(t, err)
	return &candidate{t: t, proxy: proxy, lock: lock, connection: connection, started: make(chan int64, 8), stopped: make(chan int64, 8), leaders: make(chan string, 8)}
}

func (c *candidate) runWork(ctx context.Context) {
	token, _ := c.lock.Token(ctx)
	c.started <- token
	<-ctx.Done()
	time.Sleep(stopDuration)
	c.stopped <- token
}

// newConfig omits WithCancelOnLoss, so that only client-go stops the work.
func (c *candidate) newConfig() leaderelection.LeaderElectionConfig {
	config := c.lock.NewConfig(leaderelection.LeaderCallbacks{OnStoppedLeading: func() {}, OnNewLeader: func(identity string) { c.leaders <- identity }})
	config.Callbacks.OnStartedLeading = c.runWork
	return config
}

func (c *candidate) startElector(config leaderelection.LeaderElectionConfig) (*leaderelection.LeaderElector, context.CancelFunc) {
	elector, err := leaderelection.NewLeaderElector(config)
	require.NoError(c.t, err)
	ctx, cancel := context.WithCancel(c.t.Context())
	go elector.Run(ctx)
	return elector, cancel
}

// startStandby returns a candidate that is the last of waiterCount in the queue.
func startStandby(t *testing.T, path string, options kubelock.Options, waiterCount uint32) (*candidate, context.CancelFunc) {
	standby := newCandidate(t, path, options)
	_, cancel := standby.startElector(standby.newConfig())
	waitForWaiters(t, path, waiterCount)
	return standby, cancel
}

func waitForWaiters(t *testing.T, path string, waiterCount uint32) {
	connection := server.Connect(t)
	polltest.WaitUntil(t, stepTimeout, func() bool {
		state, err := connection.Get(t.Context(), path)
		return err == nil && state.GetWaiterCount() == waiterCount
	})
}

func receiveValue[T any](t *testing.T, channel <-chan T) (value T) {
	t.Helper()
	select {
	case value = <-channel:
	case <-time.After(stepTimeout):
		t.Fatalf("no value was received within %s", stepTimeout)
	}
	return value
}

func requireSuccession(t *testing.T, leader, successor *candidate) {
	t.Helper()
	token := receiveValue(t, successor.started)
	require.Len(t, leader.stopped, 1, "the leader's work must stop before its successor's starts")
	previousToken := <-leader.stopped
	require.Positive(t, previousToken)
	require.Greater(t, token, previousToken)
}
