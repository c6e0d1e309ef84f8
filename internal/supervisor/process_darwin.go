package supervisor

import (
	"os"
	"syscall"
)

func getExecutable() (string, error) { return os.Executable() }

// Darwin has no parent-death signal, and launchd adopts and reaps every orphan.

func setParentDeathSignal(*syscall.SysProcAttr) {}

func adoptOrphans() error { return nil }

func killOrphans() (orphanCount int) { return 0 }
