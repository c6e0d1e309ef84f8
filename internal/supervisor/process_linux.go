package supervisor

import (
	"os"
	"strconv"
	"syscall"

	"golang.org/x/sys/unix"
)

// getExecutable returns a path that stays valid if an upgrade replaces the file.
func getExecutable() (string, error) {
	const path = "/proc/self/exe"
	_, err := os.Stat(path)
	return path, err
}

func setParentDeathSignal(attributes *syscall.SysProcAttr) { attributes.Pdeathsig = unix.SIGKILL }

// adoptOrphans makes this process the parent of its orphaned descendants. A
// container's init process may never reap them.
func adoptOrphans() error {
	return os.NewSyscallError("prctl(PR_SET_CHILD_SUBREAPER)", unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0))
}

// killOrphans kills this process's children and returns their count. This
// reaches descendants in other process groups, which timeout(1) and shells with
// job control create. It spares a daemon, which has started its own session.
func killOrphans() (orphanCount int) {
	ownSession, _ := unix.Getsid(0)
	// /proc/self/task/*/children is shorter, but needs CONFIG_PROC_CHILDREN.
	entries, _ := os.ReadDir("/proc")
	for _, entry := range entries {
		processID, err := strconv.Atoi(entry.Name())
		if err != nil {
			continue
		}
		if session, err := unix.Getsid(processID); err != nil || session != ownSession {
			continue
		}
		// wait4 succeeds only for a child, and returns 0 if it is still running.
		if reaped, err := unix.Wait4(processID, nil, unix.WNOHANG, nil); err == nil {
			orphanCount++
			if reaped == 0 {
				_ = unix.Kill(processID, unix.SIGKILL)
			}
		}
	}
	return orphanCount
}
