package deploy

import (
	"os"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/devcluster"
)

func TestEveryUnitWorksUnderItsSystemCallFilter(t *testing.T) {
	requirePrograms(t, "systemd-analyze")
	t.Parallel()
	tests := map[string]func(*testing.T, *devcluster.Cluster, string){
		"meridian-agent.service": testAgentUnit,
		"meridian@.service":      testServerUnit,
	}
	entries, err := os.ReadDir(filepath.Join(deployDirectory, "systemd"))
	require.NoError(t, err)
	require.Len(t, entries, len(tests), "every unit needs a test")
	cluster := startCluster(t, devcluster.Options{Regions: []string{usEast}, VotersPerRegion: 3})
	for _, entry := range entries {
		t.Run(entry.Name(), func(t *testing.T) { tests[entry.Name()](t, cluster, entry.Name()) })
	}
}

// createUnitDirectory returns a directory that a unit's user owns, with the cluster's
// certificates under certs/, and that user's group.
func createUnitDirectory(t *testing.T, cluster *devcluster.Cluster) (directory string, groupID int) {
	directory, err := os.MkdirTemp("", "meridian-unit") //nolint:usetesting // The parent of t.TempDir excludes other users.
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, os.RemoveAll(directory)) })
	require.NoError(t, os.CopyFS(filepath.Join(directory, "certs"), os.DirFS(cluster.CertificateDirectory())))
	if os.Geteuid() != 0 {
		return directory, os.Getegid()
	}
	runCommand(t, newCommand(t, nil, "chown", "-R", strconv.Itoa(unprivilegedID), directory))
	return directory, unprivilegedID
}

func testAgentUnit(t *testing.T, cluster *devcluster.Cluster, name string) {
	directory, groupID := createUnitDirectory(t, cluster)
	settings, err := cluster.GetClientSettings(usEast)
	require.NoError(t, err)
	for _, path := range []*string{&settings.CAFile, &settings.CertFile, &settings.KeyFile} {
		*path = filepath.Join(directory, "certs", filepath.Base(*path))
	}
	agentUnit := loadUnit(t, name, "/run/meridian-agent", directory, "--socket-group meridian-agent", "--socket-group "+strconv.Itoa(groupID))
	agent := agentUnit.startCommand(t, "ExecStart", settings.FormatEnvironment()...)
	agent.waitUntil(t, func(t *assert.CollectT) { require.Contains(t, readFile(t, agent.logPath), "listening") })
	socketPath := filepath.Join(directory, "agent.sock")
	socket, err := os.Stat(socketPath)
	require.NoError(t, err)
	require.EqualValues(t, 0o660, socket.Mode().Perm())

	environment := []string{"MERIDIAN_ENDPOINTS=unix:" + socketPath}
	leader := startProcess(t, newCommand(t, environment, meridianBinary, "elect", "--stop-timeout=0", "us-east/unit", "blue"))
	agent.waitUntil(t, func(collect *assert.CollectT) {
		output, _ := newCommand(t, environment, meridianBinary, "get", "us-east/unit").Output()
		require.Contains(collect, string(output), "blue")
	})
	require.NoError(t, leader.Process.Kill())
	runCommand(t, newCommand(t, environment, meridianBinary, "lock", "--timeout", stepTimeout.String(), "us-east/unit", "--", "true"))
	agent.terminate(t)
	require.NotContains(t, readFile(t, agent.logPath), "will not be released on exit")
}

// testServerUnit replaces one node with the unit, which joins with an empty disk, leads both groups, reloads and restarts.
func testServerUnit(t *testing.T, cluster *devcluster.Cluster, name string) {
	node, err := cluster.GetNode("us-east-1")
	require.NoError(t, err)
	require.NoError(t, cluster.Terminate(node.Name))
	directory, _ := createUnitDirectory(t, cluster)
	cfg, err := config.Load(node.ConfigPath)
	require.NoError(t, err)
	cfg.TLS.Directory, cfg.FindNode(node.Name).DataDirectory = "certs", "data"
	encoded, err := cfg.Marshal()
	require.NoError(t, err)
	writeFile(t, filepath.Join(directory, "meridian.toml"), string(encoded))
	settings, err := cluster.GetClientSettings(node.Name)
	require.NoError(t, err)

	serverUnit := loadUnit(t, name, "/etc/meridian", directory, "%i", node.Name)
	for range 2 {
		server := serverUnit.startCommand(t, "ExecStart", "RUNTIME_DIRECTORY="+directory)
		for _, arguments := range [][]string{
			{meridianBinary, "member", "transfer-leadership", node.Name, "--group", usEast},
			{meridianBinary, "member", "transfer-leadership", node.Name, "--global"},
			{meridianBinary, "lock", "us-east/unit", "--", "true"},
		} {
			server.waitUntil(t, func(collect *assert.CollectT) {
				output, err := newCommand(t, settings.FormatEnvironment(), arguments...).CombinedOutput()
				require.NoError(collect, err, "%s", output)
			})
		}
		serverUnit.startCommand(t, "ExecReload", "MAINPID="+strconv.Itoa(server.Process.Pid))
		server.waitUntil(t, func(t *assert.CollectT) { require.Contains(t, readFile(t, server.logPath), "handled a signal") })
		server.terminate(t)
		require.NotContains(t, readFile(t, server.logPath), `"level":"ERROR"`)
	}
}
