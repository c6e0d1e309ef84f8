package cli

import (
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// isStdoutFull reports whether a short write would block. A blocked write could not be withdrawn.
func isStdoutFull() bool {
	readyCount, err := unix.Poll([]unix.PollFd{{Fd: int32(unix.Stdout), Events: unix.POLLOUT}}, 0)
	return readyCount == 0 || err != nil
}

// closeStdout reports whether the reader of stdout is known to get the end of its input. A pipe or a socket ends
// only with its last descriptor, and a wrapper such as timeout(1) keeps one until this process has exited.
func closeStdout() (hasEnded bool) {
	var stdout unix.Stat_t
	if unix.Fstat(unix.Stdout, &stdout) != nil {
		return false
	}
	fileType := stdout.Mode & unix.S_IFMT
	if fileType != unix.S_IFIFO && fileType != unix.S_IFSOCK {
		// The terminal of a session leader, as under ssh -t, ends with its exit.
		_, terminalErr := unix.IoctlGetWinsize(unix.Stdout, unix.TIOCGWINSZ)
		if sessionID, _ := unix.Getsid(0); sessionID == os.Getpid() && terminalErr == nil {
			return false
		}
		_ = os.Stdout.Close() // A file or a shell's terminal has no end that a reader could wait for.
		return true
	}
	null, err := os.OpenFile(os.DevNull, os.O_RDWR, 0)
	if err != nil {
		return false
	}
	defer null.Close()
	// Copies come from 2>&1, and from a process substitution. After an error, one remains and is detected.
	entries, _ := os.ReadDir("/dev/fd")
	var copies []int
	for _, entry := range entries {
		var file unix.Stat_t
		if descriptor, err := strconv.Atoi(entry.Name()); err == nil && unix.Fstat(descriptor, &file) == nil && file.Dev == stdout.Dev && file.Ino == stdout.Ino {
			copies = append(copies, descriptor)
		}
	}
	return observeStdoutEnd(fileType == unix.S_IFIFO, func() {
		for _, descriptor := range copies {
			_ = unix.Dup2(int(null.Fd()), descriptor)
		}
	})
}
