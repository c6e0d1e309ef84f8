package deploy

import (
	"crypto/rand"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/platform/pki"
	"github.com/cinderholt/meridian/internal/platform/vfs"
)

// kubeconfigFormat takes the API server's address and a token.
const kubeconfigFormat = `
current-context: test
contexts: [{name: test, context: {cluster: test, user: test, namespace: meridian}}]
clusters: [{name: test, cluster: {server: "https://%s", certificate-authority: apiserver.crt}}]
users: [{name: test, user: {token: %s}}]
`

// machineFormat takes an index, a zone and a boot ID. It describes a machine that has no kubelet, and a volume.
const machineFormat = `
---
apiVersion: v1
kind: Node
metadata: {name: machine-%[1]d, labels: {kubernetes.io/hostname: machine-%[1]d, kubernetes.io/os: linux, topology.kubernetes.io/zone: zone-%[2]d}}
status:
  allocatable: {cpu: 64, memory: 64Gi, pods: 100}
  nodeInfo: {systemUUID: ec2e1916-9099-7caf-fd21-%012[1]d, bootID: %[3]q}
---
apiVersion: v1
kind: PersistentVolume
metadata: {name: volume-%[1]d}
spec: {capacity: {storage: 20Gi}, accessModes: [ReadWriteOnce], hostPath: {path: /unused}}
`

const machineCount, zoneCount = 9, 3

// controlPlane is a real API server on loopback, with its scheduler and controllers.
type controlPlane struct {
	t         *testing.T
	directory string
	// address is the API server's.
	address string
	// unreachableAddresses has a key for each pod's "IP:port" that does not answer the API server.
	unreachableAddresses sync.Map
}

func startControlPlane(t *testing.T) *controlPlane {
	requirePrograms(t, "etcd", "kube-apiserver", "kube-controller-manager", "kube-scheduler", "kubectl", "helm")
	c := &controlPlane{t: t, directory: t.TempDir()}
	address, etcdURL, token := allocateAddress(t), "http://"+allocateAddress(t), rand.Text()
	c.address = address
	host, port, _ := net.SplitHostPort(address)
	writeFile(t, filepath.Join(c.directory, "kubeconfig"), fmt.Sprintf(kubeconfigFormat, address, token))
	writeFile(t, filepath.Join(c.directory, "tokens"), token+",test,test,system:masters\n")
	require.NoError(t, pki.CreateAuthority(c.directory)) // Its key signs the service accounts' tokens.

	startProcess(t, newCommand(t, nil, "etcd", "--data-dir", filepath.Join(c.directory, "etcd"),
		"--listen-client-urls", etcdURL, "--advertise-client-urls", etcdURL, "--listen-peer-urls", "http://"+allocateAddress(t)))
	serverCommand := newCommand(t, nil, "kube-apiserver", "--etcd-servers", etcdURL, "--bind-address", host, "--secure-port", port,
		"--advertise-address", host, "--endpoint-reconciler-type=none", "--cert-dir=.", "--token-auth-file=tokens", "--authorization-mode=RBAC",
		"--service-account-issuer=test", "--service-account-key-file=ca.crt", "--service-account-signing-key-file=ca.key",
		"--disable-admission-plugins=ServiceAccount,TaintNodesByCondition")
	serverCommand.Dir = c.directory
	serverCommand.Env = append(serverCommand.Env, "HTTP_PROXY="+c.startPodNetwork(), "NO_PROXY=localhost")
	startProcess(t, serverCommand).waitUntil(t, func(t *assert.CollectT) {
		require.NoError(t, c.newCommand("kubectl get --raw /readyz").Run())
	})
	// A pod whose claim is bound during its scheduling can miss that event. By default it then waits for 5 minutes.
	startProcess(t, c.newCommand("kube-scheduler --secure-port=0 --leader-elect=false --pod-max-in-unschedulable-pods-duration=1s"))
	startProcess(t, c.newCommand("kube-controller-manager --secure-port=0 --leader-elect=false --flex-volume-plugin-dir=plugins "+
		"--controllers=replicaset,statefulset,daemonset,job,disruption,garbagecollector,persistentvolume-binder,pvc-protection"))

	objects := "{apiVersion: v1, kind: Namespace, metadata: {name: meridian, labels: {pod-security.kubernetes.io/enforce: restricted}}}"
	bootID, err := vfs.ReadBootID()
	require.NoError(t, err)
	var machines strings.Builder
	for index := range machineCount {
		fmt.Fprintf(&machines, machineFormat, index, index%zoneCount, bootID)
	}
	writeFile(t, filepath.Join(c.directory, "objects.yaml"), "---\n"+objects+machines.String())
	c.runCommand("kubectl create --validate=false --filename objects.yaml")
	c.runCommand("kubectl create configmap kube-root-ca.crt --from-file ca.crt=apiserver.crt")
	return c
}

// newCommand returns a command that can reach no other cluster.
func (c *controlPlane) newCommand(commandLine string) *exec.Cmd {
	arguments := append(strings.Fields(commandLine), "--kubeconfig", filepath.Join(c.directory, "kubeconfig"))
	command := newCommand(c.t, nil, arguments...)
	command.Dir, command.Env = c.directory, []string{"HOME=" + c.directory, "PATH=" + os.Getenv("PATH")}
	return command
}

func (c *controlPlane) runCommand(commandLine string) string {
	c.t.Helper()
	return runCommand(c.t, c.newCommand(commandLine))
}

func (c *controlPlane) requireRejection(expectedMessage, commandLine string) {
	c.t.Helper()
	output, err := c.newCommand(commandLine).CombinedOutput()
	require.Error(c.t, err, commandLine)
	require.Contains(c.t, string(output), expectedMessage)
}

// getObject decodes the result of `kubectl get` with arguments.
func (c *controlPlane) getObject(t require.TestingT, arguments string, result any) {
	output, err := c.newCommand("kubectl get --output json " + arguments).Output()
	require.NoError(t, err, arguments)
	require.NoError(t, json.Unmarshal(output, result))
}

// waitForPods returns the pods that match selector, once expectedCount exist and are scheduled.
func (c *controlPlane) waitForPods(selector string, expectedCount int) (pods []pod) {
	c.t.Helper()
	waitUntil(c.t, func(t *assert.CollectT) {
		var list struct{ Items []pod }
		c.getObject(t, "pods --field-selector spec.nodeName!= --selector app.kubernetes.io/"+selector, &list)
		require.Equal(t, expectedCount, len(list.Items), selector)
		pods = list.Items
	})
	return pods
}

// setPodStatus reports status, in JSON without spaces, as a kubelet does.
func (c *controlPlane) setPodStatus(target pod, status string) {
	c.runCommand(fmt.Sprintf(`kubectl patch pod %s --subresource status --patch {"status":%s}`, target.Metadata.Name, status))
}
