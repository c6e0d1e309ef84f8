package deploy

// This file replaces the kubelet and the container engine. It runs a pod's command as a process,
// with a directory for each volume and a loopback port for each of the pod's ports.

import (
	"cmp"
	"errors"
	"maps"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/config"
)

type pod struct {
	Metadata struct{ Name, UID, DeletionTimestamp string }
	Spec     struct {
		NodeName, ServiceAccountName string
		// Hostname is the name of a server's node.
		Hostname                   string
		Containers, InitContainers []container
		Volumes                    []volume
	}
}

// getStableName returns a name that a server's pod shares with its successors.
func (p pod) getStableName() string { return cmp.Or(p.Spec.Hostname, p.Metadata.Name) }

type container struct {
	Args                                        []string
	Env                                         []environmentVariable
	VolumeMounts                                []struct{ Name, MountPath, SubPath string }
	StartupProbe, LivenessProbe, ReadinessProbe probe
}

type environmentVariable struct {
	Name, Value string
	ValueFrom   struct{ FieldRef struct{ FieldPath string } }
}

type probe struct {
	Exec    struct{ Command []string }
	HTTPGet struct {
		Path string
		Port int
	}
}

type volume struct {
	Name                  string
	PersistentVolumeClaim struct{ ClaimName string }
	HostPath              struct{ Path string }
	Projected             struct {
		Sources []struct {
			ConfigMap, Secret   *projection
			ServiceAccountToken *struct{ Path string }
		}
	}
}

type projection struct {
	Name     string
	Optional bool
	Items    []struct{ Key, Path string }
}

type podRunner struct {
	*controlPlane
	// addresses is indexed by POD:PORT.
	addresses map[string]string
}

func (r *podRunner) getAddress(podAndPort string) string {
	if r.addresses[podAndPort] == "" {
		r.addresses[podAndPort] = allocateAddress(r.t)
	}
	return r.addresses[podAndPort]
}

// listGateways returns what the name of the headless Service stands for.
func (r *podRunner) listGateways() string {
	var gateways []string
	for _, podAndPort := range slices.Sorted(maps.Keys(r.addresses)) {
		if strings.HasSuffix(podAndPort, ":7401") {
			gateways = append(gateways, r.addresses[podAndPort])
		}
	}
	return strings.Join(gateways, ",")
}

// mountVolumes writes the current contents of the pod's volumes, and returns their directories by name.
func (r *podRunner) mountVolumes(target pod) map[string]string {
	directories := map[string]string{}
	for _, mounted := range target.Spec.Volumes {
		directory := filepath.Join(r.directory, target.getStableName(), mounted.Name)
		if claim := mounted.PersistentVolumeClaim.ClaimName; claim != "" {
			directory = filepath.Join(r.directory, claim)
		} else if mounted.HostPath.Path != "" {
			directory = filepath.Join(r.directory, target.Spec.NodeName, mounted.Name)
		} else if mounted.Name != "config" { // A later pod of the node gets none of these files. The path of its configuration is stable.
			directory = filepath.Join(r.directory, target.Metadata.UID[:8], mounted.Name)
		}
		require.NoError(r.t, os.MkdirAll(directory, 0o700))
		directories[mounted.Name] = directory
		for _, source := range mounted.Projected.Sources {
			switch {
			case source.Secret != nil:
				r.projectSecret(source.Secret, directory)
			case source.ServiceAccountToken != nil:
				token := r.runCommand("kubectl create token " + target.Spec.ServiceAccountName)
				writeFile(r.t, filepath.Join(directory, source.ServiceAccountToken.Path), token)
			default:
				r.projectConfig(source.ConfigMap, directory)
			}
		}
	}
	return directories
}

func (r *podRunner) projectSecret(source *projection, directory string) {
	var secret struct{ Data map[string][]byte }
	r.getObject(r.t, "secret "+source.Name, &secret)
	if len(source.Items) == 0 {
		for key, data := range secret.Data {
			writeFile(r.t, filepath.Join(directory, key), string(data))
		}
	}
	for _, item := range source.Items {
		if data, found := secret.Data[item.Key]; found {
			writeFile(r.t, filepath.Join(directory, item.Path), string(data))
		} else {
			require.True(r.t, source.Optional, "secret %s has no key %s", source.Name, item.Key)
		}
	}
}

func (r *podRunner) projectConfig(source *projection, directory string) {
	var configMap struct{ Data map[string]string }
	r.getObject(r.t, "configmap "+source.Name, &configMap)
	for _, item := range source.Items {
		writeFile(r.t, filepath.Join(directory, item.Path), configMap.Data[item.Key])
	}
	if len(configMap.Data) == 0 || len(source.Items) > 0 {
		return
	}
	cfg, err := config.Parse([]byte(configMap.Data["meridian.toml"]))
	require.NoError(r.t, err)
	for index := range cfg.Nodes {
		node := &cfg.Nodes[index]
		for _, address := range []*string{&node.PeerListenAddress, &node.ClientAddress, &node.HTTPAddress} {
			*address = r.getAddress(node.Name + *address)
		}
		node.PeerAddress, node.DataDirectory = node.PeerListenAddress, "../root"+node.DataDirectory
	}
	encoded, err := cfg.Marshal()
	require.NoError(r.t, err)
	writeFile(r.t, filepath.Join(directory, "meridian.toml"), string(encoded))
}

// newPodCommand runs the pod's init containers. It returns the image's program with arguments, as it would run in
// the pod's main container.
func (r *podRunner) newPodCommand(target pod, arguments []string) *exec.Cmd {
	require.Len(r.t, target.Spec.Containers, 1)
	directories := r.mountVolumes(target)
	for _, auxiliary := range target.Spec.InitContainers {
		runCommand(r.t, r.newContainerCommand(target, auxiliary, directories, auxiliary.Args))
	}
	return r.newContainerCommand(target, target.Spec.Containers[0], directories, arguments)
}

func (r *podRunner) newContainerCommand(target pod, selected container, directories map[string]string, arguments []string) *exec.Cmd {
	host, port, _ := net.SplitHostPort(r.address)
	environment := []string{"KUBERNETES_SERVICE_HOST=" + host, "KUBERNETES_SERVICE_PORT=" + port}
	replacements := []string{
		"$(NODE_NAME)", target.Spec.NodeName,
		"$(POD_NAME)", target.getStableName(), ":7403", r.getAddress(target.getStableName() + ":7403"), "us-east.meridian.svc:7401", r.listGateways(),
	}
	for _, mount := range selected.VolumeMounts {
		directory := filepath.Join(directories[mount.Name], mount.SubPath)
		require.NoError(r.t, os.MkdirAll(directory, 0o700))
		replacements = append(replacements, mount.MountPath, directory)
		// The configuration file finds its data directory through this link. A marker's name depends on that path.
		link := filepath.Join(r.directory, target.getStableName(), "root", mount.MountPath)
		if mount.MountPath == "/etc/meridian/certs" { // It is inside the configuration's mount.
			link = filepath.Join(directories["config"], "certs")
		}
		require.NoError(r.t, errors.Join(os.MkdirAll(filepath.Dir(link), 0o700), os.RemoveAll(link), os.Symlink(directory, link)))
	}
	replacer := strings.NewReplacer(replacements...)
	for _, variable := range selected.Env {
		if variable.ValueFrom.FieldRef.FieldPath == "spec.nodeName" {
			variable.Value = target.Spec.NodeName
		}
		environment = append(environment, variable.Name+"="+replacer.Replace(variable.Value))
	}
	command := newCommand(r.t, environment, meridianBinary)
	for _, argument := range arguments {
		command.Args = append(command.Args, replacer.Replace(argument))
	}
	return command
}

func (r *podRunner) startPod(target pod) *process {
	return startProcess(r.t, r.newPodCommand(target, target.Spec.Containers[0].Args))
}
