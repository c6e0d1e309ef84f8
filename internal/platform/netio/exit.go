package netio

import (
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

const (
	// Below minExitDescriptor, a process has too few sockets for their order to matter.
	minExitDescriptor = 2048
	// maxExitDescriptor bounds the kernel's descriptor table, which takes 8 bytes for each lower one.
	maxExitDescriptor = 120_000
)

// ExitPriority makes a socket close before those of the clients when the process is killed.
//
// Linux releases a dead process's sockets from the highest descriptor down, in about 15 µs each.
// Peers would learn of the exit last, because their sockets are the oldest. A duplicate at a high
// descriptor moves a socket to the front (journal/standby-connections.md). It is safe for concurrent use.
type ExitPriority struct {
	mutex sync.Mutex
	// duplicate is 0 if there is none.
	duplicate  int
	isReleased bool
}

// Raise keeps socket open until Release. After a failure, the socket keeps its order.
func (p *ExitPriority) Raise(socket syscall.Conn) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	firstReserved, _, limitErr := getReserve()
	lowest := int(min(firstReserved/8*7, maxExitDescriptor))
	raw, err := socket.SyscallConn()
	if err != nil || limitErr != nil || lowest < minExitDescriptor || p.duplicate != 0 || p.isReleased {
		return
	}
	_ = raw.Control(func(descriptor uintptr) {
		if duplicate, err := unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, lowest); err == nil {
			p.duplicate = duplicate
		}
	})
}

// Release must accompany the socket's Close. It may be repeated, and may precede Raise.
func (p *ExitPriority) Release() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.duplicate != 0 {
		_ = syscall.Close(p.duplicate)
	}
	p.duplicate, p.isReleased = 0, true
}
