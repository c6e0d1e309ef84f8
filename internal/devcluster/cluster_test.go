package devcluster

import (
	"net"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/devcluster/wanproxy"
)

func TestOnlyRemotePeersGoThroughEmulator(t *testing.T) {
	cluster := startCluster(t, newMockOptions(t.TempDir()))
	nodes := cluster.ListNodes()
	require.Len(t, nodes, 22)
	addresses := map[string]bool{}
	for _, local := range nodes {
		cfg, err := config.Load(local.ConfigPath)
		require.NoError(t, err)
		for _, peer := range nodes {
			address := cfg.FindNode(peer.Name).PeerAddress
			require.Equal(t, local.Region == peer.Region, address == peer.PeerAddress)
			addresses[address], addresses[peer.ClientAddress], addresses[peer.HTTPAddress] = true, true, true
			if roundTrip := GetRoundTrip(local.Region, peer.Region); local.Region != peer.Region {
				require.True(t, roundTrip >= 80*time.Millisecond && roundTrip <= 250*time.Millisecond)
			}
		}
	}
	delete(addresses, "")
	require.Len(t, addresses, 169, "the documented port count")
}

func TestRestartDoesNotInitializeWipedDisk(t *testing.T) {
	options := newMockOptions(t.TempDir(), "us-east")
	options.ReplicaCount = 5
	cluster := startCluster(t, options)
	require.ErrorContains(t, cluster.WipeDisk("us-east-1"), "must be stopped")
	require.NoError(t, cluster.Kill("us-east-1"))
	require.NoError(t, cluster.WipeDisk("us-east-1"))
	cluster.Stop()

	options.ReplicaCount = 3
	_, err := Start(t.Context(), options)
	require.ErrorContains(t, err, "has replicas=5")

	cluster = startCluster(t, newMockOptions(options.DataDirectory))
	require.NoDirExists(t, getNode(t, cluster, "us-east-1").DataDirectory)
	require.DirExists(t, getNode(t, cluster, "us-east-5").DataDirectory)
}

func TestStartSucceedsAfterFailedFirstStart(t *testing.T) {
	for _, subcommand := range []string{"init", "server"} {
		options := newMockOptions(t.TempDir(), "us-east")
		t.Setenv(failureVariable, subcommand+" us-east-voter")
		_, err := Start(t.Context(), options)
		require.ErrorContains(t, err, "injected failure")
		t.Setenv(failureVariable, "")
		for _, node := range startCluster(t, options).ListNodes() {
			require.DirExists(t, node.DataDirectory)
		}
	}
}

func TestSecondInstanceIsRejected(t *testing.T) {
	t.Parallel()
	options := newMockOptions(t.TempDir(), "us-east")
	cluster := startCluster(t, options)
	_, err := Start(t.Context(), options)
	require.ErrorContains(t, err, "another dev cluster is running")
	require.NoError(t, cluster.CheckProcesses())
}

func TestBusyPortIsReported(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", formatAddress(0))
	require.NoError(t, err)
	defer listener.Close()
	options := newMockOptions(t.TempDir())
	options.BasePort = listener.Addr().(*net.TCPAddr).Port
	_, err = Start(t.Context(), options)
	require.ErrorIs(t, err, syscall.EADDRINUSE)
	require.ErrorContains(t, err, "--base-port")
}

func TestUnrelatedFilesAreNotDeleted(t *testing.T) {
	options := newMockOptions(t.TempDir())
	unrelated := filepath.Join(options.DataDirectory, "certs", "unrelated")
	require.NoError(t, os.MkdirAll(unrelated, 0o700))
	_, err := Start(t.Context(), options)
	require.ErrorContains(t, err, "use an empty --data-dir")
	require.DirExists(t, unrelated)
}

func TestRestoreDiskRollsBack(t *testing.T) {
	cluster, backupDirectory := startCluster(t, newMockOptions(t.TempDir(), "us-east")), t.TempDir()
	disk := getNode(t, cluster, "us-east-2").DataDirectory
	require.NoError(t, cluster.Kill("us-east"))
	require.ErrorIs(t, cluster.RestoreDisk("us-east-2", backupDirectory), os.ErrNotExist)
	require.NoError(t, cluster.SaveDisk("us-east", backupDirectory))
	require.NoError(t, os.Rename(filepath.Join(disk, mockDiskFile), filepath.Join(disk, "newer")))
	require.NoError(t, cluster.RestoreDisk("us-east-2", backupDirectory))
	require.FileExists(t, filepath.Join(disk, mockDiskFile))
	require.NoFileExists(t, filepath.Join(disk, "newer"))
}

func TestOnlyANewClusterIsInitialized(t *testing.T) {
	options := newMockOptions(t.TempDir(), "us-east")
	options.GroupsPerRegion, options.SeparateGateways = 2, 1
	cluster := startCluster(t, options)
	replica := NodeSpec{Name: "us-east-4", Region: "us-east", Group: "us-east"}
	require.NoError(t, cluster.AddNodes(t.Context(), replica))
	require.ErrorContains(t, cluster.AddNodes(t.Context(), replica), "us-east-4")
	require.NoError(t, cluster.AddRegion(t.Context(), "af-south"))
	require.NoError(t, cluster.RemoveNodes(t.Context(), "us-east-1"))
	waitForLogText(t, cluster, "us-east-gateway-1", "signal: hangup")
	cluster.Stop()

	cluster = startCluster(t, options)
	require.Len(t, cluster.ListNodes(), 16)
	require.NoDirExists(t, getNode(t, cluster, "us-east-4").DataDirectory)
	require.NoDirExists(t, getNode(t, cluster, "af-south-voter").DataDirectory)
	require.NoDirExists(t, getNode(t, cluster, "af-south-g2-1").DataDirectory)
	require.DirExists(t, getNode(t, cluster, "us-east-g2-1").DataDirectory)
}

func TestControlSocketWithLongPath(t *testing.T) {
	dataDirectory := filepath.Join(t.TempDir(), strings.Repeat("long ", 40))
	sendAction := func(action Action, targets ...string) (Result, error) {
		return SendCommand(t.Context(), dataDirectory, Command{Action: action, Targets: targets, Conditions: wanproxy.Conditions{LossRate: 2}})
	}
	_, err := sendAction(ActionHeal)
	require.ErrorContains(t, err, "no dev cluster is running")
	cluster := startCluster(t, newMockOptions(dataDirectory, "us-east"))
	stopServing, err := cluster.ServeControl()
	require.NoError(t, err)
	defer stopServing()
	directoryInfo, err := os.Stat(cluster.paths.controlDirectory())
	require.NoError(t, err)
	require.EqualValues(t, 0o700, directoryInfo.Mode().Perm())

	for _, step := range []struct {
		action   Action
		expected State
	}{
		{ActionPause, StatePaused}, {ActionResume, StateRunning}, {ActionKill, StateStopped},
		{ActionRestart, StateRunning}, {ActionPause, StatePaused}, {ActionRestartWiped, StateRunning},
	} {
		_, err := sendAction(step.action, "us-east-1")
		require.NoError(t, err)
		result, err := sendAction(ActionListNodes)
		require.NoError(t, err)
		require.Equal(t, step.expected, result.Nodes[0].State)
	}
	waitForLogText(t, cluster, "us-east-1", "signal: terminated")
	require.NoDirExists(t, getNode(t, cluster, "us-east-1").DataDirectory)

	result, err := sendAction(ActionGetClientSettings, "us-east")
	require.NoError(t, err)
	require.Len(t, result.ClientSettings.Endpoints, 3)
	require.FileExists(t, result.ClientSettings.KeyFile)
	for _, action := range []Action{ActionGetClientSettings, ActionPartition, ActionCut, ActionSlow, ActionKill, ActionRestartWiped} {
		_, err := sendAction(action, "us-west")
		require.ErrorContains(t, err, `"us-west": expected one of us-east`)
	}
	_, err = sendAction(ActionSlow, "us-east")
	require.ErrorContains(t, err, "loss (200%)")
}
