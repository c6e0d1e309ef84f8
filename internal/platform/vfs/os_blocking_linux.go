package vfs

// A thread keeps its Go processor during a system call, until the runtime's monitor thread takes it away. In a server
// that can take 2 ms, so most of the processors must not wait for disks (journal/timer-slack.md).

import (
	"runtime"
	"sync/atomic"
	"syscall"
	_ "unsafe" // For go:linkname.
)

// processorsPerDiskCall is the number of processors for each call that keeps one. Releasing it costs a thread's wake-up.
const processorsPerDiskCall = 4

var diskCallCount atomic.Int32

// Go keeps both functions accessible (go.dev/issue/67401).

//go:linkname enterBlockingCall runtime.entersyscallblock
func enterBlockingCall()

//go:linkname exitCall runtime.exitsyscall
func exitCall()

// callDisk makes a system call that waits for a disk.
//
//go:uintptrescapes
func callDisk(call, descriptor, address, size, offset uintptr) (result uintptr, err error) {
	defer diskCallCount.Add(-1)
	var errno syscall.Errno
	if int(diskCallCount.Add(1))*processorsPerDiskCall <= runtime.GOMAXPROCS(0) {
		result, _, errno = syscall.Syscall6(call, descriptor, address, size, offset, 0, 0)
	} else {
		result, errno = callWithoutProcessor(call, descriptor, address, size, offset)
	}
	if errno != 0 {
		return 0, errno
	}
	return result, nil
}

//go:nosplit
//go:norace
func callWithoutProcessor(call, descriptor, address, size, offset uintptr) (result uintptr, errno syscall.Errno) {
	enterBlockingCall()
	result, _, errno = syscall.RawSyscall6(call, descriptor, address, size, offset, 0, 0)
	exitCall()
	return result, errno
}
