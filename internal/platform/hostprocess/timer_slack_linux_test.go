package hostprocess

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

const childArgument = "print-timer-slack"

// The child prints its process ID and the slack of its main thread, before and after the restart. The monitor thread inherits that slack.
func init() {
	if len(os.Args) < 2 || os.Args[1] != childArgument {
		return
	}
	printTimerSlack := func() {
		slack, _ := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
		fmt.Println(os.Getpid(), slack)
	}
	printTimerSlack()
	SlowMonitorThread()
	printTimerSlack()
	os.Exit(0)
}

func TestProgramRestartsOnceWithTheMonitorThreadsSlack(t *testing.T) {
	child := exec.CommandContext(t.Context(), os.Args[0], childArgument)
	output, err := child.Output()
	require.NoError(t, err)
	expected := []string{fmt.Sprint(child.Process.Pid, monitorTimerSlack.Nanoseconds()), fmt.Sprint(child.Process.Pid, workerTimerSlack.Nanoseconds())}
	require.Equal(t, expected, strings.Split(strings.TrimSpace(string(output)), "\n")[1:])
}
