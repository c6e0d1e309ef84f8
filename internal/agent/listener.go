package agent

import (
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"os/user"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// ErrSocketInUse reports that another process serves the socket's path.
var ErrSocketInUse = errors.New("the socket is in use")

// Listener is an agent's socket, with the file lock that excludes other agents.
type Listener struct {
	socket *net.UnixListener
	// info identifies the socket's file.
	info fs.FileInfo
	lock *os.File
}

// Listen creates the socket at path, or replaces one that a crashed agent has left. Only this
// user may connect, and the members of group unless that is empty. It changes the
// process's umask meanwhile.
func Listen(path, group string) (*Listener, error) {
	// A leading @ would select an abstract socket, which has no permissions.
	if maxLength := len(unix.RawSockaddrUnix{}.Path) - 1; path == "" || len(path) > maxLength || strings.HasPrefix(path, "@") {
		return nil, fmt.Errorf("the socket's path (%q) must have 1 to %d bytes and must not start with @", path, maxLength)
	}
	// The file is never deleted, or two agents could lock different inodes.
	lock, err := os.OpenFile(path+".lock", os.O_CREATE|os.O_RDWR|unix.O_NOFOLLOW, 0o600)
	if err != nil {
		return nil, err
	}
	l := &Listener{lock: lock}
	if err := l.createSocket(path, group); err != nil {
		l.Close()
		return nil, fmt.Errorf("listen on %s: %w", path, err)
	}
	return l, nil
}

func (l *Listener) createSocket(path, group string) error {
	err := unix.Flock(int(l.lock.Fd()), unix.LOCK_EX|unix.LOCK_NB)
	if errors.Is(err, unix.EWOULDBLOCK) {
		return fmt.Errorf("%w by another agent", ErrSocketInUse)
	}
	if err == nil {
		err = removeStaleSocket(path)
	}
	if err != nil {
		return err
	}
	// A later chmod would leave an interval in which any user could connect.
	previousMask := unix.Umask(0o177)
	l.socket, err = net.ListenUnix("unix", &net.UnixAddr{Name: path})
	unix.Umask(previousMask)
	if err != nil {
		return err
	}
	l.socket.SetUnlinkOnClose(false)
	if l.info, err = os.Lstat(path); err != nil || group == "" {
		return err
	}
	return grantGroupAccess(path, group)
}

func removeStaleSocket(path string) error {
	switch info, err := os.Lstat(path); {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		return err
	case info.Mode().Type() != fs.ModeSocket:
		return errors.New("the path exists and is not a socket")
	}
	probe, err := net.DialUnix("unix", nil, &net.UnixAddr{Name: path})
	if err == nil {
		probe.Close()
		return fmt.Errorf("%w by another process", ErrSocketInUse)
	}
	if !errors.Is(err, unix.ECONNREFUSED) {
		return err
	}
	return os.Remove(path)
}

// grantGroupAccess takes a group's name or number.
func grantGroupAccess(path, group string) error {
	if entry, err := user.LookupGroup(group); err == nil {
		group = entry.Gid
	}
	groupID, err := strconv.ParseUint(group, 10, 31)
	if err != nil {
		return fmt.Errorf("group %q does not exist", group)
	}
	if err := os.Chown(path, -1, int(groupID)); err != nil {
		return err
	}
	return os.Chmod(path, 0o660)
}

// Close removes the socket, and then lets another agent use its path.
func (l *Listener) Close() {
	if l.socket != nil {
		// If the directory was recreated, the path can be that of another agent's socket.
		path := l.socket.Addr().String()
		if info, err := os.Lstat(path); err == nil && os.SameFile(info, l.info) {
			_ = os.Remove(path) // The next agent replaces a stale socket.
		}
		_ = l.socket.Close()
	}
	_ = l.lock.Close()
}
