package main

import (
	"golang.org/x/sys/unix"

	"github.com/cinderholt/meridian/internal/devcluster"
)

// allowedCPUs is read before any thread is pinned to start a server.
var allowedCPUs = func() (cpus unix.CPUSet) {
	_ = unix.SchedGetaffinity(0, &cpus) // An empty set pins nothing.
	return cpus
}()

// reserveEmulatorCPU keeps a server off the last of this process's CPUs. This process emulates every link.
// If it competes with all servers for CPU, links without an injected fault stall for seconds.
func reserveEmulatorCPU(devcluster.NodeSpec) (options devcluster.ProcessOptions) {
	for cpu := 0; len(options.CPUs) < allowedCPUs.Count()-1; cpu++ {
		if allowedCPUs.IsSet(cpu) {
			options.CPUs = append(options.CPUs, cpu)
		}
	}
	return options
}
