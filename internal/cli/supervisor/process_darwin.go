package supervisor

import (
	"os"

	"github.com/cinderholt/meridian/internal/platform/clock"
)

func getExecutable() (string, error) { return os.Executable() }

// Darwin has no parent-death signal, and launchd adopts and reaps every orphan.

func setParentDeathSignal() {}

const canAdoptOrphans = false

func adoptOrphans() error { return nil }

func killDescendants() {}

func listInheritedChildren() []int { return nil }

func killDescendantsExcept([]int) bool { return false }

func prepareScanner() error { return nil }

func hideFromProc() {}

// Darwin has neither F_SETSIG nor timer_create.

func killDescendantsOnExit(int) (killRegistered func(), err error) { return func() {}, nil }

func runPipeHolderIfRequested() {}

type resumeTimer struct{}

func createResumeTimer() (resumeTimer, error) { return resumeTimer{}, nil }

func (resumeTimer) setExpiry(clock.Instant) {}
