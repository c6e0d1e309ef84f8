package harness

import (
	"errors"
	"fmt"

	"github.com/prometheus/procfs"
)

const mebibyte = 1 << 20

// ProcessUsage is what a process has used since its start.
type ProcessUsage struct {
	CPUSeconds, RSSMebibytes, PeakRSSMebibytes float64
}

// ReadProcessUsage fails if the process has exited.
func ReadProcessUsage(processID int) (ProcessUsage, error) {
	process, err := procfs.NewProc(processID)
	if err != nil {
		return ProcessUsage{}, fmt.Errorf("process %d has exited: %w", processID, err)
	}
	times, timesErr := process.Stat()
	memory, memoryErr := process.NewStatus()
	if err := errors.Join(timesErr, memoryErr); err != nil {
		return ProcessUsage{}, err
	}
	if times.State == "Z" {
		return ProcessUsage{}, fmt.Errorf("process %d has exited", processID)
	}
	return ProcessUsage{times.CPUTime(), float64(memory.VmRSS) / mebibyte, float64(memory.VmHWM) / mebibyte}, nil
}
