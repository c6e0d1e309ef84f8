package conformance_test

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/devcluster"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/testutil/polltest"
	"github.com/cinderholt/meridian/test/conformance/command"
)

const (
	lostRegion, secondaryRegion = "eu-central", "sa-east"
	copiedNamespace             = "books"
	// takeoverTTL is the longest, so that a busy machine can delay the takeover by several seconds.
	takeoverTTL = 20 * time.Second
)

// remoteClient is a client in a third region. It leads the election at path with a second session queued behind it,
// and waits for otherPath behind a holder in the owner's region.
type remoteClient struct {
	*fixture
	term, successor, waiter, watch *call
	localToken                     int64
}

func startRemoteClient(f *fixture, name string, localSession *client.Session) *remoteClient {
	c := &remoteClient{fixture: f}
	f.path, f.otherPath = copiedNamespace+"/"+name+"/local", copiedNamespace+"/"+name+"/remote"
	local, err := localSession.Acquire(f.t.Context(), f.path)
	require.NoError(f.t, err)
	session := f.createSession(takeoverTTL, "")
	c.localToken, c.waiter = local.Token(), session.callMethod(command.Acquire, f.path)
	f.waitForWaiterCount(1)

	f.path, f.otherPath = f.otherPath, f.path
	c.term = session.callMethodWithText(command.Campaign, "first", f.path).requireSuccess()
	c.successor = f.createSession(takeoverTTL, "").callMethodWithText(command.Campaign, "second", f.path)
	f.waitForWaiterCount(1)
	// Its answer follows those of both waiters, which wait for the secondary.
	c.term.callMethodWithText(command.Proclaim, "ready").requireSuccess()
	c.watch = f.sendQuery(command.Watch, f.path).requireSuccess()
	require.Equal(f.t, c.term.requireToken(), c.watch.callMethod(command.ReadWatch).requireToken())
	return c
}

func (c *remoteClient) checkAfterTakeover() {
	require.Greater(c.t, c.waiter.requireToken(), c.localToken)
	require.Equal(c.t, c.term.requireToken(), c.readState().Token)
	require.Equal(c.t, secondaryRegion, c.readState().Region)
	require.Positive(c.t, c.term.getRemaining())
	c.term.callMethodWithText(command.Proclaim, "changed").requireSuccess()
	for state := c.watch.callMethod(command.ReadWatch); ; state = c.watch.callMethod(command.ReadWatch) {
		if require.Equal(c.t, c.term.requireToken(), state.requireToken(), "the watch shows no vacancy"); state.result.Text == "changed" {
			break
		}
	}
	c.term.callMethod(command.Release).requireSuccess()
	require.Greater(c.t, c.successor.requireToken(), c.term.requireToken())
}

func TestClientsKeepRemoteSessionsInATakeover(t *testing.T) {
	binary, err := devcluster.BuildBinary(t.Context(), t.TempDir())
	require.NoError(t, err)
	driverPaths := buildDrivers(t)
	cluster, err := devcluster.Start(t.Context(), devcluster.Options{
		Binary: binary, DataDirectory: t.TempDir(), Regions: []string{region, lostRegion, secondaryRegion},
		Timing: config.Timing{DelegationDuration: 4 * time.Second},
	})
	require.NoError(t, err)
	t.Cleanup(cluster.Stop)
	local, err := cluster.Connect(t.Context(), lostRegion)
	require.NoError(t, err)
	defer local.Close()
	_, err = local.Admin(t.Context(), &meridianv1.AdminRequest{Action: &meridianv1.AdminRequest_CreateNamespace{CreateNamespace: &meridianv1.CreateNamespace{
		Name: copiedNamespace, Region: lostRegion, Policy: meridianv1.Policy_POLICY_FAST,
		MaxTtlMs: clock.ToMilliseconds(takeoverTTL), FailoverRegions: []string{secondaryRegion},
	}}})
	require.NoError(t, err)
	polltest.WaitUntil(t, stepTimeout, func() bool {
		response, err := local.Admin(t.Context(), &meridianv1.AdminRequest{Action: &meridianv1.AdminRequest_GetDirectory{GetDirectory: &meridianv1.GetDirectory{}}})
		return err == nil && directory.FindNamespace(response.Directory, copiedNamespace).GetSecondary().GetIsComplete()
	})
	localSession, err := local.NewSession(client.WithTTL(4 * time.Second))
	require.NoError(t, err)

	var started, finished sync.WaitGroup
	started.Add(len(driverPaths))
	for language, driverPath := range driverPaths {
		markStarted := sync.OnceFunc(started.Done)
		finished.Go(func() {
			defer markStarted()
			t.Run(language, func(t *testing.T) {
				remote := startRemoteClient(newFixture(t, cluster, binary, []string{driverPath}), language, localSession)
				markStarted()
				remote.checkAfterTakeover()
			})
		})
	}
	started.Wait()
	assert.NoError(t, cluster.Partition(lostRegion))
	finished.Wait()
	require.NoError(t, cluster.CheckProcesses())
}
