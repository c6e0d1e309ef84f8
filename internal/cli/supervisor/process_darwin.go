package supervisor

import (
	"os"
	"syscall"

	"github.com/cinderholt/meridian/internal/platform/clock"
)

func getExecutable() (string, error) { return os.Executable() }

// Darwin has no parent-death signal, and launchd adopts and reaps every orphan.

func setParentDeathSignal(*syscall.SysProcAttr) {}

func adoptOrphans() error { return nil }

func killDescendants() {}

func prepareScanner() error { return nil }

func hideFromProc() (restore func()) { return func() {} }

// Darwin has neither F_SETSIG nor timer_create.

func killDescendantsOnExit(int) error { return nil }

type resumeTimer struct{}

func createResumeTimer() (resumeTimer, error) { return resumeTimer{}, nil }

func (resumeTimer) setExpiry(clock.Instant) {}
