package cli

import (
	"errors"
	"fmt"
	"os"
	"runtime/pprof"
)

const profileVariable = "MERIDIAN_CPU_PROFILE"

// cpuProfiler writes a CPU profile to the file that profileVariable names.
type cpuProfiler struct{ file *os.File }

// toggle starts a profile, or finishes the one in progress.
func (p *cpuProfiler) toggle() error {
	if file := p.file; file != nil {
		p.file = nil
		pprof.StopCPUProfile()
		return file.Close()
	}
	file, err := os.Create(os.Getenv(profileVariable))
	if err != nil {
		return fmt.Errorf("%s must name the profile's file: %w", profileVariable, err)
	}
	if err := pprof.StartCPUProfile(file); err != nil {
		return errors.Join(err, file.Close())
	}
	p.file = file
	return nil
}
