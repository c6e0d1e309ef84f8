package xp

import (
	"runtime"
	"syscall"
	"time"
	"unsafe"
)

var Block = Flag("block")
var pause = syscall.NsecToTimespec(280000)

//go:linkname entersyscallblock runtime.entersyscallblock
func entersyscallblock()

//go:linkname exitsyscall runtime.exitsyscall
func exitsyscall()

//go:nosplit
func call(n, a uintptr) {
	entersyscallblock()
	syscall.RawSyscall6(n, a, 0, 0, 0, 0, 0)
	exitsyscall()
}

func BlockingSync(fd uintptr) {
	if FakeSync {
		call(syscall.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&pause)))
	} else {
		call(syscall.SYS_FDATASYNC, fd)
	}
}

func VaryProcs() {
	n, m := runtime.GOMAXPROCS(0), Flag("p1")
	if m == 0 {
		return
	}
	go func() {
		for {
			time.Sleep(time.Duration(Period - Now()%Period))
			if m.On() {
				runtime.GOMAXPROCS(n + 1)
			} else {
				runtime.GOMAXPROCS(n)
			}
		}
	}()
}
