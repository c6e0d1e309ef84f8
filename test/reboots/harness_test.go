// Package reboots runs real processes on emulated machines, of which several may have one node name.
// Each machine has its own hardware ID, disk, markers, configuration file and side of a network split.
package reboots

import (
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/devcluster"
	"github.com/cinderholt/meridian/internal/platform/pki"
	"github.com/cinderholt/meridian/internal/platform/vfs"
	"github.com/cinderholt/meridian/internal/testutil/clustertest"
)

const (
	delegationDuration  = 6 * time.Second
	certificateValidity = 24 * time.Hour
)

type machine struct {
	config.Node
	id, directory, binary string
	// routes has the local proxy address of each other node.
	routes map[string]string
	// cluster.mutex guards side, command and connections.
	side        int
	command     *exec.Cmd
	connections []net.Conn
}

func (m *machine) String() string { return m.id }

func (m *machine) getPath(name string) string { return filepath.Join(m.directory, name) }

type cluster struct {
	t         *testing.T
	directory string
	startedAt time.Time
	nodes     []config.Node
	checker   *checker
	ports     devcluster.PortAllocator
	mutex     sync.Mutex
	machines  []*machine
}

func (c *cluster) logStep(format string, values ...any) {
	c.t.Logf("%s %5.1f s: %s", time.Now().Format("15:04:05.000"), time.Since(c.startedAt).Seconds(), fmt.Sprintf(format, values...))
}

// startCluster initializes nodes with binary, and starts a checked load on every gateway.
func startCluster(t *testing.T, binary string, nodes []config.Node) *cluster {
	c := &cluster{t: t, directory: clustertest.CreateDataDirectory(t), startedAt: time.Now(), nodes: nodes}
	require.NoError(t, pki.CreateAuthority(c.getCertificateDirectory()))
	require.NoError(t, pki.IssueClientCertificate(c.getCertificateDirectory(), devcluster.ClientIdentity, certificateValidity))
	t.Cleanup(c.ports.ReleaseBlocks)
	t.Cleanup(func() { c.kill(c.machines...) })
	c.checker = newChecker(c)
	for _, node := range nodes {
		c.issueCertificate(node.Name)
		m := c.addMachine(node.Name)
		m.binary = binary
		c.writeConfig(m)
		command := c.newCommand(m, "init", "--first-cluster")
		if binary != meridianBinary {
			command = c.newCommand(m, "init")
			command.Env = append(command.Env, devcluster.FirstStartVariable+"=1")
		}
		output, err := command.CombinedOutput()
		require.NoError(t, err, string(output))
	}
	c.start(c.machines...)
	for _, group := range []string{"a", "b"} {
		c.retryCommand("namespace", "create", "vault-"+group, "--policy", "pinned", "--region", group)
	}
	c.checker.waitForGrants(0, time.Minute, namespaces...)
	return c
}

func (c *cluster) getCertificateDirectory() string { return filepath.Join(c.directory, "certs") }

func (c *cluster) issueCertificate(node string) {
	require.NoError(c.t, pki.IssueNodeCertificate(c.getCertificateDirectory(), node, []string{"127.0.0.1"}, certificateValidity))
}

func (c *cluster) allocateAddress() string {
	address, err := c.ports.AllocateAddress(c.t.Context())
	require.NoError(c.t, err)
	return address
}

// addMachine returns a stopped machine for node, with an empty disk.
func (c *cluster) addMachine(node string) *machine {
	index := slices.IndexFunc(c.nodes, func(other config.Node) bool { return other.Name == node })
	m := &machine{Node: c.nodes[index], binary: meridianBinary, routes: map[string]string{}}
	m.id = fmt.Sprintf("%s.%d", node, len(c.listMachines(node)))
	m.directory = filepath.Join(c.directory, m.id)
	m.DataDirectory, m.PeerAddress, m.HTTPAddress = m.getPath("disk/data"), c.allocateAddress(), c.allocateAddress()
	require.NoError(c.t, os.MkdirAll(m.getPath("disk"), 0o700))
	c.mutex.Lock()
	c.machines = append(c.machines, m)
	c.mutex.Unlock()
	if m.Group != "" {
		m.ClientAddress = c.allocateAddress()
		c.checker.startLoad(m)
	}
	c.writeConfig(m)
	return m
}

func (c *cluster) listMachines(node string) []*machine {
	return slices.DeleteFunc(slices.Clone(c.machines), func(m *machine) bool { return m.Name != node })
}

// getMachines returns the latest machine of each of nodes.
func (c *cluster) getMachines(nodes ...string) (machines []*machine) {
	for _, node := range nodes {
		all := c.listMachines(node)
		machines = append(machines, all[len(all)-1])
	}
	return machines
}

func (c *cluster) writeConfig(m *machine) {
	cfg := &config.Config{
		Cluster: devcluster.ClusterName, Timing: config.DefaultTiming(), TLS: config.TLS{Directory: c.getCertificateDirectory()},
		Access:     []config.AccessRule{{Identity: devcluster.ClientIdentity, Namespaces: []string{"*"}, Rights: []string{"read", "lock", "admin"}}},
		Namespaces: []config.Namespace{{Name: "a", Group: "a"}, {Name: "b", Group: "b"}},
	}
	if m.binary == meridianBinary { // Every machine has its own ID. Release 0.6.0 rejects the key.
		cfg.RecoverByMachines = new(true)
	}
	cfg.Timing.DelegationDuration, cfg.Timing.FailbackHoldDown = delegationDuration, 2*time.Second
	for _, node := range c.nodes {
		if node.Name == m.Name {
			cfg.Nodes = append(cfg.Nodes, m.Node)
			continue
		}
		if m.routes[node.Name] == "" {
			m.routes[node.Name] = c.startProxy(m, node.Name)
		}
		node.PeerAddress, node.DataDirectory = m.routes[node.Name], "/unused/"+node.Name
		if node.Group != "" {
			node.ClientAddress = c.allocateAddress() // No client follows it.
		}
		cfg.Nodes = append(cfg.Nodes, node)
	}
	data, err := cfg.Marshal()
	require.NoError(c.t, err)
	require.NoError(c.t, vfs.WriteFileAtomically(m.getPath("disk/meridian.toml"), data))
}

// startProxy forwards the connections of source to the latest running machine of node on its side.
func (c *cluster) startProxy(source *machine, node string) string {
	listener, err := new(net.ListenConfig).Listen(c.t.Context(), "tcp", c.allocateAddress())
	require.NoError(c.t, err)
	c.t.Cleanup(func() { listener.Close() })
	go func() {
		for {
			incoming, err := listener.Accept()
			if err != nil {
				return
			}
			go c.forwardConnection(incoming, source, node)
		}
	}()
	return listener.Addr().String()
}

func (c *cluster) forwardConnection(incoming net.Conn, source *machine, node string) {
	defer incoming.Close()
	var outgoing net.Conn
	c.mutex.Lock()
	for _, target := range slices.Backward(c.machines) {
		if target.Name == node && target.side == source.side && target.command != nil {
			if outgoing, _ = new(net.Dialer).DialContext(context.Background(), "tcp", target.PeerAddress); outgoing != nil {
				source.connections, target.connections = append(source.connections, incoming), append(target.connections, incoming)
			}
			break
		}
	}
	c.mutex.Unlock()
	if outgoing == nil {
		return
	}
	go func() {
		_, _ = io.Copy(outgoing, incoming)
		outgoing.Close()
	}()
	_, _ = io.Copy(incoming, outgoing)
}

// setSide resets the connections of those machines that change sides.
func (c *cluster) setSide(side int, machines ...*machine) {
	c.logStep("side %d: %v", side, machines)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, m := range machines {
		if m.side != side {
			for _, connection := range m.connections {
				connection.Close()
			}
			m.side, m.connections = side, nil
		}
	}
}

func (c *cluster) newCommand(m *machine, arguments ...string) *exec.Cmd {
	require.NoError(c.t, os.MkdirAll(m.getPath("memory"), 0o700))
	arguments = append(arguments, "--config", m.getPath("disk/meridian.toml"), "--node", m.Name)
	command := exec.CommandContext(c.t.Context(), m.binary, arguments...)
	command.Env = append(os.Environ(), vfs.MachineIDVariable+"="+m.id, "RUNTIME_DIRECTORY="+m.getPath("memory"), "GOMAXPROCS=2")
	return command
}

func (c *cluster) start(machines ...*machine) {
	c.logStep("start %v", machines)
	for _, m := range machines {
		if m.command != nil {
			continue
		}
		logFile, err := os.OpenFile(m.directory+".log", os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
		require.NoError(c.t, err)
		command := c.newCommand(m, "server")
		command.Stdout, command.Stderr = logFile, logFile
		require.NoError(c.t, command.Start())
		require.NoError(c.t, logFile.Close())
		c.mutex.Lock()
		m.command = command
		c.mutex.Unlock()
	}
}

func (c *cluster) sendSignal(signal syscall.Signal, machines ...*machine) {
	for _, m := range machines {
		if m.command != nil {
			_ = m.command.Process.Signal(signal) // kill reports a process that has exited.
		}
	}
}

// kill keeps the markers. A process that has exited by itself fails the test.
func (c *cluster) kill(machines ...*machine) {
	c.sendSignal(syscall.SIGKILL, machines...)
	for _, m := range machines {
		if m.command == nil {
			continue
		}
		if _ = m.command.Wait(); m.command.ProcessState.Exited() {
			c.t.Errorf("%s ended with %s", m, m.command.ProcessState)
		}
		c.mutex.Lock()
		m.command = nil
		c.mutex.Unlock()
	}
}

func (c *cluster) cutPower(machines ...*machine) {
	c.logStep("cut power %v", machines)
	c.kill(machines...)
	for _, m := range machines {
		require.NoError(c.t, os.RemoveAll(m.getPath("memory")))
	}
}

// saveImage copies the data and the configuration file of machines at one instant.
func (c *cluster) saveImage(image string, machines ...*machine) {
	c.logStep("save image %s of %v", image, machines)
	c.sendSignal(syscall.SIGSTOP, machines...)
	time.Sleep(20 * time.Millisecond)
	for _, m := range machines {
		c.copyDirectory(m.getPath(image), m.getPath("disk"))
	}
	c.sendSignal(syscall.SIGCONT, machines...)
}

// revertDisks cuts the power of machines, and replaces their disks with image.
func (c *cluster) revertDisks(image string, machines ...*machine) {
	c.cutPower(machines...)
	c.logStep("revert %v to %s", machines, image)
	for _, m := range machines {
		c.copyDirectory(m.getPath("disk"), m.getPath(image))
	}
}

func (c *cluster) copyDirectory(destination, source string) {
	require.NoError(c.t, os.RemoveAll(destination))
	output, err := exec.CommandContext(c.t.Context(), "cp", "-a", "--sparse=always", source, destination).CombinedOutput()
	require.NoError(c.t, err, string(output))
}

// cloneMachine returns a stopped machine with another hardware ID and the data in image of original.
func (c *cluster) cloneMachine(original *machine, image string) *machine {
	m := c.addMachine(original.Name)
	c.logStep("clone %s of %s as %s", image, original, m)
	c.copyDirectory(m.DataDirectory, original.getPath(image+"/data"))
	return m
}

// setNodes rewrites and reloads the configuration of every running machine.
func (c *cluster) setNodes(nodes []config.Node) {
	c.nodes = nodes
	for _, m := range c.machines {
		if m.command != nil && slices.ContainsFunc(nodes, func(node config.Node) bool { return node.Name == m.Name }) {
			c.writeConfig(m)
			c.sendSignal(syscall.SIGHUP, m)
		}
	}
}

// runCommand uses the running gateways of side.
func (c *cluster) runCommand(side int, arguments ...string) (string, error) {
	directory := c.getCertificateDirectory()
	settings := devcluster.ClientSettings{
		CAFile:   pki.GetCertificatePath(directory, pki.AuthorityName),
		CertFile: pki.GetCertificatePath(directory, devcluster.ClientIdentity),
		KeyFile:  pki.GetKeyPath(directory, devcluster.ClientIdentity),
	}
	for _, m := range c.machines {
		if m.command != nil && m.side == side && m.ClientAddress != "" {
			settings.Endpoints = append(settings.Endpoints, m.ClientAddress)
		}
	}
	command := exec.CommandContext(c.t.Context(), meridianBinary, arguments...)
	command.Env = append(os.Environ(), settings.FormatEnvironment()...)
	output, err := command.CombinedOutput()
	return string(output), err
}

func (c *cluster) retryCommand(arguments ...string) {
	c.logStep("meridian %s", strings.Join(arguments, " "))
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(300 * time.Millisecond) {
		output, err := c.runCommand(0, arguments...)
		if err == nil {
			return
		}
		require.True(c.t, time.Now().Before(deadline), output)
	}
}
