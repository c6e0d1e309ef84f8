package workload

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"sync"
	"time"

	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/test/conformance/command"
)

// unabortableOperations may continue after a Cancel, so their results are not awaited.
var unabortableOperations = []command.Operation{command.Release, command.ReadWatch, command.ReadTerm}

// driverCaller operates the client of another language through its conformance driver.
type driverCaller struct {
	worker *callerWorker
	// sessionID is the session of every waiting acquisition.
	sessionID int
	// exitError is set once exited is closed.
	exitError error
	exited    chan struct{}
	results   sync.Map // command ID -> chan command.Result

	mutex  sync.Mutex
	input  io.WriteCloser
	lastID int
}

func newDriverCaller(worker *callerWorker) (caller, error) {
	process := exec.Command(worker.config.Drivers[worker.callerKind])
	process.Env = worker.formatEnvironment()
	c := &driverCaller{worker: worker}
	err := c.startProcess(process, os.Stderr)
	if err != nil {
		return nil, err
	}
	c.sessionID, err = c.createSession(worker.label)
	return c, err
}

// startProcess copies the standard error of process to log, and also its standard output from
// the first byte that is not a result. A JVM reports a crash on standard output.
func (c *driverCaller) startProcess(process *exec.Cmd, log io.Writer) error {
	diagnostics := &tailWriter{destination: log}
	process.Stderr = diagnostics
	input, output, err := startWithPipes(process)
	if err != nil {
		return err
	}
	c.input, c.exited = input, make(chan struct{})
	go func() {
		defer close(c.exited)
		decoder := json.NewDecoder(output)
		readErr := c.readResults(decoder)
		input.Close() // A driver that still runs after invalid output exits at the end of its input.
		_, _ = io.Copy(diagnostics, io.MultiReader(decoder.Buffered(), output))
		_ = process.Wait() // An early exit fails the liveness check, with exitError.
		c.exitError = fmt.Errorf("the conformance driver has exited (PID %d, %s; reading results: %w; last output: %q)",
			process.Process.Pid, process.ProcessState, readErr, diagnostics.getTail())
	}()
	return nil
}

func (w *Workload) listDrivers() (drivers []*driverCaller) {
	for _, worker := range w.callerWorkers {
		if driver, isDriver := worker.caller.(*driverCaller); isDriver {
			drivers = append(drivers, driver)
		}
	}
	return drivers
}

// readResults returns the first error of decoder.
func (c *driverCaller) readResults(decoder *json.Decoder) error {
	for {
		var result command.Result
		if err := decoder.Decode(&result); err != nil {
			return err
		}
		if results, isAwaited := c.results.LoadAndDelete(result.ID); isAwaited {
			results.(chan command.Result) <- result
		}
	}
}

func (*driverCaller) mayRestart() bool { return true }

func (c *driverCaller) close() {
	c.input.Close()
	<-c.exited
}

func (c *driverCaller) sendCommand(input command.Command) (id int, results chan command.Result) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.lastID++
	input.ID, results = c.lastID, make(chan command.Result, 1)
	c.results.Store(input.ID, results)
	_ = json.NewEncoder(c.input).Encode(input) // It fails only if the driver has exited.
	return input.ID, results
}

// executeCommand aborts the command when ctx ends. It still awaits the result of
// an acquisition, which may be a grant.
func (c *driverCaller) executeCommand(ctx context.Context, input command.Command) (result command.Result, err error) {
	id, results := c.sendCommand(input)
	defer context.AfterFunc(ctx, func() { c.sendCommand(command.Command{Operation: command.Cancel, Target: id}) })()
	var timeout <-chan struct{}
	if slices.Contains(unabortableOperations, input.Operation) {
		timeout = ctx.Done()
	}
	select {
	case result = <-results:
	case <-timeout:
		return result, ctx.Err()
	case <-c.exited:
		return result, c.exitError
	}
	switch result.Error {
	case "":
		return result, nil
	case "LOCKED":
		return result, client.ErrLocked
	}
	return result, errors.New(result.Error)
}

func (c *driverCaller) createSession(label string) (id int, err error) {
	result, err := c.executeCommand(context.Background(), command.Command{Operation: command.CreateSession, DurationMs: c.worker.ttl.Milliseconds(), Text: label})
	return result.ID, err
}

func (c *driverCaller) getLock(ctx context.Context, path string) (*client.LockState, error) {
	result, err := c.executeCommand(ctx, command.Command{Operation: command.Get, Paths: []string{path}})
	return c.convertResult(path, result), err
}

func (c *driverCaller) convertResult(path string, result command.Result) *client.LockState {
	return &client.LockState{Name: c.worker.trimNamespace(path), Held: result.Token != 0, Token: result.Token, Value: []byte(result.Text), Label: result.Label, Stale: result.Stale}
}

func (c *driverCaller) watchLock(ctx context.Context, path string) stateSequence {
	return func(yield func(*client.LockState, error) bool) {
		watch, err := c.executeCommand(ctx, command.Command{Operation: command.Watch, Paths: []string{path}})
		defer c.sendCommand(command.Command{Operation: command.Cancel, Target: watch.ID})
		for err == nil {
			var result command.Result
			result, err = c.executeCommand(ctx, command.Command{Operation: command.ReadWatch, Target: watch.ID})
			if err == nil && !yield(c.convertResult(path, result), nil) {
				return
			}
		}
		yield(nil, err)
	}
}

func (c *driverCaller) acquireLock(ctx context.Context, path, value string, wait bool) (_ grant, err error) {
	input := command.Command{Operation: command.Campaign, Target: c.sessionID, Paths: []string{path}, Text: value}
	if !wait { // tryAcquire takes no value, so a new session has it as its label.
		input.Operation = command.TryAcquire
		if input.Target, err = c.createSession(value); err != nil {
			return nil, err
		}
	}
	result, err := c.executeCommand(ctx, input)
	return driverGrant{c, result}, err
}

// waitInNewSession acquires path outside the session that the random load's forced releases can end.
func (c *driverCaller) waitInNewSession(ctx context.Context, path, value string) (grant, error) {
	sessionID, err := c.createSession(c.worker.label)
	if err != nil {
		return nil, err
	}
	result, err := c.executeCommand(ctx, command.Command{Operation: command.Campaign, Target: sessionID, Paths: []string{path}, Text: value})
	return driverGrant{c, result}, err
}

type driverGrant struct {
	caller      *driverCaller
	acquisition command.Result
}

func (g driverGrant) Token() int64 { return g.acquisition.Token }

// Remaining subtracts the millisecond by which the driver rounds up.
func (g driverGrant) Remaining() time.Duration {
	result, _ := g.caller.executeCommand(context.Background(), command.Command{Operation: command.GetRemaining, Target: g.acquisition.ID}) // An error leaves 0.
	return time.Duration(max(result.DurationMs-1, 0)) * time.Millisecond
}

func (g driverGrant) Release(ctx context.Context) error {
	_, err := g.caller.executeCommand(ctx, command.Command{Operation: command.Release, Target: g.acquisition.ID})
	return err
}
