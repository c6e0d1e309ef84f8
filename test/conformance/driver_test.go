package conformance_test

import (
	"encoding/json"
	"io"
	"os"
	"os/exec"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/test/conformance/command"
)

// stepTimeout bounds each wait of a scenario.
const stepTimeout = 45 * time.Second

// driver is the process that wraps the client under test.
type driver struct {
	t       *testing.T
	process *os.Process
	child   *exec.Cmd
	input   io.WriteCloser
	lastID  int
	calls   sync.Map
	exited  chan struct{}
}

// call is a command that was sent. result and finishedAt are set once done is closed.
type call struct {
	driver     *driver
	input      command.Command
	result     command.Result
	finishedAt time.Time
	done       chan struct{}
}

// startSlots keeps starting runtimes from taking the CPU time of the running scenarios.
var startSlots = make(chan struct{}, max(2, runtime.GOMAXPROCS(0)/2))

// maxWarmupTime bounds how long a driver that has started keeps its slot without a first result.
const maxWarmupTime = 500 * time.Millisecond

// startDriver returns a driver whose process starts with the first command, because
// many scenarios replace their fixture's driver without using it.
func startDriver(t *testing.T, arguments, environment []string) *driver {
	d := &driver{t: t, child: exec.Command(arguments[0], arguments[1:]...), exited: make(chan struct{})}
	d.child.Env, d.child.Stderr = append(os.Environ(), environment...), t.Output()
	t.Cleanup(func() {
		if d.process == nil {
			return
		}
		d.input.Close()
		defer time.AfterFunc(stepTimeout, func() { _ = d.process.Kill() }).Stop()
		<-d.exited
		require.NoError(t, d.child.Wait(), "the driver must exit with 0 once its client is closed")
	})
	return d
}

func (d *driver) startProcess() {
	startSlots <- struct{}{}
	releaseSlot := sync.OnceFunc(func() { <-startSlots })
	defer time.AfterFunc(maxWarmupTime, releaseSlot)
	output, err := d.child.StdoutPipe()
	require.NoError(d.t, err)
	d.input, err = d.child.StdinPipe()
	require.NoError(d.t, err)
	require.NoError(d.t, d.child.Start())
	decoder := json.NewDecoder(output)
	require.NoError(d.t, decoder.Decode(&command.Result{}), "the driver must report its start")
	d.process = d.child.Process
	go d.readResults(decoder, releaseSlot)
}

func (d *driver) killProcess() {
	if d.process != nil {
		_ = d.process.Kill() // It fails only if the driver has exited.
		<-d.exited
		_, d.process = d.child.Wait(), nil
	}
}

func (d *driver) readResults(decoder *json.Decoder, releaseSlot func()) {
	defer close(d.exited)
	for {
		var result command.Result
		if decoder.Decode(&result) != nil {
			return
		}
		releaseSlot()
		if value, found := d.calls.LoadAndDelete(result.ID); found {
			finished := value.(*call)
			finished.result, finished.finishedAt = result, time.Now()
			close(finished.done)
		}
	}
}

func (d *driver) sendCommand(input command.Command) *call {
	if d.lastID == 0 {
		d.startProcess()
	}
	d.lastID++
	input.ID = d.lastID
	started := &call{driver: d, input: input, done: make(chan struct{})}
	d.calls.Store(input.ID, started)
	require.NoError(d.t, json.NewEncoder(d.input).Encode(input))
	return started
}

func (d *driver) createSession(ttl time.Duration, label string) *call {
	return d.sendCommand(command.Command{Operation: command.CreateSession, DurationMs: ttl.Milliseconds(), Text: label}).requireSuccess()
}

func (d *driver) sendQuery(operation command.Operation, path string) *call {
	return d.sendCommand(command.Command{Operation: operation, Paths: []string{path}})
}

func (d *driver) validateToken(path string, token int64) *call {
	return d.sendCommand(command.Command{Operation: command.ValidateToken, Paths: []string{path}, Token: token})
}

// callMethod starts an operation on the session, grant or watch that c created.
func (c *call) callMethod(operation command.Operation, paths ...string) *call {
	return c.callMethodWithText(operation, "", paths...)
}

func (c *call) callMethodWithText(operation command.Operation, text string, paths ...string) *call {
	return c.driver.sendCommand(command.Command{Operation: operation, Target: c.input.ID, Paths: paths, Text: text})
}

func (c *call) requireError(expected string) {
	c.driver.t.Helper()
	require.Equal(c.driver.t, expected, c.waitForResult().Error, "the error of %s", c.input.Operation)
}

func (c *call) waitForResult() command.Result {
	t := c.driver.t
	t.Helper()
	select {
	case <-c.done:
	case <-c.driver.exited:
		t.Fatalf("the driver exited during %s", c.input.Operation)
	case <-time.After(stepTimeout):
		t.Fatalf("%s has no result after %s", c.input.Operation, stepTimeout)
	}
	return c.result
}

func (c *call) requireSuccess() *call {
	c.driver.t.Helper()
	c.requireError("")
	return c
}

func (c *call) requireToken() int64 {
	c.driver.t.Helper()
	return c.requireSuccess().result.Token
}

func (c *call) requireDuration() time.Duration {
	c.driver.t.Helper()
	return time.Duration(c.requireSuccess().result.DurationMs) * time.Millisecond
}

func (c *call) getRemaining() time.Duration {
	c.driver.t.Helper()
	return c.callMethod(command.GetRemaining).requireDuration()
}
