package workload

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"strings"
	"sync"
	"time"

	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/observability/clusterstatus"
)

const exitCodeLocked = 75

// errUnconfirmedRelease is the best outcome of a release by the CLI or an elector.
var errUnconfirmedRelease = errors.New("the caller does not confirm its release")

// cliCaller runs `meridian lock` or `meridian get` for each call.
type cliCaller struct {
	worker *callerWorker
	binary string
}

func newCLICaller(worker *callerWorker) (caller, error) {
	return cliCaller{worker, worker.config.Binary}, nil
}

func (cliCaller) mayRestart() bool { return true }

func (cliCaller) close() {}

// newCommand passes the deadline of ctx as --timeout.
func (c cliCaller) newCommand(ctx context.Context, subcommand string, arguments ...string) *exec.Cmd {
	deadline, _ := ctx.Deadline()
	command := exec.Command(c.binary, subcommand, "--timeout", max(time.Until(deadline), time.Millisecond).String())
	command.Args, command.Env = append(command.Args, arguments...), c.worker.formatEnvironment()
	return command
}

func (c cliCaller) getLock(ctx context.Context, path string) (*client.LockState, error) {
	output, err := c.newCommand(ctx, "get", "--json", path).Output()
	if err != nil {
		return nil, err
	}
	var lock clusterstatus.Lock
	err = json.Unmarshal(output, &lock)
	return &client.LockState{Name: c.worker.trimNamespace(lock.Path), Held: lock.Held, Token: lock.Token, Value: []byte(lock.Value), Label: lock.Label}, err
}

func (c cliCaller) acquireLock(ctx context.Context, path, value string, wait bool) (grant, error) {
	command := c.newCommand(ctx, "lock", fmt.Sprint("--try=", !wait), "--ttl", c.worker.ttl.String(), "--label", value, path,
		"--", "sh", "-c", `echo "$MERIDIAN_TOKEN"; exec cat`)
	var diagnostics strings.Builder
	command.Stderr = &diagnostics
	input, output, err := startWithPipes(command)
	if err != nil {
		return nil, err
	}
	held := &cliGrant{input: input, output: bufio.NewReader(output), waitForExit: sync.OnceValue(command.Wait)}
	if _, err := fmt.Fscanln(held.output, &held.token); err == nil {
		return held, nil
	}
	if err = held.Release(ctx); command.ProcessState.ExitCode() == exitCodeLocked {
		err = client.ErrLocked
	}
	return nil, fmt.Errorf("%w: %s", err, &diagnostics)
}

// cliGrant is a supervised command that echoes its input. The grant counts as
// valid for as long as the command runs, whatever its supervisor believes.
type cliGrant struct {
	token       int64
	input       io.WriteCloser
	output      *bufio.Reader
	waitForExit func() error
}

func (g *cliGrant) Token() int64 { return g.token }

// Remaining promises only the present instant, because a command is not told its deadline.
func (g *cliGrant) Remaining() time.Duration {
	if _, err := fmt.Fprintln(g.input); err == nil {
		if _, err := g.output.ReadByte(); err == nil {
			return time.Nanosecond
		}
	}
	_ = g.waitForExit() // The command was terminated.
	return 0
}

func (g *cliGrant) Release(context.Context) error {
	g.input.Close()
	if err := g.waitForExit(); err != nil {
		return err
	}
	return errUnconfirmedRelease
}
