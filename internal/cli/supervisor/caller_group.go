package supervisor

// With a controlling terminal, the command stays in the process group of its caller, so the kernel and the shell
// give it job control as they would without a supervisor. That group also has unrelated processes, such as a pager,
// so the command's processes in it are signaled one by one.

import (
	"slices"
	"syscall"

	"golang.org/x/sys/unix"
)

// process locates a process.
type process struct{ parent, group, session int }

// callerGroup is the process group that the command shares with its caller. The zero value stands for none.
type callerGroup struct {
	ID int
	// EarlierMembers are the members from before the command's start. Only Darwin needs them.
	EarlierMembers []int
}

// findCallerGroup returns the zero value without a terminal, or if the group's leader is outside this PID namespace.
func findCallerGroup() callerGroup {
	if !hasControllingTerminal() || unix.Getpgrp() == 0 {
		return callerGroup{}
	}
	return callerGroup{ID: unix.Getpgrp(), EarlierMembers: listEarlierMembers(unix.Getpgrp())}
}

func hasControllingTerminal() bool {
	descriptor, err := unix.Open("/dev/tty", unix.O_RDONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return false
	}
	defer unix.Close(descriptor)
	_, err = unix.IoctlGetInt(descriptor, unix.TIOCGPGRP)
	return err == nil
}

// signalCommandMembers sends a signal to the command's processes in g, and reports whether there is one.
func (g callerGroup) signalCommandMembers(sent syscall.Signal) (exists bool) {
	if g.ID == 0 {
		return false
	}
	ids := g.listCommandMembers()
	for _, id := range ids {
		_ = unix.Kill(id, sent) // The process has ended, or the caller waits for it.
	}
	return len(ids) > 0
}

// selectCommandMembers takes all members of g, on a system where process 1 adopts every orphan. It returns the new
// ones that descend from watchdog or from an orphan. The latter may be another member's, but cannot be told apart.
func (g callerGroup) selectCommandMembers(members map[int]process, watchdog int) (ids []int) {
	for id := range members {
		ancestor := id
		for range len(members) { // A reused ID could form a cycle.
			if member, isMember := members[ancestor]; isMember && !slices.Contains(g.EarlierMembers, ancestor) {
				ancestor = member.parent
			}
		}
		if ancestor == 1 || ancestor == watchdog {
			ids = append(ids, id)
		}
	}
	return ids
}
