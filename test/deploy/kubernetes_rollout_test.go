package deploy

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// controllerDelay is longer than a controller or rollout.sh takes to act on a change.
const controllerDelay = 3 * time.Second

// formatReadiness returns a pod's status, whose Ready condition has had value for longer than minReadySeconds.
func formatReadiness(value string) string {
	return fmt.Sprintf(`{"phase":"Running","conditions":[{"type":"Ready","status":%q,"lastTransitionTime":"2020-01-01T00:00:00Z"}]}`, value)
}

func TestHelmRolloutStopsNoServerWhileAnotherIsDown(t *testing.T) {
	t.Parallel()
	r := &release{podRunner: podRunner{startControlPlane(t), map[string]string{}}}
	r.prepareFiles()
	r.installWithRollingUpdates()
	r.pods = r.waitForPods("component=server", serverCount)
	for _, server := range r.pods[1:] {
		r.setPodStatus(server, formatReadiness("True"))
	}
	r.setPodStatus(r.pods[0], formatReadiness("False"))

	r.runCommand(upgradeCommand + "--set image=meridian:next")
	r.requireTerminatingPods()
	rollout := startProcess(t, r.newCommand("bash rollout.sh meridian us-east"))
	r.requireTerminatingPods("us-east-1")
	r.replacePod(0)

	// The first server fails again while the second is being replaced.
	r.waitForTerminatingPods("us-east-2")
	r.setPodStatus(r.pods[0], formatReadiness("False"))
	r.replacePod(1)
	r.requireTerminatingPods()
	r.setPodStatus(r.pods[0], formatReadiness("True"))
	for index := 2; index < serverCount; index++ {
		r.waitForTerminatingPods(r.pods[index].Metadata.Name)
		r.replacePod(index)
	}
	select {
	case <-rollout.exited:
		require.True(t, rollout.ProcessState.Success())
	case <-time.After(stepTimeout):
		t.Fatalf("rollout.sh did not exit within %s", stepTimeout)
	}
	require.Equal(t, serverCount, strings.Count(r.runCommand("kubectl get pods --output jsonpath={.items[*].spec.containers[0].image}"), "meridian:next"))

	r.checkNodeAdditionKeepsTemplate()
}

// mockPodProxy replaces the API server's proxy, which rejects loopback addresses. A pod answers unless the file NAME.down exists.
const mockPodProxy = `kubectl() { if [[ $* =~ /pods/(.*):7403/proxy/healthz ]]; then [[ ! -e ${BASH_REMATCH[1]}.down ]]; else command kubectl "$@"; fi; }`

// The pod of a failed machine stays ready until the node lifecycle controller's grace period ends.
func TestHelmRolloutWaitsForAFailedMachineWhosePodIsReady(t *testing.T) {
	t.Parallel()
	r := createOutdatedPods(t, "True")
	failurePath := filepath.Join(r.directory, "us-east-3.down")
	writeFile(t, failurePath, "")
	writeFile(t, filepath.Join(r.directory, "proxy.sh"), mockPodProxy)
	rollout := r.newCommand("bash rollout.sh meridian us-east")
	rollout.Env = append(rollout.Env, "BASH_ENV=proxy.sh")
	startProcess(t, rollout)

	r.requireTerminatingPods()
	require.NoError(t, os.Remove(failurePath))
	r.waitForTerminatingPods("us-east-1")
}

// The disruption budget allows no eviction of these pods. The others run, without a leader.
func TestHelmRolloutReplacesSeveralPodsThatCannotStart(t *testing.T) {
	t.Parallel()
	r := createOutdatedPods(t, "False")
	for _, server := range r.pods[2:] {
		r.setPodStatus(server, `{"containerStatuses":[{"name":"server","state":{"waiting":{"reason":"CrashLoopBackOff"}}}]}`)
	}
	startProcess(t, r.newCommand("bash rollout.sh meridian us-east"))
	r.requireTerminatingPods("us-east-3", "us-east-4", "us-east-5")
}

func createOutdatedPods(t *testing.T, readiness string) *release {
	r := &release{podRunner: podRunner{startControlPlane(t), map[string]string{}}}
	r.prepareFiles()
	r.runCommand(installCommand + " --set initialize=")
	r.pods = r.waitForPods("component=server", serverCount)
	for _, server := range r.pods {
		r.setPodStatus(server, formatReadiness(readiness))
	}
	r.runCommand(upgradeCommand + "--set image=meridian:next")
	return r
}

// installWithRollingUpdates installs the servers with the default update strategy, as the chart of 0.5.0 did,
// and then follows the instruction of the rejected upgrade.
func (r *release) installWithRollingUpdates() {
	path := filepath.Join(r.directory, "chart/templates/statefulset.yaml")
	template := readFile(r.t, path)
	writeFile(r.t, path, regexp.MustCompile(`updateStrategy: .*`).ReplaceAllString(template, ""))
	r.runCommand(installCommand + " --set initialize=")
	writeFile(r.t, path, template)

	const patchCommand = `kubectl -n meridian patch statefulset us-east --patch '{"spec":{"updateStrategy":{"type":"OnDelete","rollingUpdate":null}}}'`
	r.requireRejection(patchCommand, upgradeCommand)
	r.runCommand(strings.ReplaceAll(patchCommand, "'", ""))
}

func (r *release) checkNodeAdditionKeepsTemplate() {
	const getTemplate = "kubectl get statefulset us-east --output jsonpath={.spec.template}"
	template, text := r.runCommand(getTemplate), readFile(r.t, r.directory, "meridian.toml")
	table := regexp.MustCompile(`\[\[node]]\s+name = "us-east-5"[^[]*`).FindString(text)
	writeFile(r.t, filepath.Join(r.directory, "meridian.toml"), text+"\n"+strings.ReplaceAll(table, "us-east-5", "us-east-6"))
	r.runCommand(upgradeCommand + "--set-file config=meridian.toml")
	r.waitForPods("component=server", serverCount+1)
	require.JSONEq(r.t, template, r.runCommand(getTemplate))
}

// replacePod completes the deletion of a pod, and makes its successor available.
func (r *release) replacePod(index int) {
	r.runCommand("kubectl delete pod --force " + r.pods[index].Metadata.Name)
	r.pods = r.waitForPods("component=server", serverCount)
	r.setPodStatus(r.pods[index], formatReadiness("True"))
}

func (r *release) listTerminatingPods(t require.TestingT) (names []string) {
	var list struct{ Items []pod }
	r.getObject(t, "pods", &list)
	for _, server := range list.Items {
		if server.Metadata.DeletionTimestamp != "" {
			names = append(names, server.Metadata.Name)
		}
	}
	return names
}

func (r *release) waitForTerminatingPods(expectedNames ...string) {
	r.t.Helper()
	waitUntil(r.t, func(t *assert.CollectT) { require.ElementsMatch(t, expectedNames, r.listTerminatingPods(t)) })
}

// requireTerminatingPods also requires that no further pod is deleted within controllerDelay.
func (r *release) requireTerminatingPods(expectedNames ...string) {
	r.t.Helper()
	r.waitForTerminatingPods(expectedNames...)
	time.Sleep(controllerDelay)
	require.ElementsMatch(r.t, expectedNames, r.listTerminatingPods(r.t))
}
