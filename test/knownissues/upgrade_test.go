package knownissues

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/devcluster"
	"github.com/cinderholt/meridian/internal/testutil/clustertest"
	"github.com/cinderholt/meridian/test/simulation"
)

var previousReleaseBinary string

// buildPreviousRelease builds it once for all tests. The call precedes t.Parallel, so that the build starves no cluster.
func buildPreviousRelease(t *testing.T) (binary string) {
	if previousReleaseBinary == "" {
		previousReleaseBinary = clustertest.BuildPreviousRelease(t, filepath.Dir(meridianBinary))
	}
	return previousReleaseBinary
}

// installBinary makes installedPath a symbolic link to binary. Running processes are unaffected.
func installBinary(t *testing.T, binary, installedPath string) {
	require.NoError(t, os.RemoveAll(installedPath))
	require.NoError(t, os.Symlink(binary, installedPath))
}

func TestLockSurvivesTheUpgradeOfAOneNodeCluster(t *testing.T) {
	expectSimulatedFailure(t, simulation.UpgradeOfOneNodeWithALock)
}

func TestUndoneMigrationToThePreviousReleaseGivesOneHolder(t *testing.T) {
	const path, nodes = "us-east/book", "us-east-1,us-east-2,us-east-3"
	previousBinary := buildPreviousRelease(t)
	t.Parallel()
	installedBinary, firstMarkers, firstDisks := filepath.Join(t.TempDir(), "meridian"), t.TempDir(), t.TempDir()
	var environment []string
	selectMachines := func(binary, markerDirectory string) {
		installBinary(t, binary, installedBinary)
		environment = []string{"RUNTIME_DIRECTORY=" + markerDirectory}
	}
	selectMachines(previousBinary, firstMarkers)
	c := startCluster(t, devcluster.Options{
		Regions: oneRegion, VotersPerRegion: 3, Binary: installedBinary,
		ConfigureProcess: func(devcluster.NodeSpec) devcluster.ProcessOptions {
			return devcluster.ProcessOptions{Environment: environment}
		},
	})
	require.NoError(t, c.Kill(usEast))
	require.NoError(t, c.SaveDisk(usEast, firstDisks))

	selectMachines(meridianBinary, t.TempDir())
	require.NoError(t, c.StartNodes(c.ctx, usEast))
	require.True(t, isMetWithin(stepTimeout, func() bool { return c.newCommand("attest", "stopped", nodes, "--confirm", nodes).Run() == nil }))
	time.Sleep(time.Minute) // The attestation covers this time.
	first := c.acquireLock(path)
	require.NoError(t, c.Kill(usEast))

	selectMachines(previousBinary, firstMarkers)
	require.NoError(t, c.RestoreDisk(usEast, firstDisks))
	require.NoError(t, c.StartNodes(c.ctx, usEast))
	second := c.acquireLock(path)
	isFirstValid := first.Valid()
	expectFailure(t, !isFirstValid && second.Token() > first.Token(),
		"the first grant has ended (valid: %t), and the token %d exceeds its %d", isFirstValid, second.Token(), first.Token())
}

func TestRestartedTryProlongsNoLostLockOnThePreviousRelease(t *testing.T) {
	binary := buildPreviousRelease(t)
	t.Parallel()
	expectFailure(t, passesEveryAttempt(func() bool { return isLostLockFreedOnTime(t, binary) }), "the lock passes on within a TTL of its loss")
}

func isLostLockFreedOnTime(t *testing.T, binary string) bool {
	const path = "us-east/lost"
	c := startCluster(t, devcluster.Options{Regions: oneRegion, Binary: binary})
	ttl := c.Config().Timing.DelegationDuration
	connection, proxy := c.newProxiedClient()
	session, err := connection.NewSession(client.WithTTL(ttl))
	require.NoError(t, err)
	grant, err := session.Acquire(c.ctx, path, client.WithWaitForAvailability())
	require.NoError(t, err)

	proxy.CutLinks()
	tryResult := make(chan error, 1)
	go func() {
		_, err := session.TryAcquire(c.ctx, "us-east/other", client.WithWaitForAvailability())
		tryResult <- err
	}()
	<-grant.Context().Done()
	lostAt := time.Now()
	proxy.DropConnections() // It discards the delayed renewals.
	proxy.RestoreLinks()
	require.NoError(t, <-tryResult)
	c.acquireLock(path)
	return time.Since(lostAt) < ttl
}
