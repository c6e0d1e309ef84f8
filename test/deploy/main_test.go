// Package deploy tests what operators run, with the real third-party programs: the
// files under deploy/, the test server, and the status page in a browser.
package deploy

import (
	"context"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/devcluster"
)

const (
	deployDirectory = "../../deploy"
	usEast          = "us-east"
	// stepTimeout bounds one command or wait, on a loaded machine too.
	stepTimeout  = 2 * time.Minute
	pollInterval = 100 * time.Millisecond
)

// meridianBinary is built once for all tests. Every user can execute it.
var meridianBinary string

var (
	portsMutex sync.Mutex
	ports      devcluster.PortAllocator
)

func TestMain(m *testing.M) {
	outputDirectory, err := os.MkdirTemp("", "meridian-deploy")
	if err != nil {
		panic(err)
	}
	defer os.RemoveAll(outputDirectory)
	if err := os.Chmod(outputDirectory, 0o755); err != nil {
		panic(err)
	}
	if meridianBinary, err = devcluster.BuildBinary(context.Background(), outputDirectory); err != nil {
		panic(err)
	}
	m.Run()
}

// requirePrograms skips t if a program is not on PATH, or fails it with CI=true.
func requirePrograms(t *testing.T, names ...string) {
	t.Helper()
	for _, name := range names {
		_, err := exec.LookPath(name)
		if err != nil && os.Getenv("CI") != "true" {
			t.Skip(err)
		}
		require.NoError(t, err)
	}
}

func startCluster(t *testing.T, options devcluster.Options) *devcluster.Cluster {
	t.Helper()
	options.Binary, options.DataDirectory = meridianBinary, t.TempDir()
	cluster, err := devcluster.Start(t.Context(), options)
	require.NoError(t, err)
	t.Cleanup(cluster.Stop)
	return cluster
}

// newCommand returns a command that is killed when t ends. environment is added to the inherited entries.
func newCommand(t *testing.T, environment []string, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(t.Context(), arguments[0], arguments[1:]...)
	command.Env = append(os.Environ(), environment...)
	return command
}

// runCommand requires success and returns stdout.
func runCommand(t *testing.T, command *exec.Cmd) string {
	t.Helper()
	command.Stderr = t.Output()
	output, err := command.Output()
	require.NoError(t, err, "%s printed:\n%s", command, output)
	return string(output)
}

// process is a started command, whose output is logged if its test fails.
type process struct {
	*exec.Cmd
	logPath string
	exited  chan struct{}
}

func startProcess(t *testing.T, command *exec.Cmd) *process {
	t.Helper()
	started := &process{Cmd: command, logPath: filepath.Join(t.TempDir(), "log"), exited: make(chan struct{})}
	logFile, err := os.Create(started.logPath)
	require.NoError(t, err)
	defer logFile.Close()
	command.Stdout, command.Stderr = logFile, logFile
	require.NoError(t, command.Start())
	go func() {
		_ = command.Wait() // ProcessState has the result.
		close(started.exited)
	}()
	t.Cleanup(func() {
		<-started.exited
		if log := readFile(t, started.logPath); t.Failed() {
			t.Logf("%s ended with %s; its output ends with:\n%s", command, command.ProcessState, log[max(0, len(log)-4096):])
		}
	})
	return started
}

// terminate requires a clean exit on SIGTERM.
func (p *process) terminate(t *testing.T) {
	t.Helper()
	require.NoError(t, p.Process.Signal(syscall.SIGTERM))
	require.Zero(t, p.waitForExitCode(t), "the exit code of %s", p)
}

func (p *process) waitForExitCode(t *testing.T) int {
	t.Helper()
	select {
	case <-p.exited:
	case <-time.After(stepTimeout):
		t.Fatalf("%s did not exit within %s", p, stepTimeout)
	}
	return p.ProcessState.ExitCode()
}

// waitUntil is like the function of that name, but fails as soon as the process exits.
func (p *process) waitUntil(t *testing.T, check func(t *assert.CollectT)) {
	t.Helper()
	hasExited := false
	waitUntil(t, func(t *assert.CollectT) {
		select {
		case <-p.exited:
			hasExited = true
		default:
			check(t)
		}
	})
	require.False(t, hasExited, "%s has exited", p)
}

// waitUntil calls check until its assertions pass.
func waitUntil(t *testing.T, check func(t *assert.CollectT)) {
	t.Helper()
	require.EventuallyWithT(t, check, stepTimeout, pollInterval)
}

func readFile(t require.TestingT, path ...string) string {
	data, err := os.ReadFile(filepath.Join(path...))
	require.NoError(t, err)
	return string(data)
}

// writeFile also creates the parent directories.
func writeFile(t *testing.T, path, text string) {
	t.Helper()
	require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o755))
	require.NoError(t, os.WriteFile(path, []byte(text), 0o644))
}

// allocateAddress returns a free loopback address.
func allocateAddress(t *testing.T) string {
	portsMutex.Lock()
	defer portsMutex.Unlock()
	address, err := ports.AllocateAddress(t.Context())
	require.NoError(t, err)
	return address
}

func fetchURL(t require.TestingT, url string) (status int, body string) {
	response, err := (&http.Client{Timeout: stepTimeout, Transport: &http.Transport{DisableKeepAlives: true}}).Get(url)
	require.NoError(t, err)
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return response.StatusCode, string(data)
}
