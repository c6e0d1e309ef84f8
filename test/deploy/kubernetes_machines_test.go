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

// nodeNameVariable is how the chart of 0.6.0 identified a machine.
const nodeNameVariable = "{name: MERIDIAN_MACHINE_ID, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}"

func TestHelmUpgradeReplacesNodeNamesWithUniqueMachineIDs(t *testing.T) {
	t.Parallel()
	r := &release{podRunner: podRunner{startControlPlane(t), map[string]string{}}}
	r.prepareFiles()
	r.allowHostPaths()
	path := filepath.Join(r.directory, "chart/templates/statefulset.yaml")
	template := readFile(t, path)
	writeFile(t, path, strings.Replace(template, "{name: MERIDIAN_MACHINE_ID_FILE, value: /var/run/machine/id}", nodeNameVariable, 1))
	r.initializeVolumes(installCommand)
	r.startServers()
	r.waitForHardwareIDs(func(server pod) string { return "machine=" + server.Spec.NodeName })

	annotatedMachine := r.pods[0].Spec.NodeName
	r.runCommand("kubectl annotate node " + annotatedMachine + " meridian/machine-id=asset-4711")
	writeFile(t, path, template)
	r.runCommand(upgradeCommand + "--set image=meridian:next")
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
	path := filepath.Join(r.directory, "chart/templates/statefulset.yaml")
	template := readFile(t, path)
	writeFile(t, path, strings.Replace(template, "{name: MERIDIAN_MACHINE_ID_FILE, value: /var/run/machine/id}", nodeNameVariable, 1))
	r.initializeVolumes(installCommand)
	r.startServers()
	r.bindVolumesToMachines()
	holder := r.startHolder()
	token := tokenPattern.FindString(readFile(t, holder.logPath))

	writeFile(t, path, template)
	r.runCommand(upgradeCommand + "--set image=meridian:next")
	for index, server := range r.pods {
		r.processes[index].terminate(t)
		r.runCommand("kubectl delete pod --force " + server.Metadata.Name)
		r.pods = r.waitForPods("component=server", serverCount)
		r.processes[index] = r.startPod(r.pods[index])
		r.waitUntilReady(index)
	}
	r.waitForHardwareIDs(func(server pod) string {
		return fmt.Sprintf("machine=ec2e1916-9099-7caf-fd21-%012s", strings.TrimPrefix(server.Spec.NodeName, "machine-"))
	})
	require.Contains(t, runCommand(t, r.newClientCommand("settlement", "get", "settlement-us-east/leader")), token)
	holder.terminate(t)
}

// waitForHardwareIDs waits until every store of every server has recorded the expected ID.
func (r *release) waitForHardwareIDs(getExpectedID func(pod) string) {
	r.t.Helper()
	waitUntil(r.t, func(t *assert.CollectT) {
		for _, server := range r.pods {
			paths, err := filepath.Glob(filepath.Join(r.directory, "data-"+server.Metadata.Name, "*", "hardware"))
			require.NoError(t, err)
			require.NotEmpty(t, paths)
			for _, path := range paths {
				require.Equal(t, "version 1\n"+getExpectedID(server), readFile(t, path), path)
			}
		}
	})
}

// checkServerMountsOnlyItsKey also checks that a change of the Secret reaches the server without a restart.
func (r *release) checkServerMountsOnlyItsKey() {
	writeFile(r.t, filepath.Join(r.directory, "patch.json"), `{"stringData": {"revoked.txt": "0A"}}`)
	r.runCommand("kubectl patch secret us-east-certs --patch-file patch.json")
	server := r.pods[1]
	directories := r.mountVolumes(server)
	waitUntil(r.t, func(t *assert.CollectT) {
		require.Contains(t, readFile(t, r.processes[1].logPath), "loaded the revocation list")
	})
	var keyNames []string
	for _, mount := range server.Spec.Containers[0].VolumeMounts {
		require.NoFileExists(r.t, filepath.Join(directories[mount.Name], "token"))
		paths, err := filepath.Glob(filepath.Join(directories[mount.Name], "*.key"))
		require.NoError(r.t, err)
		for _, path := range paths {
			keyNames = append(keyNames, filepath.Base(path))
		}
	}
	require.Equal(r.t, []string{"us-east-2.key"}, keyNames)
}
