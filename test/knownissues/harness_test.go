package knownissues

import (
	"bytes"
	"cmp"
	"context"
	"os"
	"os/exec"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/devcluster"
	"github.com/cinderholt/meridian/internal/testutil/clustertest"
)

const (
	usEast    = "us-east"
	euCentral = "eu-central"
	saEast    = "sa-east"

	// stepTimeout bounds one step of a set-up, on a loaded machine too.
	stepTimeout = 90 * time.Second
	testTimeout = 5 * time.Minute
)

var (
	oneRegion    = []string{usEast}
	threeRegions = []string{usEast, euCentral, saEast}
)

// testCluster binds a cluster to the test that its methods fail.
type testCluster struct {
	*devcluster.Cluster
	t   *testing.T
	ctx context.Context
}

// startCluster runs a cluster until t ends. A node that has exited by itself fails t.
func startCluster(t *testing.T, options devcluster.Options) *testCluster {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	options.Binary, options.DataDirectory = cmp.Or(options.Binary, meridianBinary), clustertest.CreateDataDirectory(t)
	cluster, err := devcluster.Start(ctx, options)
	require.NoError(t, err)
	t.Cleanup(func() {
		assert.NoError(t, cluster.CheckProcesses())
		cluster.Stop()
	})
	c := &testCluster{cluster, t, ctx}
	if len(options.Regions) > 1 && !options.SkipReadyWait {
		c.moveNamespacesHome()
	}
	return c
}

// moveNamespacesHome undoes the takeovers that follow a slow start on a busy machine.
func (c *testCluster) moveNamespacesHome() {
	operator := c.newClient()
	defer operator.Close()
	require.True(c.t, isMetWithin(stepTimeout, func() bool {
		response, err := operator.Admin(c.ctx, &meridianv1.AdminRequest{Action: &meridianv1.AdminRequest_GetDirectory{GetDirectory: &meridianv1.GetDirectory{}}})
		areAllHome := err == nil
		for _, namespace := range response.GetDirectory().GetNamespaces() {
			if namespace.Group != namespace.HomeGroup {
				areAllHome = false
				move := &meridianv1.MoveNamespace{Name: namespace.Name, Group: namespace.HomeGroup}
				_, _ = operator.Admin(c.ctx, &meridianv1.AdminRequest{Action: &meridianv1.AdminRequest_MoveNamespace{MoveNamespace: move}})
			}
		}
		return areAllHome
	}), "a namespace is not in its home group")
}

func (c *testCluster) newClient() *client.Client { return c.newClientOf(usEast) }

func (c *testCluster) newClientOf(target string) *client.Client {
	clientConfig, err := c.GetClientConfig(target)
	require.NoError(c.t, err)
	return c.connectClient(clientConfig)
}

// connectClient waits for a gateway, and closes the client when the test ends.
func (c *testCluster) connectClient(clientConfig client.Config) *client.Client {
	connection, err := client.Connect(c.ctx, clientConfig, client.WithWaitForAvailability())
	require.NoError(c.t, err)
	c.t.Cleanup(func() { connection.Close() })
	return connection
}

// newSession returns a session with its own connection and the longest TTL.
func (c *testCluster) newSession() *client.Session {
	session, err := c.newClient().NewSession(client.WithTTL(c.Config().Timing.DelegationDuration))
	require.NoError(c.t, err)
	return session
}

// acquireLock waits for the lock us-east/book in a new session of a client in usEast.
func (c *testCluster) acquireLock() *client.Grant {
	grant, err := c.newSession().Acquire(c.ctx, "us-east/book", client.WithWaitForAvailability())
	require.NoError(c.t, err)
	return grant
}

// newCommand returns a meridian command that connects to the gateways of usEast.
func (c *testCluster) newCommand(arguments ...string) *exec.Cmd {
	settings, err := c.GetClientSettings(usEast)
	require.NoError(c.t, err)
	command := exec.CommandContext(c.ctx, meridianBinary, arguments...)
	command.Env = append(os.Environ(), settings.FormatEnvironment()...)
	return command
}

// runCommand waits until the command reaches a gateway, and requires its success.
func (c *testCluster) runCommand(arguments ...string) {
	var output []byte
	var err error
	isMetWithin(stepTimeout, func() bool {
		output, err = c.newCommand(arguments...).CombinedOutput()
		return err == nil || !bytes.Contains(output, []byte("no gateway is reachable"))
	})
	require.NoError(c.t, err, "meridian %v: %s", arguments, output)
}

// rebootNodes kills targets, and starts them without their markers.
func (c *testCluster) rebootNodes(targets ...string) {
	require.NoError(c.t, c.Kill(targets...))
	require.NoError(c.t, c.EmulateReboot(targets...))
	require.NoError(c.t, c.StartNodes(c.ctx, targets...))
}

// allowLocks returns the devcluster.Options.EditConfig that gives identity the lock right in usEast.
func allowLocks(identity string) func(*config.Config) {
	return func(cfg *config.Config) {
		cfg.Access = append(cfg.Access, config.AccessRule{Identity: identity, Namespaces: oneRegion, Rights: []string{"lock"}})
	}
}

// isHeldFor reports whether grant stays valid for duration.
func isHeldFor(grant *client.Grant, duration time.Duration) bool {
	select {
	case <-grant.Context().Done():
	case <-time.After(duration):
	}
	return grant.Valid()
}

// isMetWithin reports whether condition becomes true before timeout.
func isMetWithin(timeout time.Duration, condition func() bool) bool {
	for deadline := time.Now().Add(timeout); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		if condition() {
			return true
		}
	}
	return false
}

// startThrottle pauses and resumes targets in turn, as a CPU quota does, until the call of stopThrottle.
func (c *testCluster) startThrottle(pauseDuration, runDuration time.Duration, targets ...string) (stopThrottle func()) {
	ctx, cancel := context.WithCancel(c.ctx)
	var throttle sync.WaitGroup
	throttle.Go(func() {
		for ctx.Err() == nil {
			assert.NoError(c.t, c.Pause(targets...))
			time.Sleep(pauseDuration)
			assert.NoError(c.t, c.Resume(targets...))
			time.Sleep(runDuration)
		}
	})
	return func() {
		cancel()
		throttle.Wait()
	}
}
