package supervisor

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/cinderholt/meridian/internal/testutil/skiptest"
)

// requireOutputEndsWithinTTL returns once every process that has inherited stdout has ended.
func (s *supervisedScript) requireOutputEndsWithinTTL() {
	ended := make(chan error, 1)
	go func() {
		_, err := io.ReadAll(s.output)
		ended <- err
	}()
	select {
	case err := <-ended:
		require.NoError(s.t, err)
	case <-time.After(testTTL):
		s.t.Fatal("a descendant outlived the lease")
	}
}

// The step sends SIGKILL itself, so that no scan has found its process group yet.
func TestNewProcessGroupEndsWithKilledWatchdog(t *testing.T) {
	t.Parallel()
	const script = `sleep 1; setsid --fork --wait sh -c "echo \$\$ $PPID; kill -KILL $SUPERVISOR $PPID; exec sleep 20"`
	for name, setup := range map[string]string{"killed supervisor": "export SUPERVISOR=$$", "inherited child": "exec 2> >(cat >&2)"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			supervisor := newTestCommand(t, "bash", "-c", setup+`; exec "$0" supervise bash -c "$1"`, os.Args[0], script)
			startSupervisor(t, supervisor).requireOutputEndsWithinTTL()
		})
	}
}

func TestKillByCommandLineSparesWatchdogAndReaper(t *testing.T) {
	script := startScript(t, `echo $$ $PPID; read -r < <(sleep 60) # job-name`)
	for _, id := range []int{script.watchdog, script.getReaper()} {
		commandLine, err := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", id))
		require.NoError(t, err)
		require.NotContains(t, string(commandLine), "job-name")
	}
}

// A descriptor limit of 0 stands for any scan that fails or is slow.
func TestKnownGroupsAreKilledWithoutScan(t *testing.T) {
	runDescendantScripts(t, func(script *supervisedScript) {
		time.Sleep(2 * time.Second) // The watchdog finds new process groups by polling.
		require.NoError(script.t, unix.Prlimit(script.watchdog, unix.RLIMIT_NOFILE, &unix.Rlimit{}, nil))
		script.signalSupervisor(loseLeaseSignal)
	})
}

// Kill pipes take descriptors in pairs, so one of two consecutive limits would leave none free.
func TestGroupsBeyondDescriptorLimitAreKilled(t *testing.T) {
	t.Parallel()
	for _, limit := range []string{"64", "65"} {
		t.Run(limit, func(t *testing.T) {
			t.Parallel()
			script := startSupervisor(t, newTestCommand(t, "bash", "-c", `ulimit -n $1; exec "$0" supervise bash -c "$2"`,
				os.Args[0], limit, `for _ in {1..40}; do setsid sleep 30 & done; sleep 1; echo $$ $PPID; wait`))
			script.signalSupervisor(loseLeaseSignal)
			script.requireOutputEndsWithinTTL()
		})
	}
}

func TestClosedStderrDoesNotEndWaitForDescendant(t *testing.T) {
	t.Parallel()
	if os.Getuid() != 0 {
		skiptest.SkipUnlessCI(t, "starting a process of another user needs root")
	}
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer writer.Close()
	require.NoError(t, reader.Close())
	const capabilities = "+setuid,+dac_override"
	supervisor := newTestCommand(t, "setpriv", "--reuid=2", "--inh-caps="+capabilities, "--ambient-caps="+capabilities, os.Args[0], superviseArgument,
		"bash", "-c", `read -r < <(exec setpriv --reuid=1 sh -c 'echo; exec sleep 4'); echo $$ $PPID`)
	supervisor.Stderr = writer
	startedAt := time.Now()
	startSupervisor(t, supervisor).requireExit(0)
	require.GreaterOrEqual(t, time.Since(startedAt), 4*time.Second)
}

// A file lease blocks execve(2), as a stalled network file system does.
func TestLostLeaseEndsCommandWhoseStartIsBlocked(t *testing.T) {
	t.Parallel()
	truePath, err := exec.LookPath("true")
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "true")
	require.NoError(t, newTestCommand(t, "install", truePath, path).Run())
	file, err := os.Open(path)
	require.NoError(t, err)
	defer file.Close()
	_, err = unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_WRLCK)
	require.NoError(t, err)
	// While a reader waits, the kernel reports the type to which it will downgrade the file lease.
	isStartBlocked := func() bool {
		leaseType, err := unix.FcntlInt(file.Fd(), unix.F_GETLEASE, 0)
		return err == nil && leaseType != unix.F_WRLCK
	}

	script := startSupervisor(t, newTestCommand(t, "sh", "-c", `echo 0 0; exec "$0" supervise "$1"`, os.Args[0], path))
	require.Eventually(t, isStartBlocked, testTimeout, time.Millisecond)
	script.signalSupervisor(loseLeaseSignal)
	script.requireOutputEndsWithinTTL()
	script.requireExit(exitLeaseLost)
}

func (s *supervisedScript) getReaper() int {
	watchdog, err := readProcess(s.watchdog)
	require.NoError(s.t, err)
	return watchdog.parent
}
