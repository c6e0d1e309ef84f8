// Package hostprocess identifies the processes of this machine, detects their exit, and sets the timer slack of this one.
package hostprocess

import (
	"cmp"
	"os"
	"sync"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

// Process refers to one process by a pidfd, so the reuse of its PID has no effect.
type Process struct {
	// Name has 0 in the fields that this process may not read.
	Name  *meridianv1.ProcessName
	pidfd *os.File
}

// Close releases the pidfd, and makes WaitForExit return.
func (p *Process) Close() { _ = p.pidfd.Close() }

// GetHostID returns a text that all processes of this machine share, also in containers.
var GetHostID = sync.OnceValue(func() string {
	hostName, _ := os.Hostname()
	return cmp.Or(GetOwnName().GetBootId(), hostName, "localhost")
})
