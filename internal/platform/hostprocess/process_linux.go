package hostprocess

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"os"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

// GetOwnName returns the name of this process. Fields that cannot be read are empty.
func GetOwnName() *meridianv1.ProcessName {
	name := &meridianv1.ProcessName{BootId: readBootID(), PidNamespace: readPIDNamespace("self"), Pid: uint32(os.Getpid())}
	if pidfd, err := unix.PidfdOpen(os.Getpid(), 0); err == nil {
		name.PidfdInode = readPidfdInode(pidfd)
		_ = unix.Close(pidfd)
	}
	return name
}

// OpenPeer returns the process that connected socket.
func OpenPeer(socket *net.UnixConn) (*Process, error) {
	raw, err := socket.SyscallConn()
	if err != nil {
		return nil, err
	}
	var pidfd int
	controlErr := raw.Control(func(descriptor uintptr) { pidfd, err = openPeerPidfd(int(descriptor)) })
	if err := cmp.Or(controlErr, err); err != nil {
		return nil, fmt.Errorf("open a pidfd for the socket's peer: %w", err)
	}
	if err := unix.SetNonblock(pidfd, true); err != nil { // os.NewFile then adds it to the runtime's poller.
		return nil, errors.Join(err, unix.Close(pidfd))
	}
	name := &meridianv1.ProcessName{BootId: readBootID(), PidfdInode: readPidfdInode(pidfd)}
	name.PidNamespace, name.Pid = readInnermostPID(pidfd)
	return &Process{Name: name, pidfd: os.NewFile(uintptr(pidfd), "pidfd")}, nil
}

func openPeerPidfd(socket int) (int, error) {
	pidfd, err := unix.GetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_PEERPIDFD)
	if !errors.Is(err, unix.ENOPROTOOPT) {
		return pidfd, err
	}
	// Before Linux 6.5 there is only the PID. If it has been reused, the peer has already
	// exited, so the exit of its new process is not an early signal.
	credentials, err := unix.GetsockoptUcred(socket, unix.SOL_SOCKET, unix.SO_PEERCRED)
	if err != nil {
		return 0, err
	}
	return unix.PidfdOpen(int(credentials.Pid), 0)
}

// WaitForExit returns true once every thread of the process has exited, or false after Close.
func (p *Process) WaitForExit() (hasExited bool) {
	raw, err := p.pidfd.SyscallConn()
	return err == nil && raw.Read(isReadable) == nil
}

// HasExited is WaitForExit without the wait.
func (p *Process) HasExited() (hasExited bool) {
	raw, err := p.pidfd.SyscallConn()
	return err == nil && raw.Control(func(pidfd uintptr) { hasExited = isReadable(pidfd) }) == nil && hasExited
}

func isReadable(descriptor uintptr) bool {
	descriptors := []unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLIN}}
	for {
		if _, err := unix.Poll(descriptors, 0); !errors.Is(err, unix.EINTR) {
			return err == nil && descriptors[0].Revents&unix.POLLIN != 0
		}
	}
}

func readBootID() string {
	text, _ := os.ReadFile("/proc/sys/kernel/random/boot_id") // An empty ID matches no process.
	return strings.TrimSpace(string(text))
}

// readPidfdInode returns 0 before Linux 6.9, where all pidfds share one inode.
func readPidfdInode(pidfd int) uint64 {
	var filesystem unix.Statfs_t
	var status unix.Stat_t
	if unix.Fstatfs(pidfd, &filesystem) != nil || filesystem.Type != unix.PID_FS_MAGIC || unix.Fstat(pidfd, &status) != nil {
		return 0
	}
	return status.Ino
}

// readPIDNamespace returns 0 for a process of another user, unless this one has CAP_SYS_PTRACE.
func readPIDNamespace(procEntry string) uint64 {
	var status unix.Stat_t
	if unix.Stat("/proc/"+procEntry+"/ns/pid", &status) != nil {
		return 0
	}
	return status.Ino
}

// readInnermostPID returns the PID that the process of pidfd has in its own namespace.
func readInnermostPID(pidfd int) (namespace uint64, pid uint32) {
	pids := readNestedPIDs(fmt.Sprint("/proc/self/fdinfo/", pidfd))
	if len(pids) == 0 {
		return 0, 0
	}
	// It is 0 for a process outside the namespace of /proc, and -1 for one that was reaped.
	innermost, err := strconv.ParseUint(pids[len(pids)-1], 10, 32)
	if err != nil || innermost == 0 {
		return 0, 0
	}
	if len(pids) == 1 && len(readNestedPIDs("/proc/self/status")) == 1 { // Both are in the namespace of /proc.
		return readPIDNamespace("self"), uint32(innermost)
	}
	return readPIDNamespace(pids[0]), uint32(innermost)
}

// readNestedPIDs returns the NSpid line of path: a process's IDs, from the namespace of /proc inwards.
func readNestedPIDs(path string) []string {
	text, _ := os.ReadFile(path)
	for line := range strings.Lines(string(text)) {
		if pids, found := strings.CutPrefix(line, "NSpid:"); found {
			return strings.Fields(pids)
		}
	}
	return nil
}

// GetPeerPID is far cheaper than OpenPeer, but a PID can be reused. It returns 0 if the
// peer is outside this PID namespace.
func GetPeerPID(socket *net.UnixConn) (pid int32) {
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) {
			if credentials, err := unix.GetsockoptUcred(int(descriptor), unix.SOL_SOCKET, unix.SO_PEERCRED); err == nil {
				pid = credentials.Pid
			}
		})
	}
	return pid
}

// IsChildRunning is false once every thread of the child process pid has stopped or exited. It does not reap the child.
func IsChildRunning(pid int) bool {
	var info unix.Siginfo
	err := unix.Waitid(unix.P_PID, pid, &info, unix.WSTOPPED|unix.WEXITED|unix.WNOHANG|unix.WNOWAIT, nil)
	return err == nil && info.Signo == 0
}
