package supervisor

import (
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/testutil/skiptest"
)

// namespaceScript is process 1 of a PID namespace. It starts a supervisor without
// capabilities and outside group 0, either of which would exempt it from hidepid.
// The command starts $WORKER in another session. Only the supervisor and
// its descendants keep stdout open, so the end of the output means that all have ended.
const namespaceScript = `
eval "$SETUP" || exit
mkfifo ready
setpriv --bounding-set=-all --inh-caps=-all --regid=1 --clear-groups "$0" supervise \
	bash -c 'setsid --fork --wait "$WORKER" 60 & sleep 1; echo $PPID > ready; wait' &
supervisor=$!
read watchdog < ready
echo started
exec >&-
eval "$FAULT"
sleep 60`

func TestDescendantThatProcOmitsEnds(t *testing.T) {
	t.Parallel()
	// A process whose executable is unreadable is non-dumpable.
	sleepPath, err := exec.LookPath("sleep")
	require.NoError(t, err)
	worker := filepath.Join(t.TempDir(), "sleep")
	require.NoError(t, newTestCommand(t, "install", "-m", "111", sleepPath, worker).Run())

	for setupName, setup := range map[string]string{"hidepid": "mount -t proc -o hidepid=invisible proc /proc", "outer proc": "true"} {
		for faultName, fault := range map[string]string{
			"supervisor killed": "kill -KILL $supervisor",
			"watchdog killed":   "kill -KILL $watchdog",
			"both killed":       "kill -STOP $supervisor; sleep 0.1; kill -KILL $watchdog $supervisor",
			// The reaper is among the IDs between the two, and the only one there to lead a process group.
			"all killed": "kill -STOP $supervisor; sleep 0.1; for ((id = supervisor + 1; id <= watchdog; id++)); do kill -KILL -- -$id; done; kill -KILL $supervisor",
		} {
			t.Run(setupName+"/"+faultName, func(t *testing.T) {
				t.Parallel()
				namespace := newTestCommand(t, "bash", "-c", namespaceScript, os.Args[0])
				namespace.Dir, namespace.Env = t.TempDir(), append(os.Environ(), "SETUP="+setup, "FAULT="+fault, "WORKER="+worker)
				namespace.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWPID, Unshareflags: syscall.CLONE_NEWNS}
				output, err := namespace.StdoutPipe()
				require.NoError(t, err)
				if _, err := openIDCursor(); err != nil {
					skiptest.SkipUnlessCI(t, "the kernel does not support probing: %v", err)
				}
				if err := namespace.Start(); err != nil {
					skiptest.SkipUnlessCI(t, "creating a PID namespace needs CAP_SYS_ADMIN: %v", err)
				}
				defer func() { _, _ = namespace.Process.Kill(), namespace.Wait() }()
				line := make([]byte, len("started\n"))
				_, err = io.ReadFull(output, line)
				require.NoError(t, err)
				require.Equal(t, "started\n", string(line))
				require.NoError(t, output.(*os.File).SetReadDeadline(time.Now().Add(testTTL)))
				_, err = io.ReadAll(output)
				require.NoError(t, err, "the worker outlived the lease")
			})
		}
	}
}

func TestCommandIsRejectedIfDescendantsCannotBeFound(t *testing.T) {
	t.Parallel()
	namespace := newTestCommand(t, "bash", "-c", `mount -t proc -o hidepid=invisible,subset=pid proc /proc &&
		setpriv --bounding-set=-all --inh-caps=-all --regid=1 --clear-groups "$0" supervise echo executed`, os.Args[0])
	namespace.SysProcAttr = &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNS}
	output, err := namespace.CombinedOutput()
	if namespace.Process == nil {
		skiptest.SkipUnlessCI(t, "creating a mount namespace needs CAP_SYS_ADMIN: %v", err)
	}
	require.Contains(t, string(output), "/proc has the hidepid option")
	require.NotContains(t, string(output), "executed")
}

func TestCursorFollowsWraparoundOfProcessIDs(t *testing.T) {
	cursor := idCursor{start: getMaxProcessID()}
	require.Contains(t, cursor.listRecentIDs(), 1)
}
