package deploy

import (
	"fmt"
	"maps"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/devcluster"
)

const (
	serverCount    = 5
	installCommand = "helm install us-east chart --set image=meridian:test --set-file config=meridian.toml --set initialize=cluster"
	// previousInstallCommand installs the chart of 0.6.0, whose pods run the current binary.
	previousInstallCommand = "helm install us-east chart-0.6.0.tgz --set image=meridian:test --set-file config=meridian.toml --set initialize=cluster"
	upgradeCommand         = "helm upgrade us-east chart --reuse-values "
)

//go:generate git -C ../.. archive -9 --prefix=meridian/ --output test/deploy/testdata/chart-0.6.0.tgz fb94a962:deploy/kubernetes/chart

var tokenPattern = regexp.MustCompile(`\d{19}`)

// release follows docs/operating/kubernetes.md.
type release struct {
	podRunner
	pods      []pod
	processes []*process
}

func TestHelmChart(t *testing.T) {
	t.Parallel()
	r := &release{podRunner: podRunner{startControlPlane(t), map[string]string{}}}
	r.prepareFiles()
	r.checkInvalidValues()
	r.checkVariants()
	r.initializeVolumes(installCommand + " --set initialize=first-cluster")
	r.startServers()
	r.checkPlacement()
	r.checkPodsMountOnlyTheirKeys()
	r.checkSecretUpdate()
	holder := r.startHolder()
	r.evictPod()
	r.replaceLostDisk()
	r.checkAgentAndReload()
	holder.terminate(t)

	r.checkInitCannotRunAgain()
}

// startHolder returns once the process has printed its token.
func (r *release) startHolder() *process {
	holder := startProcess(r.t, r.newClientCommand("settlement", "elect", "--wait-for-availability", "--ttl=15s", "settlement-us-east/leader", "blue"))
	holder.waitUntil(r.t, func(t *assert.CollectT) { require.Regexp(t, tokenPattern, readFile(t, holder.logPath)) })
	return holder
}

func (r *release) allowHostPaths() {
	r.runCommand("kubectl label namespace meridian --overwrite pod-security.kubernetes.io/enforce=privileged")
}

func (r *release) checkInitCannotRunAgain() {
	r.runCommand("helm rollback us-east 1")
	r.runCommand("kubectl delete pods --selector app.kubernetes.io/component=server --force")
	require.NoError(r.t, os.RemoveAll(filepath.Join(r.directory, "data-us-east-1")))
	job := r.waitForPods("component=init", serverCount)[0]
	output, err := r.newPodCommand(job, job.Spec.Containers[0].Args).CombinedOutput()
	require.Error(r.t, err)
	require.Contains(r.t, string(output), "meridian.toml: no such file")

	r.runCommand("helm uninstall us-east")
	r.requireRejection("the volume claim data-us-east-1 exists", installCommand)
}

func (r *release) newClientCommand(identity string, arguments ...string) *exec.Cmd {
	certificates := filepath.Join(r.directory, "certs") + "/"
	settings := devcluster.ClientSettings{
		Endpoints: []string{r.listGateways()}, CAFile: certificates + "ca.crt", CertFile: certificates + identity + ".crt", KeyFile: certificates + identity + ".key",
	}
	return newCommand(r.t, settings.FormatEnvironment(), append([]string{meridianBinary}, arguments...)...)
}

func (r *release) editConfig(outputName, oldText, newText string) {
	text := readFile(r.t, r.directory, "meridian.toml")
	require.Contains(r.t, text, oldText)
	writeFile(r.t, filepath.Join(r.directory, outputName), strings.ReplaceAll(text, oldText, newText))
}

func (r *release) prepareFiles() {
	require.NoError(r.t, os.CopyFS(r.directory, os.DirFS(filepath.Join(deployDirectory, "kubernetes"))))
	r.editConfig("meridian.toml", "exchange", devcluster.ClusterName) // Only this name can skip the wait after init.
	r.editConfig("meridian.toml", "\n", "\r\n")
	r.editConfig("meridian.toml", "# One region", "\uFEFF# One region")
	configFlag := "--config=" + filepath.Join(r.directory, "meridian.toml")
	runCommand(r.t, newCommand(r.t, nil, meridianBinary, "certs", "init", configFlag))
	runCommand(r.t, newCommand(r.t, nil, meridianBinary, "certs", "client", configFlag, "operator", "settlement", "reports"))
	r.runCommand("kubectl create secret generic us-east-certs --from-file certs") // For agents, and for the chart of 0.6.0.
	for number := 1; number <= serverCount; number++ {
		r.createNodeSecret(number)
	}
	writeFile(r.t, filepath.Join(r.directory, "chart-0.6.0.tgz"), readFile(r.t, "testdata/chart-0.6.0.tgz"))
}

func (r *release) createNodeSecret(number int) {
	r.runCommand(fmt.Sprintf(
		"kubectl create secret generic us-east-certs-%[1]d --from-file certs/ca.crt --from-file certs/us-east-%[1]d.crt --from-file certs/us-east-%[1]d.key", number))
}

// getRevisions returns a text that changes whenever a server's pod becomes outdated.
func (r *release) getRevisions() string {
	return r.runCommand("kubectl get replicasets --output jsonpath={.items[*].spec.template.metadata.labels.meridian/revision}")
}

func (r *release) checkInvalidValues() {
	r.requireRejection("replicas", installCommand+" --set replicas=3")
	r.requireRejection("need initialize=cluster", installCommand+" --set initialize=first-cluster,backup=text")
	r.runCommand("kubectl create secret generic shared-1 --from-file certs")
	r.requireRejection("the Secret shared-1 must not have ca.key", installCommand+" --set certificateSecret=shared")
	for _, test := range []struct{ oldText, newText, expectedMessage string }{
		{`"us-east-2"`, `"us-east-9"`, `config has no node "us-east-2"`},
		{"/var/lib/meridian", "/data", `data_directory ("/data") of node "us-east-1" must be "/var/lib/meridian"`},
		{"local:7400", "local:7500", `of node "us-east-1" must have port 7400`},
		{"[tls]", "[tls", "config is not valid TOML"},
	} {
		r.editConfig("invalid.toml", test.oldText, test.newText)
		r.requireRejection(test.expectedMessage, installCommand+" --set-file config=invalid.toml")
	}
}

// checkVariants has the API server validate the objects of the settings that the test does not run.
func (r *release) checkVariants() {
	r.editConfig("witness.toml", `client_address = ":7401"`, "")
	for flags, expectedText := range map[string]string{
		"--set initialize=group":                      "--replica-only",
		"--set backup=text":                           "--from-backup",
		"--set backup=text,destroyedNodes[0]=old-1":   "--destroyed=old-1",
		"--set-string tokenFloor=1799472384799054501": "--token-floor=1799472384799054501",
		"--set initialize=,markerHostPath=/dev/shm,storage.className=fast --set-file config=witness.toml": "/dev/shm",
	} {
		objects := r.runCommand(strings.Replace(installCommand, "install", "template", 1) + " " + flags)
		require.Contains(r.t, objects, expectedText)
		writeFile(r.t, filepath.Join(r.directory, "variant.yaml"), objects)
		r.runCommand("kubectl create --dry-run=server --filename variant.yaml")
	}
}

func (r *release) initializeVolumes(commandLine string) {
	r.runCommand(commandLine)
	r.requireRejection("us-east-1-init has not succeeded", upgradeCommand+"--set initialize=")
	for _, job := range r.waitForPods("component=init", serverCount) {
		command := r.newPodCommand(job, job.Spec.Containers[0].Args)
		if !strings.Contains(commandLine, "first-cluster") {
			command.Env = append(command.Env, devcluster.FirstStartVariable+"=1")
		}
		require.Equal(r.t, strings.Contains(commandLine, "first-cluster"), slices.Contains(command.Args, "--first-cluster"))
		runCommand(r.t, command)
		r.setPodStatus(job, `{"phase":"Succeeded"}`)
	}
	r.runCommand("kubectl wait jobs --all --for condition=Complete --timeout " + stepTimeout.String())
}

func (r *release) startServers() { r.startServersOfChart("chart") }

func (r *release) startServersOfChart(chart string) {
	r.runCommand("helm upgrade us-east " + chart + " --reuse-values --set initialize=")
	r.pods = r.waitForPods("component=server", serverCount)
	for _, server := range r.pods {
		r.processes = append(r.processes, r.startPod(server))
	}
	for index := range r.pods {
		r.waitUntilReady(index)
	}
}

func (r *release) waitUntilReady(index int) {
	server := r.pods[index].Spec.Containers[0]
	for _, check := range []probe{server.StartupProbe, server.LivenessProbe, server.ReadinessProbe} {
		url := "http://" + r.getAddress(fmt.Sprint(r.pods[index].Spec.Hostname, ":", check.HTTPGet.Port)) + check.HTTPGet.Path
		r.processes[index].waitUntil(r.t, func(t *assert.CollectT) {
			status, body := fetchURL(t, url)
			require.Equal(t, http.StatusOK, status, body)
		})
	}
	r.setReadiness(r.pods[index], "True")
}

func (r *release) checkPlacement() {
	machines, podCountsByZone := map[int]bool{}, map[int]int{}
	for _, server := range r.pods {
		var index int
		_, err := fmt.Sscanf(server.Spec.NodeName, "machine-%d", &index)
		require.NoError(r.t, err)
		machines[index] = true
		podCountsByZone[index%zoneCount]++
	}
	require.Len(r.t, machines, serverCount)
	require.Equal(r.t, []int{1, 2, 2}, slices.Sorted(maps.Values(podCountsByZone)))
	require.Equal(r.t, "None", r.runCommand("kubectl get service us-east --output jsonpath={.spec.clusterIP}"))
	hostName := r.runCommand("kubectl get pod " + r.pods[0].Metadata.Name + " --output jsonpath={.spec.hostname}.{.spec.subdomain}.{.metadata.namespace}.svc")
	require.Contains(r.t, readFile(r.t, r.directory, "meridian.toml"), `peer_address = "`+hostName)
}

// evictPod stops the first pod, and checks that the second must then stay.
func (r *release) evictPod() {
	formatEviction := func(name string) string {
		writeFile(r.t, filepath.Join(r.directory, "eviction.json"), fmt.Sprintf(`{"apiVersion": "policy/v1", "kind": "Eviction", "metadata": {"name": %q}}`, name))
		return "kubectl create --filename eviction.json --raw /api/v1/namespaces/meridian/pods/" + name + "/eviction"
	}
	r.runCommand("kubectl wait poddisruptionbudget/us-east --for jsonpath={.status.disruptionsAllowed}=1 --timeout " + stepTimeout.String())
	r.runCommand(formatEviction(r.pods[0].Metadata.Name))
	r.requireRejection("disruption budget", formatEviction(r.pods[1].Metadata.Name))
	waitUntil(r.t, func(t *assert.CollectT) {
		output, _ := r.newCommand("kubectl get pods --field-selector spec.nodeName= --output jsonpath={..message}").Output()
		require.Contains(t, string(output), "anti-affinity", "the successor must wait until the pod has terminated")
	})
	r.processes[0].terminate(r.t)
}

func (r *release) replaceLostDisk() {
	r.runCommand("kubectl delete pvc data-us-east-1 --wait=false")
	r.runCommand("kubectl delete pod --force " + r.pods[0].Metadata.Name)
	r.runCommand("kubectl wait pvc/data-us-east-1 --for delete --timeout " + stepTimeout.String())
	r.runCommand(upgradeCommand)
	require.NoError(r.t, os.RemoveAll(filepath.Join(r.directory, "data-us-east-1")))
	r.requireRejection("only for the first installation", upgradeCommand+"--set initialize=cluster")
	r.pods = r.waitForPods("component=server", serverCount)
	r.waitForPods("component=init", 0)
	require.Equal(r.t, "server", r.pods[0].Spec.Containers[0].Args[0])
	r.processes[0] = r.startPod(r.pods[0])
	r.waitUntilReady(0)
}

// checkAgentAndReload makes one upgrade that adds agents and an identity.
func (r *release) checkAgentAndReload() {
	r.allowHostPaths()
	r.runCommand(upgradeCommand) // The markers move to the host path.
	revisions := r.getRevisions()
	require.Error(r.t, r.newClientCommand("reports", "status").Run())
	r.editConfig("meridian.toml", `"monitoring"`, `"reports"`)
	r.runCommand(fmt.Sprint(upgradeCommand, "--set-file config=meridian.toml --set agents.settlement.secret=us-east-certs,agents.settlement.groupID=", os.Getegid()))
	require.Equal(r.t, revisions, r.getRevisions(), "a change of the access rules must restart no server")
	for _, server := range r.pods {
		r.mountVolumes(server)
	}
	waitUntil(r.t, func(t *assert.CollectT) {
		output, _ := r.newClientCommand("reports", "status").CombinedOutput()
		require.Contains(t, string(output), "Cluster is healthy")
	})

	agent := r.waitForPods("name=meridian-agent", machineCount)[0]
	r.startPod(agent).waitUntil(r.t, func(t *assert.CollectT) {
		require.NoError(t, r.newPodCommand(agent, agent.Spec.Containers[0].StartupProbe.Exec.Command[1:]).Run())
	})
	output := runCommand(r.t, r.newPodCommand(agent, []string{"get", "--endpoints=unix:/run/meridian-agent/agent.sock", "settlement-us-east/leader"}))
	require.Contains(r.t, output, "blue")
}
