package e2e

import (
	"os"
	"strconv"
	"syscall"
	"testing"
)

// reserveMachine replaces reserveNodes in a test that forbids elections. A leader that
// gets no CPU for an election timeout is replaced correctly, so other load must not delay it.
//
// The test is not parallel, so it runs alone. If permitted, as for root on Linux, its clients
// and the servers that it starts also get one common priority above that of other programs.
// CI has no other load, so there the test keeps the default priority.
func reserveMachine(t *testing.T) {
	const raisedNiceness = -19
	if os.Getenv("CI") == "true" {
		return
	}
	if err := setNiceness(raisedNiceness); err != nil {
		t.Log("other programs can delay this test's servers:", err)
	}
	t.Cleanup(func() { _ = setNiceness(0) }) // It fails only if the first call did.
}

// setNiceness applies to every thread of this process. New threads and processes inherit the value.
func setNiceness(niceness int) error {
	threads, err := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		threadID, _ := strconv.Atoi(thread.Name())
		if err := syscall.Setpriority(syscall.PRIO_PROCESS, threadID, niceness); os.IsPermission(err) {
			return err
		}
	}
	return err
}
