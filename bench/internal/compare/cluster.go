package compare

import (
	"fmt"

	"github.com/cinderholt/meridian/bench/internal/driver"
	"github.com/cinderholt/meridian/bench/internal/harness"
)

// region names the one region, and its namespace.
const region = "us-east"

// clusterOptions configures one start of a system.
type clusterOptions struct {
	*Options
	serverCPUs [][]int
	// minimizeMemory replaces a peer's garbage collector tuning, which spends
	// memory for speed, with its smallest settings.
	minimizeMemory bool
	groupCount     int
}

// cluster is a running system. Its slices are indexed by server.
type cluster struct {
	endpoints   []string
	processIDs  []int
	leaderIndex int
	// toggleProfiles starts the servers' CPU profiles, or ends and writes them.
	toggleProfiles func() error
	newDriver      func(endpoints []string) driver.Driver
	stop           func()
}

// readServerUsage applies extract to the usage of each server.
func (c *cluster) readServerUsage(extract func(harness.ProcessUsage) float64) ([]float64, error) {
	values := make([]float64, len(c.processIDs))
	for index, processID := range c.processIDs {
		usage, err := harness.ReadProcessUsage(processID)
		if err != nil {
			return nil, fmt.Errorf("server %d: %w", index, err)
		}
		values[index] = extract(usage)
	}
	return values, nil
}
