package postgrestest

import "syscall"

// newProcessAttributes also stops the child if this process is killed.
func newProcessAttributes(credential *syscall.Credential) *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Credential: credential, Pdeathsig: stopSignal}
}
