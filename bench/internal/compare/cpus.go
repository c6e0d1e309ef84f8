package compare

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

const (
	coresPerServer = 4
	// maxCPUCount is the capacity of a unix.CPUSet.
	maxCPUCount = 1024
)

// Placement assigns CPUs to the servers and to the load generator.
type Placement struct {
	Servers   [][]int `json:"server_cpus"`
	Generator []int   `json:"generator_cpus"`
}

// ParseCPUList parses a list such as "0-3,8". An empty list gives nil.
func ParseCPUList(list string) (cpus []int, err error) {
	for part := range strings.FieldsFuncSeq(list, func(r rune) bool { return r == ',' }) {
		firstText, lastText, isRange := strings.Cut(part, "-")
		if !isRange {
			lastText = firstText
		}
		first, firstErr := strconv.Atoi(firstText)
		last, lastErr := strconv.Atoi(lastText)
		if firstErr != nil || lastErr != nil || first > last || last >= maxCPUCount {
			return nil, fmt.Errorf("CPU list %q: %q must be a number or an increasing range below %d", list, part, maxCPUCount)
		}
		for cpu := first; cpu <= last; cpu++ {
			cpus = append(cpus, cpu)
		}
	}
	return cpus, nil
}

func listAllowedCPUs() (cpus []int, err error) {
	var set unix.CPUSet
	err = unix.SchedGetaffinity(0, &set)
	for cpu := range maxCPUCount {
		if set.IsSet(cpu) {
			cpus = append(cpus, cpu)
		}
	}
	return cpus, err
}

// planPlacement divides serverCPUs among the servers. By default each gets
// coresPerServer of the allowed CPUs, or an equal share with the generator if there
// are too few, and the generator gets the rest. With less than one CPU for each,
// they share them.
func planPlacement(allowed, serverCPUs, generatorCPUs []int, serverCount int) Placement {
	if serverCPUs == nil {
		serverCPUs = allowed[:serverCount*min(coresPerServer, len(allowed)/(serverCount+1))]
	}
	if len(serverCPUs) == 0 {
		serverCPUs = allowed
	}
	if generatorCPUs == nil {
		generatorCPUs = slices.DeleteFunc(slices.Clone(allowed), func(cpu int) bool { return slices.Contains(serverCPUs, cpu) })
	}
	if len(generatorCPUs) == 0 {
		generatorCPUs = allowed
	}
	if len(serverCPUs) < serverCount {
		return Placement{slices.Repeat([][]int{serverCPUs}, serverCount), generatorCPUs}
	}
	return Placement{slices.Collect(slices.Chunk(serverCPUs, len(serverCPUs)/serverCount))[:serverCount], generatorCPUs}
}

// pinThread restricts a thread, or with a threadID of 0 the caller's, to cpus.
func pinThread(threadID int, cpus []int) error {
	var set unix.CPUSet
	for _, cpu := range cpus {
		set.Set(cpu)
	}
	return os.NewSyscallError(fmt.Sprint("sched_setaffinity to CPUs ", cpus), unix.SchedSetaffinity(threadID, &set))
}

// pinProcess restricts this process to cpus. New threads inherit the restriction.
func pinProcess(cpus []int) error {
	threads, err := procfs.AllThreads(os.Getpid())
	for _, thread := range threads {
		if err := pinThread(thread.PID, cpus); err != nil && !errors.Is(err, unix.ESRCH) {
			return err
		}
	}
	runtime.GOMAXPROCS(len(cpus))
	return err
}
