package devcluster

import (
	"errors"
	"net"
	"os"
	"path/filepath"
)

const (
	controlSocketName = "socket"
	// maxSocketPathLength fits sockaddr_un on Linux (108 bytes) and macOS (104).
	maxSocketPathLength = 103
)

func getControlSocketPath(paths layout) string {
	return filepath.Join(paths.controlDirectory(), controlSocketName)
}

// listenOnControlSocket requires the directory lock, which proves that an
// existing socket is stale. The directory's mode restricts access to the owner,
// whatever the umask.
func listenOnControlSocket(paths layout) (net.Listener, error) {
	if err := errors.Join(os.Chmod(paths.controlDirectory(), 0o700), os.RemoveAll(getControlSocketPath(paths))); err != nil {
		return nil, err
	}
	listener, err := openControlSocket(paths, net.Listen)
	if err == nil {
		listener.(*net.UnixListener).SetUnlinkOnClose(false) // Its path may be a deleted alias.
	}
	return listener, err
}

// openControlSocket calls open with the socket's path or, if that is too long,
// with an alias through a temporary symbolic link.
func openControlSocket[T any](paths layout, open func(network, path string) (T, error)) (socket T, err error) {
	if path := getControlSocketPath(paths); len(path) <= maxSocketPathLength {
		return open("unix", path)
	}
	aliasDirectory, err := os.MkdirTemp("/tmp", "meridian-") // $TMPDIR may be too long as well.
	if err != nil {
		return socket, err
	}
	defer os.RemoveAll(aliasDirectory)
	alias := filepath.Join(aliasDirectory, "control")
	if err := os.Symlink(paths.controlDirectory(), alias); err != nil {
		return socket, err
	}
	return open("unix", filepath.Join(alias, controlSocketName))
}
