// Package agents runs `meridian agent` processes, each of which stands for one host.
package agents

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"

	"github.com/cinderholt/meridian/bench/internal/driver"
	"github.com/cinderholt/meridian/bench/internal/harness"
	"github.com/cinderholt/meridian/client"
)

// The names of a load run's counts. The CPU time covers the measured interval.
const (
	AgentCount      = "agents"
	CPUMilliseconds = "CPU of all agents, ms"
)

// Fleet is a driver.Driver whose connections go through agents, which it starts on demand.
type Fleet struct {
	// Binary is the meridian executable. Flags are added to each agent's.
	Binary string
	Flags  []string
	// Gateways holds the endpoints of each region.
	Gateways          map[string][]string
	InstancesPerAgent int

	mutex     sync.Mutex
	directory string
	// commands is keyed by socket path.
	commands map[string]*exec.Cmd
}

// Connect implements driver.Driver.
func (f *Fleet) Connect(ctx context.Context, region string, index int) (driver.Connection, error) {
	endpoint, err := f.StartAgent(region, index/f.InstancesPerAgent)
	if err != nil {
		return nil, err
	}
	return NewDriver(region, endpoint).Connect(ctx, region, index)
}

// NewDriver returns the driver of one agent in region, which may still be starting.
func NewDriver(region, endpoint string) driver.Driver {
	return driver.Meridian{Regions: map[string]client.Config{region: {Endpoints: []string{endpoint}}}, WaitsForGateway: true}
}

// StartAgent starts the agent of a host unless it is running, and returns its endpoint.
func (f *Fleet) StartAgent(region string, hostIndex int) (endpoint string, err error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.directory == "" {
		if f.directory, err = os.MkdirTemp("", "meridian-agents"); err != nil {
			return "", err
		}
		f.commands = map[string]*exec.Cmd{}
	}
	path := filepath.Join(f.directory, fmt.Sprintf("%s-%d", region, hostIndex))
	if f.commands[path] == nil {
		command := exec.Command(f.Binary, slices.Concat([]string{"agent", "--socket", path, "--endpoints", strings.Join(f.Gateways[region], ",")}, f.Flags)...)
		command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		if err := command.Start(); err != nil {
			return "", fmt.Errorf("start an agent: %w", err)
		}
		f.commands[path] = command
	}
	return "unix:" + path, nil
}

// ReadUsage returns the number of agents and the CPU time that they have used.
func (f *Fleet) ReadUsage() (agentCount int, cpuSeconds float64, err error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for path, command := range f.commands {
		usage, err := harness.ReadProcessUsage(command.Process.Pid)
		if err != nil {
			return 0, 0, fmt.Errorf("the agent at %s: %w", path, err)
		}
		cpuSeconds += usage.CPUSeconds
	}
	return len(f.commands), cpuSeconds, nil
}

// Stop kills the agents and removes their sockets.
func (f *Fleet) Stop() {
	for _, command := range f.commands {
		_, _ = command.Process.Kill(), command.Wait() // The exit status is that of the kill.
	}
	_ = os.RemoveAll(f.directory)
}
