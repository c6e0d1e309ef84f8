package devcluster

import (
	"fmt"
	"os/exec"

	"golang.org/x/sys/unix"
)

// prepareProcess leaves the child in the parent's process group, because macOS
// has no parent-death signal.
func prepareProcess(_ *exec.Cmd, cpus []int) error {
	if len(cpus) > 0 {
		return fmt.Errorf("pin to CPUs %v: CPU pinning requires Linux", cpus)
	}
	return nil
}

func getProcessName(pid int) (string, error) {
	info, err := unix.SysctlKinfoProc("kern.proc.pid", pid)
	if err != nil {
		return "", err
	}
	return unix.ByteSliceToString(info.Proc.P_comm[:]), nil
}
