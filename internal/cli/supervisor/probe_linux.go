package supervisor

// This file finds processes that /proc does not list under their own IDs: with hidepid, or
// if /proc belongs to an outer PID namespace.

import (
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// processIDLimit is the kernel's upper bound on pid_max.
	processIDLimit = 1 << 22
	// reprobeDuration is the least time for which a new ID is probed, because fork(2)
	// allocates the ID before the process can be found.
	reprobeDuration = time.Second
)

// hideFromProc makes this process non-dumpable, for its child's isProcComplete.
func hideFromProc() {
	_ = unix.Prctl(unix.PR_SET_DUMPABLE, 0, 0, 0, 0) // It fails only for a value above 1.
}

// isProcComplete reports whether /proc shows the parent, which has called hideFromProc.
func isProcComplete() bool {
	_, err := readProcess(os.Getppid())
	return err == nil && hasOwnProc()
}

// idCursor follows the kernel's cyclic allocation of process IDs.
type idCursor struct {
	// start and nextStart are earlier values of the last allocated ID.
	start, nextStart int
	advancedAt       time.Time
}

// openIDCursor fails if the kernel does not allow probing.
func openIDCursor() (*idCursor, error) {
	lastID, readErr := readLastNumber("/proc/loadavg")
	_, probeErr := probeProcess(os.Getpid())
	if err := errors.Join(readErr, probeErr); err != nil {
		return nil, fmt.Errorf("the command was not started, because its descendants could outlive the lock: /proc has the hidepid option or belongs to "+
			"another PID namespace. Mount a complete /proc, or use Linux 6.13 or later with a readable /proc/loadavg (%w)", err)
	}
	return &idCursor{start: lastID, nextStart: lastID, advancedAt: time.Now()}, nil
}

// listRecentIDs returns the IDs in use that were allocated since the last call, and some older ones.
func (c *idCursor) listRecentIDs() []int {
	lastID, err := readLastNumber("/proc/loadavg")
	if err != nil {
		return nil // The next call covers the same range.
	}
	start := c.start
	if time.Since(c.advancedAt) >= reprobeDuration {
		c.start, c.nextStart, c.advancedAt = c.nextStart, lastID, time.Now()
	}
	if lastID < start {
		return append(listUsedIDs(start+1, getMaxProcessID()), listUsedIDs(1, lastID)...)
	}
	return listUsedIDs(start+1, lastID)
}

func getMaxProcessID() int {
	if limit, err := readLastNumber("/proc/sys/kernel/pid_max"); err == nil {
		return limit
	}
	return processIDLimit
}

func readLastNumber(path string) (int, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return 0, err
	}
	text := strings.TrimSpace(string(data))
	return strconv.Atoi(text[strings.LastIndexByte(text, ' ')+1:])
}

func listUsedIDs(first, last int) (ids []int) {
	for id := first; id <= last; id++ {
		if !errors.Is(unix.Kill(id, 0), unix.ESRCH) {
			ids = append(ids, id)
		}
	}
	return ids
}

// probeProcess is readProcess without /proc. It needs no permission on the process.
func probeProcess(id int) (process, error) {
	descriptor, err := unix.PidfdOpen(id, 0)
	if err != nil {
		return process{}, os.NewSyscallError("pidfd_open", err)
	}
	defer unix.Close(descriptor)
	var info unix.PidfdInfo
	infoErr := os.NewSyscallError("ioctl(PIDFD_GET_INFO)", unix.IoctlPidfdInfo(descriptor, &info))
	group, groupErr := unix.Getpgid(id)
	session, sessionErr := unix.Getsid(id)
	return process{parent: int(info.Ppid), group: group, session: session}, errors.Join(infoErr, groupErr, sessionErr)
}
