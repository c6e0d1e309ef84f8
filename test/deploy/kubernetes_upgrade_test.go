package deploy

// This file has the steps between the StatefulSet of 0.6.0 and the ReplicaSets of the current chart.

import (
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func (r *release) startPreviousRelease() {
	r.initializeVolumes(previousInstallCommand)
	r.startServersOfChart("chart-0.6.0.tgz")
}

// upgradePreviousRelease follows the instruction of the rejected upgrade. Every pod must keep running.
func (r *release) upgradePreviousRelease() {
	const orphanCommand = "kubectl -n meridian delete statefulset us-east --cascade=orphan"
	// Helm does not own a claim that the StatefulSet has created.
	r.runCommand("kubectl label pvc data-us-east-2 app.kubernetes.io/managed-by-")
	r.requireRejection(orphanCommand, upgradeCommand)
	r.runCommand(orphanCommand)
	r.runCommand(upgradeCommand + "--set image=meridian:next")
	r.runCommand("kubectl wait replicasets --all --for jsonpath={.status.availableReplicas}=1 --timeout " + stepTimeout.String())
	require.Equal(r.t, r.pods, r.waitForPods("component=server", serverCount))
}

// checkRollbackStopsNoServer returns to the second revision, which has the servers of 0.6.0.
func (r *release) checkRollbackStopsNoServer() {
	r.runCommand("kubectl delete replicasets --selector app.kubernetes.io/instance=us-east --cascade=orphan")
	r.runCommand("helm rollback us-east 2")
	waitUntil(r.t, func(t *assert.CollectT) {
		output, _ := r.newCommand("kubectl get pod us-east-5 --output jsonpath={..reason}").Output()
		require.Equal(t, "Unschedulable", string(output))
	})
	require.Equal(r.t, r.pods, r.waitForPods("component=server", serverCount))
	r.runCommand("kubectl delete pod --force " + r.pods[0].Metadata.Name)
	require.Equal(r.t, "us-east-1", r.waitForPods("component=server", serverCount)[0].Metadata.Name)
}
