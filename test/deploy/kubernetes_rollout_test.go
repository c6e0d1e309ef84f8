package deploy

import (
	"crypto/rand"
	"fmt"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/testutil/skiptest"
)

// controllerDelay is longer than a controller or rollout.sh takes to act on a change.
const controllerDelay = 3 * time.Second

const crashLoopStatus = `{"containerStatuses":[{"name":"server","state":{"waiting":{"reason":"CrashLoopBackOff"}}}]}`

// setReadiness gives server the address 192.0.2.ORDINAL, and a Ready condition that has had value for longer than minReadySeconds.
func (r *release) setReadiness(server pod, value string) {
	const statusFormat = `{"phase":"Running","podIP":"192.0.2.%s","conditions":[{"type":"Ready","status":%q,"lastTransitionTime":"2020-01-01T00:00:00Z"}]}`
	r.setPodStatus(server, fmt.Sprintf(statusFormat, strings.TrimPrefix(server.Spec.Hostname, "us-east-"), value))
}

func TestHelmRolloutStopsNoServerWhileAnotherIsDown(t *testing.T) {
	t.Parallel()
	r := &release{podRunner: podRunner{startControlPlane(t), map[string]string{}}}
	r.prepareFiles()
	r.runCommand(installCommand + " --set initialize=")
	r.pods = r.waitForPods("component=server", serverCount)
	for _, server := range r.pods[1:] {
		r.setReadiness(server, "True")
	}
	r.setReadiness(r.pods[0], "False")

	r.runCommand(upgradeCommand + "--set image=meridian:next")
	r.requireTerminatingPods()
	rollout := startProcess(t, r.newCommand("bash rollout.sh meridian us-east"))
	r.requireTerminatingPods("us-east-1")
	rollout.waitUntil(t, func(t *assert.CollectT) {
		require.Contains(t, readFile(t, rollout.logPath), "waiting for "+r.pods[0].Metadata.Name+" to terminate")
	})
	r.replacePod(0)

	// The first server fails again while the second is being replaced.
	r.waitForTerminatingPods("us-east-2")
	r.setReadiness(r.pods[0], "False")
	r.replacePod(1)
	r.requireTerminatingPods()
	r.setReadiness(r.pods[0], "True")
	for index := 2; index < serverCount; index++ {
		r.waitForTerminatingPods(r.pods[index].Spec.Hostname)
		r.replacePod(index)
	}
	require.Zero(t, rollout.waitForExitCode(t))
	require.Equal(t, serverCount, strings.Count(r.runCommand("kubectl get pods --output jsonpath={.items[*].spec.containers[0].image}"), "meridian:next"))

	r.checkNodeAdditionKeepsTemplate()
}

// The pod of a failed machine stays ready until the node lifecycle controller's grace period ends.
func TestHelmRolloutWaitsForAFailedMachineWhosePodIsReady(t *testing.T) {
	t.Parallel()
	r := createOutdatedPods(t, "True")
	r.unreachableAddresses.Store("192.0.2.3:7403", true)
	r.grantToDeployer("get,list,create", "replicasets,pods,pods/eviction")
	rollout := startProcess(t, r.newCommand("bash rollout.sh meridian us-east --as deployer"))
	requireNoEviction := func(expectedMessage string) {
		rollout.waitUntil(t, func(t *assert.CollectT) { require.Regexp(t, expectedMessage+"|evicted", readFile(t, rollout.logPath)) })
		r.requireTerminatingPods()
	}
	requireNoEviction("us-east-1-.* does not answer.*Forbidden")
	r.grantToDeployer("get", "pods/proxy")
	requireNoEviction("us-east-3-.* does not answer")

	// An unready server can still vote, and the disruption budget allows its eviction.
	r.setReadiness(r.pods[1], "False")
	time.Sleep(controllerDelay) // The current probe times out.
	r.requireTerminatingPods()
	r.unreachableAddresses.Clear()
	r.waitForTerminatingPods("us-east-2")
}

// The disruption budget allows no eviction of these pods. The others run, without a leader.
func TestHelmRolloutReplacesSeveralPodsThatCannotStart(t *testing.T) {
	t.Parallel()
	r := createOutdatedPods(t, "False")
	for _, server := range r.pods[2:] {
		r.setPodStatus(server, crashLoopStatus)
	}
	startProcess(t, r.newCommand("bash rollout.sh meridian us-east"))
	r.requireTerminatingPods() // No pod has the new revision.

	r.unreachableAddresses.Store("192.0.2.1:7403", true)
	r.runCommand("kubectl delete pod --force " + r.pods[0].Metadata.Name)
	r.setReadiness(r.waitForPods("component=server", serverCount)[0], "False")
	time.Sleep(controllerDelay) // The first probe times out.
	r.requireTerminatingPods()
	r.unreachableAddresses.Clear()
	r.requireTerminatingPods("us-east-3", "us-east-4", "us-east-5")
}

func TestHelmRolloutReplacesOnePodIfNoneCanStart(t *testing.T) {
	t.Parallel()
	r := createOutdatedPods(t, "False")
	for _, server := range r.pods {
		r.setPodStatus(server, crashLoopStatus)
	}
	startProcess(t, r.newCommand("bash rollout.sh meridian us-east"))
	r.requireTerminatingPods("us-east-1")
}

func TestHelmRolloutReplacesCrashingPodsWithoutAnOperator(t *testing.T) {
	t.Parallel()
	r := createOutdatedPods(t, "True")
	for _, server := range r.pods[3:] {
		r.setReadiness(server, "False")
		r.setPodStatus(server, crashLoopStatus)
	}
	r.waitForHealthyCount(3)
	startProcess(t, r.newCommand("bash rollout.sh meridian us-east"))
	r.requireTerminatingPods("us-east-4")
}

// The other servers have no leader, so they depend on the recovery of the crashing ones.
func TestHelmRolloutReplacesOneCrashingPodOfAMajorityAfterATimeout(t *testing.T) {
	t.Parallel()
	const crashTimeout = 3 * time.Second
	r := createOutdatedPods(t, "False")
	for _, server := range r.pods[2:] {
		r.setPodStatus(server, crashLoopStatus)
	}
	startedAt := time.Now()
	startProcess(t, r.newCommand(fmt.Sprintf("env CRASH_TIMEOUT_SECONDS=%.0f bash rollout.sh meridian us-east", crashTimeout.Seconds())))
	r.waitForTerminatingPods("us-east-3")
	require.Greater(t, time.Since(startedAt), crashTimeout-time.Second, "the script counts whole seconds")
	r.requireTerminatingPods("us-east-3")
}

// No kubelet completes the deletions, as on a failed machine.
func TestHelmRolloutFailsIfAPodStaysTerminating(t *testing.T) {
	t.Parallel()
	r := createOutdatedPods(t, "True")
	requireFailure := func() {
		rollout := startProcess(t, r.newCommand("env TERMINATION_TIMEOUT_SECONDS=2 bash rollout.sh meridian us-east"))
		require.Equal(t, 1, rollout.waitForExitCode(t))
		require.Regexp(t, `us-east-1-\w+ has not terminated within 2 s, so its node \S+ may be down`, readFile(t, rollout.logPath))
		require.Equal(t, []string{"us-east-1"}, r.listTerminatingPods(t))
	}
	requireFailure()

	r.replacePod(0)
	r.runCommand("kubectl delete pod --wait=false " + r.pods[0].Metadata.Name) // It has the new revision.
	requireFailure()
}

func TestHelmRolloutRunsInAPodWithAServiceAccount(t *testing.T) {
	t.Parallel()
	if err := newCommand(t, nil, "unshare", "--mount", "true").Run(); err != nil {
		skiptest.SkipUnlessCI(t, "mounting a service account needs a mount namespace")
	}
	r := createOutdatedPods(t, "True")
	rollout := newCommand(t, nil, "unshare", "--mount", "bash", "-ec", `
		mount -t tmpfs tmpfs /var/run
		account=/var/run/secrets/kubernetes.io/serviceaccount
		install -D apiserver.crt $account/ca.crt
		printf %s "$(cut -d, -f1 tokens)" >$account/token
		[[ $(<kubeconfig) =~ https://([0-9.]+):([0-9]+) ]]
		export KUBERNETES_SERVICE_HOST=${BASH_REMATCH[1]} KUBERNETES_SERVICE_PORT=${BASH_REMATCH[2]}
		exec bash rollout.sh meridian us-east`)
	// Without the service account, kubectl falls back to KUBERNETES_MASTER.
	rollout.Dir, rollout.Env = r.directory, r.newCommand("kubectl").Env
	rollout.Env = append(rollout.Env, "KUBERNETES_MASTER=http://"+allocateAddress(t))
	startProcess(t, rollout)
	r.waitForTerminatingPods("us-east-1")
}

// grantToDeployer binds a new role to the user "deployer". verbs and resources are comma-separated.
func (r *release) grantToDeployer(verbs, resources string) {
	role := strings.ToLower(rand.Text())
	r.runCommand(fmt.Sprintf("kubectl create role %s --verb %s --resource %s", role, verbs, resources))
	r.runCommand(fmt.Sprintf("kubectl create rolebinding %[1]s --role %[1]s --user deployer", role))
	// The authorizer's cache learns of a binding asynchronously. Each test's first role allows this request.
	waitUntil(r.t, func(t *assert.CollectT) { require.NoError(t, r.newCommand("kubectl get pods --as deployer").Run()) })
}

func createOutdatedPods(t *testing.T, readiness string) *release {
	r := &release{podRunner: podRunner{startControlPlane(t), map[string]string{}}}
	r.prepareFiles()
	r.runCommand(installCommand + " --set initialize=")
	r.pods = r.waitForPods("component=server", serverCount)
	for _, server := range r.pods {
		r.setReadiness(server, readiness)
	}
	r.runCommand(upgradeCommand + "--set image=meridian:next")
	return r
}

func (r *release) checkNodeAdditionKeepsTemplate() {
	revisions, text := r.getRevisions(), readFile(r.t, r.directory, "meridian.toml")
	table := regexp.MustCompile(`\[\[node]]\s+name = "us-east-5"[^[]*`).FindString(text)
	writeFile(r.t, filepath.Join(r.directory, "meridian.toml"), text+"\n"+strings.ReplaceAll(table, "us-east-5", "us-east-6"))
	r.requireRejection("the Secret us-east-certs-6 must exist", upgradeCommand+"--set-file config=meridian.toml")
	runCommand(r.t, newCommand(r.t, nil, meridianBinary, "certs", "init", "--config", filepath.Join(r.directory, "meridian.toml")))
	r.createNodeSecret(serverCount + 1)
	r.runCommand(upgradeCommand + "--set-file config=meridian.toml")
	r.waitForPods("component=server", serverCount+1)
	require.Equal(r.t, strings.Fields(revisions), strings.Fields(r.getRevisions())[:serverCount])
}

// replacePod completes the deletion of a pod, and makes its successor available.
func (r *release) replacePod(index int) {
	r.runCommand("kubectl delete pod --force " + r.pods[index].Metadata.Name)
	r.pods = r.waitForPods("component=server", serverCount)
	r.setReadiness(r.pods[index], "True")
}

func (r *release) waitForHealthyCount(expectedCount int) {
	waitUntil(r.t, func(t *assert.CollectT) {
		var budget struct{ Status struct{ CurrentHealthy int } }
		r.getObject(t, "poddisruptionbudget/us-east", &budget)
		require.Equal(t, expectedCount, budget.Status.CurrentHealthy)
	})
}

// listTerminatingPods returns their node names.
func (r *release) listTerminatingPods(t require.TestingT) (names []string) {
	var list struct{ Items []pod }
	r.getObject(t, "pods", &list)
	for _, server := range list.Items {
		if server.Metadata.DeletionTimestamp != "" {
			names = append(names, server.Spec.Hostname)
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
