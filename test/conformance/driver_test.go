package conformance_test

import (
	"encoding/json"
	"os"
	"os/exec"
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
	encoder *json.Encoder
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

func startDriver(t *testing.T, arguments, environment []string) *driver {
	child := exec.Command(arguments[0], arguments[1:]...)
	child.Env, child.Stderr = append(os.Environ(), environment...), t.Output()
	input, err := child.StdinPipe()
	require.NoError(t, err)
	output, err := child.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, child.Start())

	d := &driver{t: t, process: child.Process, encoder: json.NewEncoder(input), exited: make(chan struct{})}
	go d.readResults(json.NewDecoder(output))
	t.Cleanup(func() {
		input.Close()
		defer time.AfterFunc(stepTimeout, func() { _ = d.process.Kill() }).Stop()
		<-d.exited
		require.NoError(t, child.Wait(), "the driver must exit with 0 once its client is closed")
	})
	return d
}

func (d *driver) readResults(decoder *json.Decoder) {
	defer close(d.exited)
	for {
		var result command.Result
		if decoder.Decode(&result) != nil {
			return
		}
		if value, found := d.calls.LoadAndDelete(result.ID); found {
			finished := value.(*call)
			finished.result, finished.finishedAt = result, time.Now()
			close(finished.done)
		}
	}
}

func (d *driver) sendCommand(input command.Command) *call {
	d.lastID++
	input.ID = d.lastID
	started := &call{driver: d, input: input, done: make(chan struct{})}
	d.calls.Store(input.ID, started)
	require.NoError(d.t, d.encoder.Encode(input))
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
	t := c.driver.t
	t.Helper()
	select {
	case <-c.done:
		require.Equal(t, expected, c.result.Error, "the error of %s", c.input.Operation)
	case <-c.driver.exited:
		t.Fatalf("the driver exited during %s", c.input.Operation)
	case <-time.After(stepTimeout):
		t.Fatalf("%s has no result after %s", c.input.Operation, stepTimeout)
	}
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
