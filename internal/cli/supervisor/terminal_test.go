package supervisor

import (
	"bufio"
	"fmt"
	"os"
	"os/signal"
	"strings"
	"testing"
	"time"

	"github.com/creack/pty"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

const countInterruptsArgument = "count-interrupts"

// countInterrupts prints how many SIGINTs have arrived 1 s after the first.
func countInterrupts() {
	interrupts := make(chan os.Signal, 8)
	signal.Notify(interrupts, unix.SIGINT)
	fmt.Println("42started")
	<-interrupts
	time.Sleep(time.Second)
	fmt.Printf("count=%d\n", 1+len(interrupts))
}

func runInTerminal(t *testing.T, steps [][2]string) { startShell(t)(steps) }

// startShell starts an interactive shell, in which $SUPERVISE is the supervisor's command line.
// For each step, runSteps types the first string and waits for the second.
func startShell(t *testing.T) (runSteps func(steps [][2]string)) {
	t.Parallel()
	shell := newTestCommand(t, "bash", "--norc", "--noediting", "+o", "history", "-i")
	shell.Env = append(os.Environ(), "SUPERVISE="+os.Args[0]+" "+superviseArgument)
	terminal, err := pty.Start(shell)
	require.NoError(t, err)
	t.Cleanup(func() { _ = terminal.Close() })
	reader := bufio.NewReader(terminal)
	return func(steps [][2]string) {
		for _, step := range steps {
			_, err := terminal.WriteString(step[0])
			require.NoError(t, err)
			var output strings.Builder
			for !strings.Contains(output.String(), step[1]) {
				next, err := reader.ReadByte()
				require.NoError(t, err, "expected %q in %q", step[1], output.String())
				output.WriteByte(next)
			}
		}
	}
}

func TestInteractiveCommandSuspendsResumesAndIsInterrupted(t *testing.T) {
	runSteps, idPath := startShell(t), t.TempDir()+"/id"
	runSteps([][2]string{
		{`$SUPERVISE sh -c 'printf $$ >` + idPath + `; echo $ADDED; while read line; do echo "[$line]"; done'` + "\n", "value"},
		{"first\n", "[first]"},
		{"\x1a", "Stopped"},
	})
	// The shell waits only for its own child to stop. Until the command has too, its read can take the shell's input.
	id, err := os.ReadFile(idPath)
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		state, _ := newTestCommand(t, "ps", "-o", "state=", "-p", string(id)).Output()
		return strings.Contains(string(state), "T")
	}, testTimeout, 10*time.Millisecond)
	runSteps([][2]string{
		{"PS1='code=$? '; fg\n", "SUPERVISE"},
		{"second\n", "[second]"},
		{"\x03", "code=130"},
	})
}

func TestCommandInPipelineGetsTerminalAndReturnsIt(t *testing.T) {
	runInTerminal(t, [][2]string{
		{`sh -c '$SUPERVISE head -n 1 | tr a-z A-Z; read line; echo "[$line]"'` + "\nfirst\n", "FIRST"},
		{"second\n", "[second]"},
	})
}

func TestNestedCommandInPipelineGetsTerminal(t *testing.T) {
	runInTerminal(t, [][2]string{
		{`sh -c '$SUPERVISE $SUPERVISE head -n 1 | tr a-z A-Z; read line; echo "[$line]"'` + "\nfirst\n", "FIRST"},
		{"second\n", "[second]"},
	})
}

func TestBackgroundCommandInheritsIgnoredSIGTTIN(t *testing.T) {
	runInTerminal(t, [][2]string{{`sh -c 'trap "" TTIN; $SUPERVISE head -n 1; echo "code=$?"' &` + "\n", "code=1"}})
}

func TestBackgroundJobStopsUntilItCanReadTerminal(t *testing.T) {
	runInTerminal(t, [][2]string{
		{`set -b; $SUPERVISE head -n 1 | tr a-z A-Z &` + "\n", "Stopped"},
		{"fg\nfirst\n", "FIRST"},
	})
}

// bash stops a script only if its command dies of the interrupt. The trap stands for
// callers that always stop, such as dash, make and Python.
func TestInterruptAffectsCallingScriptAsWithoutSupervisor(t *testing.T) {
	t.Parallel()
	const (
		dyingCommand = `sh -c "echo \$((6*7))started; exec sleep 60"`
		// bash dies of an interrupt that arrives before it waits for its command, hence the first sleep.
		handlingCommand = `sh -c "trap \"exit 0\" INT; sleep 1; echo \$((6*7))started; while :; do sleep 0.1; done"`
	)
	for name, test := range map[string]struct{ script, expected string }{
		"command dies":              {`$WRAPPER ` + dyingCommand, "code=130"},
		"command dies in pipeline":  {`sleep 60 | $WRAPPER ` + dyingCommand, "code=130"},
		"nested command dies":       {`$WRAPPER $WRAPPER ` + dyingCommand, "code=130"},
		"nested command handles it": {`trap "exit 9" INT; $WRAPPER $WRAPPER ` + handlingCommand, "code=9"},
		"command handles it":        {`$WRAPPER ` + handlingCommand, "code=7"},
		"command and script handle": {`trap "exit 9" INT; $WRAPPER ` + handlingCommand, "code=9"},
	} {
		for _, wrapper := range []string{"", "$SUPERVISE"} {
			t.Run(name+"/"+wrapper, func(t *testing.T) {
				runInTerminal(t, [][2]string{
					{`PS1='code=$? '; WRAPPER=` + wrapper + ` bash -c '` + test.script + `; exit 7'` + "\n", "42started"},
					{"\x03", test.expected},
				})
			})
		}
	}
}

func TestInterruptOfCommandAloneIsNotRelayed(t *testing.T) {
	runInTerminal(t, [][2]string{
		{`PS1='code=$? '; sh -c 'trap "exit 9" INT; $SUPERVISE sh -c "kill -INT \$\$"; exit 7'` + "\n", "code=7"},
	})
}

func TestCommandGetsOneSignalForEachInterrupt(t *testing.T) {
	runInTerminal(t, [][2]string{{"$SUPERVISE " + os.Args[0] + " " + countInterruptsArgument + "\n", "42started"}, {"\x03", "count=1"}})
}

// timeout(1) leaves the foreground process group.
func TestInterruptReachesACommandInItsOwnGroup(t *testing.T) {
	runInTerminal(t, [][2]string{
		{`PS1='code=$? '; $SUPERVISE timeout 1h sh -c 'sleep 1; echo $((6*7))started; exec sleep 60'` + "\n", "42started"},
		{"\x03", "code=130"},
	})
}

func TestInterruptIsForwardedToABackgroundJob(t *testing.T) {
	runInTerminal(t, [][2]string{
		{`$SUPERVISE sh -c 'echo $((6*7))started; exec sleep 60' &` + "\n", "42started"},
		{`kill -INT $!; wait $!; echo "code=$?"` + "\n", "code=130"},
	})
}

// The command writes until the pager has exited.
func TestPagerReadsTheTerminalAfterALockedCommand(t *testing.T) {
	const pipeline = `$SUPERVISE sh -c "read password </dev/tty; exec yes" | sh -c "read row; read key </dev/tty; echo [\$key]"`
	runInTerminal(t, [][2]string{{`bash -c '` + pipeline + "'\npassword\nkey\n", "[key]"}})
}

// An interactive bash ignores SIGTTIN in a command substitution.
func TestLockedCommandReadsTheTerminalInACommandSubstitution(t *testing.T) {
	runInTerminal(t, [][2]string{{`echo "line=[$($SUPERVISE sh -c 'echo started; head -n 1' | tr -d '\n')]"` + "\nfirst\n", "line=[startedfirst]"}})
}

// Such a job is in the shell's own process group, and must not take the terminal from it.
func TestBackgroundJobInACommandSubstitutionLeavesTheShellRunning(t *testing.T) {
	runInTerminal(t, [][2]string{
		{`x=$(exec >/dev/tty; $SUPERVISE sh -c 'sleep 1; echo $((6*7))started; sleep 3' </dev/tty &)` + "\n", "42started"},
		{"echo $((6*7))first\n", "42first"},
		{"echo $((6*7))second\n", "42second"},
	})
}

func TestSuspendedPipelineStopsItsLockedCommand(t *testing.T) {
	runInTerminal(t, [][2]string{
		{`cd ` + t.TempDir() + `; $SUPERVISE sh -c 'echo $$ >pid; echo $((6*7))started; exec sleep 60' | cat` + "\n", "42started"},
		{"\x1a", "Stopped"},
		{`until ps -o state= -p $(<pid) | grep -q T; do sleep 0.1; done; echo $((6*7))suspended` + "\n", "42suspended"},
		// The stopped supervisor sends no deadlines.
		{`while kill -0 $(<pid); do sleep 0.1; done; echo $((6*7))ended` + "\n", "42ended"},
	})
}

// SIGALRM expires timeout(1), which sends SIGINT to its whole process group.
func TestInterruptFromTheCommandDoesNotReachTheCallingScript(t *testing.T) {
	const command = `timeout -s INT 1h sh -c "trap \"\" INT; sleep 1; kill -ALRM \$PPID; sleep 2"`
	runInTerminal(t, [][2]string{{`PS1='code=$? '; sh -c 'trap "exit 9" INT; $SUPERVISE ` + command + `; exit $?'` + "\n", "code=124"}})
}

// A script without job control shares the foreground group with the supervisor, as a test runner or a container's first process does.
func TestSignalToAForegroundSupervisorAloneIsForwarded(t *testing.T) {
	t.Parallel()
	for name, expectedCode := range map[string]string{"INT": "130", "QUIT": "131", "TERM": "143"} {
		t.Run(name, func(t *testing.T) {
			command := `sh -c "ulimit -c 0; kill -` + name + ` $$; exec sleep 50"`
			runInTerminal(t, [][2]string{{`PS1='code=$? '; sh -c 'exec $SUPERVISE ` + command + `'` + "\n", "code=" + expectedCode}})
		})
	}
}

func TestCommandGetsOneSignalForEachThatItsJobGets(t *testing.T) {
	runInTerminal(t, [][2]string{
		{"$SUPERVISE " + os.Args[0] + " " + countInterruptsArgument + " &\n", "42started"},
		{"kill -INT %1\n", "count=1"},
	})
}
