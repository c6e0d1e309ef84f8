package supervisor

import (
	"os"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// startManyGroups returns once a command has had 40 process groups for 3 s, under a limit of 64
// descriptors, with inheritedCount extra open files. Each group prints a line and exits when closeInput is called.
func startManyGroups(t *testing.T, inheritedCount int) (script *supervisedScript, closeInput func() error) {
	supervisor := newTestCommand(t, "prlimit", "--nofile=64", os.Args[0], superviseArgument, "bash", "-c",
		`for _ in {1..40}; do setsid sh -c 'read line; echo' <&0 & done; sleep 3; echo $$ $PPID; wait; exec sleep 60`)
	supervisor.ExtraFiles = slices.Repeat([]*os.File{os.Stdin}, inheritedCount)
	input, err := supervisor.StdinPipe()
	require.NoError(t, err)
	t.Cleanup(func() { input.Close() })
	return startSupervisor(t, supervisor), input.Close
}

func listChildren(parent int) (children []int) {
	for _, id := range listProcessIDs() {
		if found, err := readProcess(id); err == nil && found.parent == parent {
			children = append(children, id)
		}
	}
	return children
}

func TestGroupsBeyondTheDescriptorLimitEndWithAllOfTheirSupervisors(t *testing.T) {
	t.Parallel()
	for _, inheritedCount := range []int{0, 24} {
		t.Run(strconv.Itoa(inheritedCount), func(t *testing.T) {
			t.Parallel()
			script, _ := startManyGroups(t, inheritedCount)
			script.stopSupervisorAndWatchdog()
			require.NoError(t, unix.Kill(script.watchdog, unix.SIGKILL))
			script.signalSupervisor(unix.SIGKILL)
			script.requireOutputEndsWithinTTL()
		})
	}
}

func TestPipeHoldersKillNoGroupAndExitAfterTheirTargets(t *testing.T) {
	t.Parallel()
	script, closeInput := startManyGroups(t, 0)
	require.Eventually(t, func() bool { return len(listChildren(script.watchdog)) > 1 }, testTimeout, pollInterval)
	require.NoError(t, closeInput())
	require.Eventually(t, func() bool {
		return len(listChildren(script.watchdog)) == 1 && len(listChildren(script.group)) == 0
	}, testTimeout, pollInterval)
	script.signalSupervisor(loseLeaseSignal)
	require.Len(t, script.requireExit(exitLeaseLost), 40)
}
