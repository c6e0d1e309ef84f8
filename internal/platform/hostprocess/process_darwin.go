package hostprocess

import (
	"errors"
	"net"

	"golang.org/x/sys/unix"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

// GetOwnName returns nil, because release on exit needs Linux.
func GetOwnName() *meridianv1.ProcessName { return nil }

// OpenPeer always fails.
func OpenPeer(*net.UnixConn) (*Process, error) { return nil, errors.New("release on exit needs Linux") }

// WaitForExit returns false.
func (*Process) WaitForExit() (hasExited bool) { return false }

// HasExited is never called, because OpenPeer fails.
func (*Process) HasExited() bool { return false }

// GetPeerPID returns 0, for an unknown process.
func GetPeerPID(*net.UnixConn) int32 { return 0 }

// IsChildRunning is false once the child process pid has stopped or exited. It does not reap the child.
func IsChildRunning(pid int) bool {
	const stateStopped, stateZombie = 4, 5 // SSTOP and SZOMB of <sys/proc.h>.
	info, err := unix.SysctlKinfoProc("kern.proc.pid", pid)
	return err == nil && info.Proc.P_stat != stateStopped && info.Proc.P_stat != stateZombie
}
