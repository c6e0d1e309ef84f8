package supervisor

import (
	"os"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/cinderholt/meridian/internal/platform/clock"
)

// getExecutable returns a path that stays valid if an upgrade replaces the file.
func getExecutable() (string, error) {
	const path = "/proc/self/exe"
	_, err := os.Stat(path)
	return path, err
}

func setParentDeathSignal() {
	_ = unix.Prctl(unix.PR_SET_PDEATHSIG, uintptr(unix.SIGKILL), 0, 0, 0) // It fails only for an invalid signal.
}

const canAdoptOrphans = true

// adoptOrphans makes this process the parent of its orphaned descendants. A
// container's init process may never reap them.
func adoptOrphans() error {
	return os.NewSyscallError("prctl(PR_SET_CHILD_SUBREAPER)", unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0))
}

// resumeTimer is a kernel timer that sends this process SIGCONT. It lets a watchdog
// enforce its deadline after it was stopped together with its supervisor.
type resumeTimer int32

func createResumeTimer() (timer resumeTimer, err error) {
	// This is a struct sigevent, whose zero sigev_notify is SIGEV_SIGNAL.
	notification := struct {
		_      uintptr
		signal int32
		_      [14]int32
	}{signal: int32(unix.SIGCONT)}
	if _, _, errno := unix.Syscall(unix.SYS_TIMER_CREATE, unix.CLOCK_BOOTTIME, uintptr(unsafe.Pointer(&notification)), uintptr(unsafe.Pointer(&timer))); errno != 0 {
		return 0, os.NewSyscallError("timer_create", errno)
	}
	return timer, nil
}

func (t resumeTimer) setExpiry(expiry clock.Instant) {
	setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(expiry))}
	// It fails only for an invalid timer or time.
	_, _, _ = unix.Syscall6(unix.SYS_TIMER_SETTIME, uintptr(t), unix.TIMER_ABSTIME, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
}
