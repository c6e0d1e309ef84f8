package hostprocess

import (
	"errors"
	"net"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

// GetOwnName returns nil, because release on exit needs Linux.
func GetOwnName() *meridianv1.ProcessName { return nil }

// OpenPeer always fails.
func OpenPeer(*net.UnixConn) (*Process, error) { return nil, errors.New("release on exit needs Linux") }

// WaitForExit returns false.
func (*Process) WaitForExit() (hasExited bool) { return false }

// HasExited is never called, because OpenPeer fails.
func (*Process) HasExited() bool { return false }

// GetPeerPID returns 0, for an unknown process.
func GetPeerPID(*net.UnixConn) int32 { return 0 }
