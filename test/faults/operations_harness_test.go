package main

import (
	"bytes"
	"context"
	"encoding/json"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/devcluster"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/observability/clusterstatus"
	"github.com/cinderholt/meridian/internal/platform/pki"
	"github.com/cinderholt/meridian/internal/testutil/clustertest"
	"github.com/cinderholt/meridian/test/faults/workload"
	"github.com/cinderholt/meridian/test/history"
)

const (
	repositoryRoot = "../.."
	// stepTimeout bounds one command or wait, on a loaded machine too.
	stepTimeout = 3 * time.Minute

	// The identities of deploy/meridian.toml.
	operatorIdentity   = "operator"
	monitoringIdentity = "monitoring"
	serviceIdentity    = "settlement"
)

// operatedCluster is the cluster of deploy/meridian.toml on one machine, and its operator.
type operatedCluster struct {
	t             *testing.T
	cluster       *devcluster.Cluster
	directory     string
	currentBinary string
}

func formatNamespace(homeRegion string) string { return serviceIdentity + "-" + homeRegion }

func (r *operatedCluster) getInstalledBinary() string {
	return filepath.Join(r.directory, "meridian-installed")
}

func (r *operatedCluster) bindTest(t *testing.T) *operatedCluster {
	return &operatedCluster{t, r.cluster, r.directory, r.currentBinary}
}

// installCluster starts the previous release with the full wait of init. Of the
// example's settings, only the addresses, the paths and failback_hold_down differ.
func installCluster(t *testing.T) *operatedCluster {
	example, err := config.Load(filepath.Join(repositoryRoot, "deploy", "meridian.toml"))
	require.NoError(t, err)
	example.Timing.FailbackHoldDown = 2 * time.Second
	regions := selectRegions(example)
	r := &operatedCluster{t: t}
	r.currentBinary, err = devcluster.BuildBinary(t.Context(), t.TempDir())
	require.NoError(t, err)
	previousBinary := clustertest.BuildRelease(t, clustertest.PreviousRelease)
	r.directory = clustertest.CreateDataDirectory(t)
	require.NoError(t, installBinary(previousBinary, r.getInstalledBinary()))
	r.cluster, err = devcluster.Start(t.Context(), devcluster.Options{
		Binary: r.getInstalledBinary(), DataDirectory: filepath.Join(r.directory, "cluster"),
		Regions: regions, ReplicaCount: 5, VotersPerRegion: 3, Timing: example.Timing, SkipReadyWait: true, ConfigureProcess: reserveEmulatorCPU,
		EditConfig: func(cfg *config.Config) {
			cfg.Cluster, cfg.Access, cfg.Namespaces = example.Cluster, example.Access, example.Namespaces
		},
	})
	require.NoError(t, err)
	t.Cleanup(r.cluster.Stop)
	require.Len(t, r.cluster.ListNodes(), len(example.Nodes))
	require.ElementsMatch(t, example.ListVoters(), r.cluster.Config().ListVoters())

	r.runCommand("certs", "client", "--config", r.cluster.ListNodes()[0].ConfigPath, operatorIdentity, monitoringIdentity, serviceIdentity)
	require.NotEmpty(t, r.runCommand("lock", "--wait-for-availability", formatNamespace(operatorRegion)+"/smoke-test", "--", "printenv", "MERIDIAN_TOKEN"))
	r.waitUntilHealthy()
	return r
}

// selectRegions deletes two regions from example on a machine that all five would saturate.
func selectRegions(example *config.Config) []string {
	if usesFiveRegions() {
		return devcluster.ListDefaultRegions()
	}
	regions := []string{operatorRegion, drainedRegion, lostRegion}
	example.Nodes = slices.DeleteFunc(example.Nodes, func(node config.Node) bool { return !node.Witness && !slices.Contains(regions, node.Region) })
	example.Namespaces = slices.DeleteFunc(example.Namespaces, func(namespace config.Namespace) bool { return !slices.Contains(regions, namespace.Group) })
	return regions
}

func (r *operatedCluster) getSettings(identity, region string) devcluster.ClientSettings {
	settings, err := r.cluster.GetClientSettings(region)
	require.NoError(r.t, err)
	certificates := r.cluster.CertificateDirectory()
	settings.CertFile, settings.KeyFile = pki.GetCertificatePath(certificates, identity), pki.GetKeyPath(certificates, identity)
	return settings
}

func (r *operatedCluster) getClientConfig(identity, region string) client.Config {
	settings := r.getSettings(identity, region)
	tlsConfig, err := client.LoadTLS(settings.CAFile, settings.CertFile, settings.KeyFile)
	require.NoError(r.t, err)
	return client.Config{Endpoints: settings.Endpoints, TLS: tlsConfig}
}

func (r *operatedCluster) connectClient(identity, region string) *client.Client {
	connection, err := client.Connect(r.t.Context(), r.getClientConfig(identity, region))
	require.NoError(r.t, err)
	r.t.Cleanup(func() { connection.Close() })
	return connection
}

func (r *operatedCluster) configureWorkload() workload.Config {
	run := localRun{delegationDuration: r.cluster.Config().Timing.DelegationDuration, workload: &workload.Config{
		Endpoints: map[string][]string{}, HTTPAddresses: map[string][]string{}, Operator: r.connectClient(operatorIdentity, operatorRegion),
		Clock: history.NewClock(), Seed: 1, WorkerCount: 1, RecoveryTimeout: stepTimeout,
	}}
	require.NoError(r.t, run.configureWorkload(r.cluster))
	load, settings := *run.workload, r.getSettings(serviceIdentity, operatorRegion)
	load.CertFile, load.KeyFile = settings.CertFile, settings.KeyFile
	var err error
	load.Binary, err = os.Readlink(r.getInstalledBinary()) // The CLI callers are never upgraded.
	require.NoError(r.t, err)
	return load
}

// runCommand runs the installed executable as the operator, requires success, and returns stdout.
func (r *operatedCluster) runCommand(arguments ...string) []byte {
	return r.attemptCommand(r.t, arguments...)
}

func (r *operatedCluster) attemptCommand(t require.TestingT, arguments ...string) []byte {
	ctx, cancel := context.WithTimeout(r.t.Context(), stepTimeout)
	defer cancel()
	var stderr bytes.Buffer
	command := exec.CommandContext(ctx, r.getInstalledBinary(), arguments...)
	command.Env, command.Stderr = append(os.Environ(), r.getSettings(operatorIdentity, operatorRegion).FormatEnvironment()...), &stderr
	stdout, err := command.Output()
	require.NoError(t, err, "meridian %q: %s", arguments, &stderr)
	return stdout
}

// changeConfig calls change, which sends SIGHUP, and waits until every running node has reloaded.
// A leader rejects a group or member that its configuration does not have yet.
func (r *operatedCluster) changeConfig(change func() error) {
	countReloads := func(t require.TestingT, logPath string) int {
		log, err := os.ReadFile(logPath)
		require.NoError(t, err)
		return bytes.Count(log, []byte("handled a signal"))
	}
	initialCounts := map[string]int{}
	for _, node := range r.cluster.ListNodes() {
		if node.State == devcluster.StateRunning {
			initialCounts[node.LogPath] = countReloads(r.t, node.LogPath)
		}
	}
	require.NoError(r.t, change())
	require.EventuallyWithT(r.t, func(t *assert.CollectT) {
		for logPath, initialCount := range initialCounts {
			require.Greater(t, countReloads(t, logPath), initialCount, logPath)
		}
	}, stepTimeout, 50*time.Millisecond)
}

// acquireLock waits in clientRegion for one lock of the namespace of homeRegion, and holds it until the step ends.
func (r *operatedCluster) acquireLock(clientRegion, homeRegion string) *client.Grant {
	ctx, cancel := context.WithTimeout(r.t.Context(), stepTimeout)
	defer cancel()
	session, err := r.connectClient(serviceIdentity, clientRegion).NewSession()
	require.NoError(r.t, err)
	grant, err := session.Acquire(ctx, formatNamespace(homeRegion)+"/operations", client.WithWaitForAvailability())
	require.NoError(r.t, err)
	return grant
}

func (r *operatedCluster) getStatus(t require.TestingT) (report clusterstatus.Report) {
	require.NoError(t, json.Unmarshal(r.attemptCommand(t, "status", "--json"), &report))
	return report
}

// getServingGroup returns the group that serves the namespace of homeRegion, or "".
func (r *operatedCluster) getServingGroup(t require.TestingT, homeRegion string) string {
	for _, namespace := range r.getStatus(t).Namespaces {
		if namespace.Name == formatNamespace(homeRegion) && namespace.State == clusterstatus.StateServing {
			return namespace.Group
		}
	}
	return ""
}

func (r *operatedCluster) waitForOwner(homeRegion, expectedGroup string) {
	require.EventuallyWithT(r.t, func(t *assert.CollectT) {
		require.Equal(t, expectedGroup, r.getServingGroup(t, homeRegion))
	}, stepTimeout, time.Second/2)
}

func (r *operatedCluster) waitUntilHealthy() {
	require.EventuallyWithT(r.t, func(t *assert.CollectT) {
		report := r.getStatus(t)
		require.True(t, report.Healthy, "warnings: %+v", report.Warnings)
	}, stepTimeout, time.Second/2)
}

// waitForLatestFormat waits for the global log's upgrade, which follows that of every group.
func (r *operatedCluster) waitForLatestFormat() {
	operator := r.connectClient(operatorIdentity, operatorRegion)
	require.EventuallyWithT(r.t, func(t *assert.CollectT) {
		response, err := operator.Admin(r.t.Context(), &meridianv1.AdminRequest{Action: &meridianv1.AdminRequest_GetDirectory{GetDirectory: &meridianv1.GetDirectory{}}})
		require.NoError(t, err)
		require.EqualValues(t, directory.LatestVersion, response.GetDirectory().GetVersion())
	}, stepTimeout, time.Second/2)
}

func (r *operatedCluster) waitUntilNodeReady(node devcluster.NodeInfo) {
	transport := &http.Transport{TLSClientConfig: r.getClientConfig(monitoringIdentity, operatorRegion).TLS}
	defer transport.CloseIdleConnections()
	require.EventuallyWithT(r.t, func(t *assert.CollectT) {
		response, err := (&http.Client{Transport: transport}).Get("https://" + node.HTTPAddress + "/readyz")
		require.NoError(t, err)
		defer response.Body.Close()
		require.Equal(t, http.StatusOK, response.StatusCode, node.Name)
	}, stepTimeout, 50*time.Millisecond)
}
