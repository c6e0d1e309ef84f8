package deploy

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestHelmDefaultsKeepALockWhenEveryPodIsRecreated(t *testing.T) {
	t.Parallel()
	r := &release{podRunner: podRunner{startControlPlane(t), map[string]string{}}}
	r.prepareFiles()
	r.allowHostPaths()
	r.initializeVolumes(installCommand)
	r.startServers()
	r.runCommand(upgradeCommand)
	r.checkLockSurvivesNewPods()
	require.Equal(t, "meridian.meridian", r.runCommand("kubectl get pod --output jsonpath={..subPath} "+r.pods[0].Metadata.Name))
}

// The chart of 0.5.0 mounted markerHostPath without a subdirectory.
func TestHelmUpgradeKeepsTheMarkerDirectory(t *testing.T) {
	t.Parallel()
	r := &release{podRunner: podRunner{startControlPlane(t), map[string]string{}}}
	r.prepareFiles()
	r.allowHostPaths()
	runCommand(t, newCommand(t, nil, "tar", "--extract", "--file", "testdata/chart-0.6.0.tgz", "--directory", r.directory))
	path := filepath.Join(r.directory, "meridian/templates/statefulset.yaml")
	writeFile(t, path, regexp.MustCompile(`subPath: meridian\.\{\{.*?}}`).ReplaceAllString(readFile(t, path), ""))
	r.initializeVolumes(previousInstallCommand + ",markerHostPath=/dev/shm")
	r.startServersOfChart("./meridian")
	r.upgradePreviousRelease()
	r.runCommand(upgradeCommand) // This one reads the ReplicaSets instead of the pods.
	r.checkLockSurvivesNewPods()
}

func TestHelmExplicitMarkerPathNeedsNoAccessToTheNamespace(t *testing.T) {
	t.Parallel()
	r := &release{podRunner: podRunner{startControlPlane(t), map[string]string{}}}
	r.prepareFiles()
	r.allowHostPaths()
	r.grantToDeployer("*", "secrets,configmaps,services,persistentvolumeclaims,pods,replicasets,statefulsets,daemonsets,jobs,poddisruptionbudgets")
	r.runCommand(installCommand + " --kube-as-user deployer --set initialize=,markerHostPath=/dev/shm,serviceAccount=existing")
	r.waitForPods("component=server", serverCount)
	r.runCommand(upgradeCommand + "--kube-as-user deployer")
	r.runCommand(upgradeCommand + "--kube-as-user deployer --set markerHostPath=")
	r.requireRejection(`cannot get resource "namespaces"`, upgradeCommand+"--kube-as-user deployer --set markerHostPath=auto")
}

func (r *release) checkLockSurvivesNewPods() {
	t := r.t
	r.bindVolumesToMachines()
	holder := r.startHolder()
	token := tokenPattern.FindString(readFile(t, holder.logPath))

	r.recreateServers()
	var state []byte
	waitUntil(t, func(t *assert.CollectT) {
		var err error
		state, err = r.newClientCommand("settlement", "get", "settlement-us-east/leader").CombinedOutput()
		require.NoError(t, err, "%s", state)
	})
	require.Contains(t, string(state), token)
	holder.terminate(t)
	require.Equal(t, "/dev/shm", r.runCommand("kubectl get pod --output jsonpath={.spec.volumes[*].hostPath.path} "+r.pods[0].Metadata.Name), "a reboot must erase the markers")
}

// bindVolumesToMachines gives each server's volume the node affinity of a local disk.
// Otherwise the scheduler may start a new pod on another machine, which lacks its markers.
func (r *release) bindVolumesToMachines() {
	const patchFormat = `{"spec":{"nodeAffinity":{"required":{"nodeSelectorTerms":[{"matchExpressions":[{"key":"kubernetes.io/hostname","operator":"In","values":[%q]}]}]}}}}`
	for _, server := range r.pods {
		volumeName := r.runCommand("kubectl get persistentvolumeclaim --output jsonpath={.spec.volumeName} data-" + server.Spec.Hostname)
		r.runCommand(fmt.Sprintf("kubectl patch persistentvolume %s --patch "+patchFormat, volumeName, server.Spec.NodeName))
	}
}

// recreateServers kills the old processes only once the new pods are scheduled,
// so that the latency of the control plane does not count against a session's TTL.
func (r *release) recreateServers() {
	r.runCommand("kubectl delete pods --selector app.kubernetes.io/component=server --force")
	r.pods = r.waitForPods("component=server", serverCount)
	var commands []*exec.Cmd
	for _, server := range r.pods {
		commands = append(commands, r.newPodCommand(server, server.Spec.Containers[0].Args))
	}
	for _, server := range r.processes {
		require.NoError(r.t, server.Process.Kill())
		<-server.exited
	}
	for index, command := range commands {
		r.processes[index] = startProcess(r.t, command)
	}
}
