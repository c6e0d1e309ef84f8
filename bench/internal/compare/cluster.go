package compare

import (
	"errors"
	"fmt"
	"syscall"

	"github.com/prometheus/procfs"

	"github.com/cinderholt/meridian/bench/internal/driver"
)

// region names the one region, and its namespace.
const region = "us-east"

// clusterOptions configures one start of a system.
type clusterOptions struct {
	*Options
	directory  string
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
	// profilePaths are the files that the servers write CPU profiles to, if they do.
	profilePaths []string
	newDriver    func(endpoints []string) driver.Driver
	stop         func()
}

// readServerStatistic applies extract to /proc/PID/stat of each server.
func (c *cluster) readServerStatistic(extract func(procfs.ProcStat) float64) ([]float64, error) {
	values := make([]float64, len(c.processIDs))
	for index, processID := range c.processIDs {
		process, err := procfs.NewProc(processID)
		if err != nil {
			return nil, fmt.Errorf("server %d has exited: %w", index, err)
		}
		statistics, err := process.Stat()
		if err != nil {
			return nil, err
		}
		values[index] = extract(statistics)
	}
	return values, nil
}

// toggleProfiles starts the servers' CPU profiles, or ends and writes them.
func (c *cluster) toggleProfiles() (err error) {
	for index := range c.profilePaths {
		err = errors.Join(err, syscall.Kill(c.processIDs[index], syscall.SIGUSR1))
	}
	return err
}
