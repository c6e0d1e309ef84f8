package main

import "github.com/cinderholt/meridian/internal/devcluster"

// reserveEmulatorCPU pins nothing, because CPU pinning requires Linux.
func reserveEmulatorCPU(devcluster.NodeSpec) (options devcluster.ProcessOptions) { return options }
