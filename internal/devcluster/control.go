package devcluster

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"time"

	"github.com/cinderholt/meridian/internal/devcluster/wanproxy"
)

const (
	controlVersion        = 1
	maxControlRequestSize = 64 << 10
	// controlTimeout covers the longest command, a restart.
	controlTimeout = nodeStopTimeout + listenTimeout + 10*time.Second
)

// Action selects what a Command does.
type Action string

// Each action calls the Cluster method of the same name, except that
// ActionRestartWiped calls WipeDisk between the two halves of a restart, and
// ActionReboot calls EmulateReboot there.
const (
	ActionGetClientSettings Action = "get-client-settings"
	ActionListNodes         Action = "list-nodes"
	ActionPartition         Action = "partition"
	ActionCut               Action = "cut"
	ActionCutOneWay         Action = "cut-one-way"
	ActionSlow              Action = "slow"
	ActionHeal              Action = "heal"
	ActionKill              Action = "kill"
	ActionPause             Action = "pause"
	ActionResume            Action = "resume"
	ActionRestart           Action = "restart"
	ActionRestartWiped      Action = "restart-wiped"
	ActionReboot            Action = "reboot"
)

// Command is a request from another process to a running cluster.
type Command struct {
	Action Action
	// Targets holds the method's node or site arguments.
	Targets []string
	// Conditions is for ActionSlow.
	Conditions wanproxy.Conditions
}

// Result holds the return values of a Command.
type Result struct {
	ClientSettings ClientSettings
	Nodes          []NodeInfo
}

// A control connection carries one JSON request and one JSON response.
type controlRequest struct {
	Version int
	Command Command
}

type controlResponse struct {
	Error  string
	Result Result
}

// ServeControl accepts SendCommand calls from processes of the same user. The
// caller must call the returned function, which ends that, before Stop.
func (c *Cluster) ServeControl() (stopServing func(), err error) {
	listener, err := listenOnControlSocket(c.paths)
	if err != nil {
		return nil, fmt.Errorf("create control socket: %w", err)
	}
	ctx, cancel := context.WithCancel(context.Background())
	var goroutines sync.WaitGroup
	goroutines.Go(func() {
		for ctx.Err() == nil {
			if connection, err := listener.Accept(); err == nil {
				goroutines.Go(func() { c.serveControlConnection(ctx, connection) })
			} else {
				time.Sleep(retryInterval)
			}
		}
	})
	return func() {
		cancel()
		listener.Close()
		os.Remove(getControlSocketPath(c.paths))
		goroutines.Wait()
	}, nil
}

// limitConnection closes connection when the returned context ends.
func limitConnection(ctx context.Context, connection net.Conn) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithTimeout(ctx, controlTimeout)
	context.AfterFunc(ctx, func() { connection.Close() })
	return ctx, cancel
}

func (c *Cluster) serveControlConnection(ctx context.Context, connection net.Conn) {
	ctx, cancel := limitConnection(ctx, connection)
	defer cancel()
	var request controlRequest
	var response controlResponse
	err := json.NewDecoder(io.LimitReader(connection, maxControlRequestSize)).Decode(&request)
	if err == nil && request.Version != controlVersion {
		err = fmt.Errorf("control protocol version (%d) must be %d: use the binary that started the cluster", request.Version, controlVersion)
	}
	if err == nil {
		response.Result, err = c.executeCommand(ctx, request.Command)
	}
	if err != nil {
		response.Error = err.Error()
	}
	_ = json.NewEncoder(connection).Encode(response) // The sender reports a missing response.
}

func (c *Cluster) executeCommand(ctx context.Context, command Command) (result Result, err error) {
	var pair [2]string
	copy(pair[:], command.Targets)
	switch command.Action {
	case ActionGetClientSettings:
		result.ClientSettings, err = c.GetClientSettings(pair[0])
	case ActionListNodes:
		result.Nodes = c.ListNodes()
	case ActionPartition:
		err = c.Partition(command.Targets...)
	case ActionCut:
		err = c.Cut(pair[0], pair[1])
	case ActionCutOneWay:
		err = c.CutOneWay(pair[0], pair[1])
	case ActionSlow:
		err = c.Slow(pair[0], pair[1], command.Conditions)
	case ActionHeal:
		c.Heal()
	case ActionKill:
		err = c.Kill(command.Targets...)
	case ActionPause:
		err = c.Pause(command.Targets...)
	case ActionResume:
		err = c.Resume(command.Targets...)
	case ActionRestart:
		err = c.Restart(ctx, command.Targets...)
	case ActionRestartWiped:
		err = c.restartAround(ctx, c.WipeDisk, command.Targets)
	case ActionReboot:
		err = c.restartAround(ctx, c.EmulateReboot, command.Targets)
	default:
		err = fmt.Errorf("unknown action %q", command.Action)
	}
	return result, err
}

// restartAround calls injectFault while the targets are stopped.
func (c *Cluster) restartAround(ctx context.Context, injectFault func(targets ...string) error, targets []string) error {
	if err := c.Terminate(targets...); err != nil {
		return err
	}
	return errors.Join(injectFault(targets...), c.StartNodes(ctx, targets...))
}

// SendCommand executes command in the cluster that is running in dataDirectory.
func SendCommand(ctx context.Context, dataDirectory string, command Command) (Result, error) {
	paths, err := newLayout(dataDirectory)
	if err != nil {
		return Result{}, err
	}
	connection, err := openControlSocket(paths, net.Dial)
	if errors.Is(err, syscall.ENOENT) || errors.Is(err, syscall.ECONNREFUSED) {
		return Result{}, fmt.Errorf("no dev cluster is running in %s: start one with `meridian dev`, or pass its --data-dir", paths)
	}
	if err != nil {
		return Result{}, fmt.Errorf("connect to the dev cluster in %s: %w", paths, err)
	}
	_, cancel := limitConnection(ctx, connection)
	defer cancel()
	if err := json.NewEncoder(connection).Encode(controlRequest{controlVersion, command}); err != nil {
		return Result{}, fmt.Errorf("send %s to the dev cluster in %s: %w", command.Action, paths, err)
	}
	var response controlResponse
	if err := json.NewDecoder(connection).Decode(&response); err != nil {
		return Result{}, fmt.Errorf("read the response of the dev cluster in %s: %w", paths, err)
	}
	if response.Error != "" {
		return Result{}, errors.New(response.Error)
	}
	return response.Result, nil
}
