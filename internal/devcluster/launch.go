package devcluster

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/platform/pki"
	"github.com/cinderholt/meridian/internal/platform/vfs"
)

const (
	// ClusterName is the name of a development cluster. One that Options.EditConfig
	// renames waits for earlier grants, like a production cluster.
	ClusterName = config.DevelopmentCluster
	// FirstStartVariable stands for `init --first-cluster` in a release that lacks that flag, or in a harness
	// that runs such releases too. It is accepted only for ClusterName.
	FirstStartVariable = "MERIDIAN_DEV_FIRST_START"

	certificateValidity = 5 * 365 * 24 * time.Hour
	listenTimeout       = 2 * time.Minute
	// logTailSize is how much of a node's log an error quotes.
	logTailSize = 2048
)

// provisionNodes issues the certificates of new nodes, and formats the disks of a new cluster.
func (c *Cluster) provisionNodes(ctx context.Context, nodes []*node, isNewCluster bool) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(2 * runtime.GOMAXPROCS(0))
	for _, node := range nodes {
		group.Go(func() error {
			err := pki.IssueNodeCertificate(c.CertificateDirectory(), node.Name, []string{loopbackHost, "localhost"}, certificateValidity)
			if err != nil || !node.hasDisk() || !isNewCluster {
				return err
			}
			return c.initializeNode(ctx, node)
		})
	}
	return group.Wait()
}

func (c *Cluster) initializeNode(ctx context.Context, node *node) error {
	if c.config.Cluster != ClusterName {
		return c.runInit(ctx, node, ProcessOptions{})
	}
	err := c.runInit(ctx, node, ProcessOptions{}, "--first-cluster")
	if err != nil && strings.Contains(err.Error(), "unknown flag: --first-cluster") { // An upgrade starts on 0.6.0.
		return c.runInit(ctx, node, ProcessOptions{Environment: []string{FirstStartVariable + "=1"}})
	}
	return err
}

func (c *Cluster) runInit(ctx context.Context, node *node, options ProcessOptions, flags ...string) error {
	child, err := c.launchSubcommand(ctx, "init", node, options, flags...)
	if err != nil {
		return err
	}
	<-child.exited
	if !child.command.ProcessState.Success() {
		return describeExit(node, child)
	}
	return nil
}

// launchSubcommand runs `meridian subcommand` for a node until ctx ends.
func (c *Cluster) launchSubcommand(
	ctx context.Context, subcommand string, node *node, options ProcessOptions, flags ...string,
) (*process, error) {
	logFile, err := os.OpenFile(node.LogPath, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer logFile.Close()
	arguments := append([]string{subcommand, "--config", node.ConfigPath, "--node", node.Name}, flags...)
	command := exec.CommandContext(ctx, c.options.Binary, arguments...)
	command.Stdout, command.Stderr = logFile, logFile
	// Every node runs on this machine, which may have no hardware ID.
	command.Env = slices.Concat([]string{vfs.MachineIDVariable + "=dev"}, os.Environ(), options.Environment)
	command.ExtraFiles = []*os.File{c.lockFile}
	child, err := startProcess(command, options.CPUs)
	if err != nil {
		return nil, fmt.Errorf("run %q for node %s: %w", subcommand, node.Name, err)
	}
	return child, nil
}

// launchServer returns the node's server process, which it starts if needed.
func (c *Cluster) launchServer(node *node) (*process, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.stopped {
		return nil, errStopped
	}
	if node.process.isAlive() {
		return node.process, nil
	}
	var options ProcessOptions
	if c.options.ConfigureProcess != nil {
		options = c.options.ConfigureProcess(node.NodeSpec)
	}
	child, err := c.launchSubcommand(context.Background(), "server", node, options)
	if err == nil {
		node.process, node.State = child, StateRunning
	}
	return child, err
}

// startNodes starts the nodes that have no process, and waits until all listen.
func (c *Cluster) startNodes(ctx context.Context, nodes []*node) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, node := range nodes {
		group.Go(func() error {
			child, err := c.launchServer(node)
			if err != nil {
				return err
			}
			return waitUntilListening(ctx, node, child)
		})
	}
	return group.Wait()
}

func waitUntilListening(ctx context.Context, node *node, child *process) error {
	err := retryUntilSuccess(ctx, listenTimeout, func(ctx context.Context) error {
		if !child.isAlive() {
			return nil
		}
		connection, err := new(net.Dialer).DialContext(ctx, "tcp", cmp.Or(node.ClientAddress, node.PeerAddress))
		if err != nil {
			return fmt.Errorf("node %s is not listening (log: %s): %w", node.Name, node.LogPath, err)
		}
		return connection.Close()
	})
	if !child.isAlive() {
		return describeExit(node, child)
	}
	return err
}

func (c *Cluster) stopNodes(nodes []*node, signal syscall.Signal, timeout time.Duration) {
	processes := make([]*process, len(nodes))
	c.mutex.Lock()
	for index, node := range nodes {
		processes[index], node.State = node.process, StateStopped
	}
	c.mutex.Unlock()
	terminateProcesses(processes, signal, timeout)
}

// CheckProcesses returns an error, with the end of the node's log, if a node
// is in StateExited.
func (c *Cluster) CheckProcesses() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, node := range c.nodes {
		if node.getInfo().State == StateExited {
			return describeExit(node, node.process)
		}
	}
	return nil
}

func describeExit(node *node, child *process) error {
	return fmt.Errorf("node %s: `meridian %s` ended with %s; %s ends with:\n%s",
		node.Name, child.command.Args[1], child.command.ProcessState, node.LogPath, readLogTail(node.LogPath))
}

// readLogTail returns the end of a log, or the reason that it is unreadable.
func readLogTail(path string) string {
	file, err := os.Open(path)
	if err != nil {
		return err.Error()
	}
	defer file.Close()
	_, _ = file.Seek(-logTailSize, io.SeekEnd) // Fails for a shorter file, which is read whole.
	tail, err := io.ReadAll(file)
	if err != nil {
		return err.Error()
	}
	return string(bytes.TrimSpace(tail))
}
