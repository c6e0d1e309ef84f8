package deploy

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestHelmUpgradeReplacesNodeNamesWithUniqueMachineIDs(t *testing.T) {
	t.Parallel()
	r := &release{podRunner: podRunner{startControlPlane(t), map[string]string{}}}
	r.prepareFiles()
	r.allowHostPaths()
	r.startPreviousRelease()
	r.waitForHardwareIDs(func(server pod) string { return "machine=" + server.Spec.NodeName })

	annotatedMachine := r.pods[0].Spec.NodeName
	r.runCommand("kubectl annotate node " + annotatedMachine + " meridian/machine-id=asset-4711")
	r.upgradePreviousRelease()
	r.checkLockSurvivesNewPods()
	r.waitForHardwareIDs(func(server pod) string {
		if server.Spec.NodeName == annotatedMachine {
			return "machine=asset-4711"
		}
		return fmt.Sprintf("machine=ec2e1916-9099-7caf-fd21-%012s", strings.TrimPrefix(server.Spec.NodeName, "machine-"))
	})

	// The volumes are now in a cluster with the same node names, on other machines.
	r.runCommand("kubectl annotate node " + annotatedMachine + " meridian/machine-id-")
	for index, server := range r.pods {
		r.runCommand(fmt.Sprintf(`kubectl patch node %s --subresource status --patch {"status":{"nodeInfo":{"systemUUID":"5f0a91c2-9099-7caf-fd21-%012d"}}}`,
			server.Spec.NodeName, index))
		require.NoError(t, r.processes[index].Process.Kill())
		<-r.processes[index].exited
	}
	for _, server := range r.pods {
		require.NoError(t, os.RemoveAll(filepath.Join(r.directory, server.Spec.NodeName, "markers")))
		r.startPod(server)
	}
	r.waitForHardwareIDs(func(pod) string { return "foreign" })
}

// Without markers on the host, each new pod has an unknown machine until it has recovered through a leader.
func TestHelmRolloutReplacesNodeNamesInARestrictedNamespace(t *testing.T) {
	t.Parallel()
	r := &release{podRunner: podRunner{startControlPlane(t), map[string]string{}}}
	r.prepareFiles()
	r.startPreviousRelease()
	r.bindVolumesToMachines()
	holder := r.startHolder()
	token := tokenPattern.FindString(readFile(t, holder.logPath))

	const getVolumes = "kubectl get persistentvolumeclaims --output jsonpath={.items[*].spec.volumeName}"
	volumes := r.runCommand(getVolumes)
	r.upgradePreviousRelease()
	rollout := startProcess(t, r.newCommand("bash rollout.sh meridian us-east"))
	for index, server := range r.pods {
		r.waitForTerminatingPods(server.Spec.Hostname)
		r.processes[index].terminate(t)
		r.runCommand("kubectl delete pod --force " + server.Metadata.Name)
		r.pods = r.waitForPods("component=server", serverCount)
		r.processes[index] = r.startPod(r.pods[index])
		r.waitUntilReady(index)
	}
	require.Zero(t, rollout.waitForExitCode(t))
	require.Equal(t, volumes, r.runCommand(getVolumes))
	r.checkPodsMountOnlyTheirKeys()
	r.waitForHardwareIDs(func(server pod) string {
		return fmt.Sprintf("machine=ec2e1916-9099-7caf-fd21-%012s", strings.TrimPrefix(server.Spec.NodeName, "machine-"))
	})
	require.Contains(t, runCommand(t, r.newClientCommand("settlement", "get", "settlement-us-east/leader")), token)
	holder.terminate(t)
	r.checkRollbackStopsNoServer()
}

// waitForHardwareIDs waits until every store of every server has recorded the expected ID.
func (r *release) waitForHardwareIDs(getExpectedID func(pod) string) {
	r.t.Helper()
	waitUntil(r.t, func(t *assert.CollectT) {
		for _, server := range r.pods {
			paths, err := filepath.Glob(filepath.Join(r.directory, "data-"+server.Spec.Hostname, "*", "hardware"))
			require.NoError(t, err)
			require.NotEmpty(t, paths)
			for _, path := range paths {
				require.Equal(t, "version 1\n"+getExpectedID(server), readFile(t, path), path)
			}
		}
	})
}
