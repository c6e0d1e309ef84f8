// Command godriver is the conformance driver of the Go client.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"log"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/test/conformance/command"
)

var errorNames = map[error]string{
	client.ErrLocked:             "LOCKED",
	client.ErrLockLost:           "LOCK_LOST",
	client.ErrNotHeld:            "NOT_HELD",
	client.ErrUnavailable:        "UNAVAILABLE",
	client.ErrInvalidArgument:    "INVALID_ARGUMENT",
	client.ErrNotFound:           "NOT_FOUND",
	client.ErrPermissionDenied:   "PERMISSION_DENIED",
	client.ErrFailedPrecondition: "FAILED_PRECONDITION",
	client.ErrResourceExhausted:  "RESOURCE_EXHAUSTED",
	client.ErrHandover:           "HANDOVER",
	client.ErrShutdownTimeout:    "SHUTDOWN_TIMEOUT",
	client.ErrClosed:             "CLOSED",
	context.Canceled:             "CANCELED",
}

type watchReader = func() (*client.LockState, error, bool)

type driver struct {
	client *client.Client
	// objects and cancelFunctions are keyed by command ID.
	objects, cancelFunctions sync.Map
}

func main() {
	if err := serveCommands(); err != nil {
		log.Fatal(err)
	}
}

func serveCommands() error {
	config, err := client.ConfigFromEnvironment()
	if err != nil {
		return err
	}
	config.LookupHost = func(ctx context.Context, host string) ([]string, error) {
		if host == command.HangingHost {
			<-ctx.Done()
			return nil, ctx.Err()
		}
		return strings.Split(os.Getenv(command.HostAddressesVariable), ","), nil
	}
	fmt.Println("{}")
	var d driver
	if d.client, err = client.Connect(context.Background(), config, client.WithWaitForAvailability()); err != nil {
		return err
	}
	for decoder := json.NewDecoder(os.Stdin); decoder.More(); {
		var input command.Command
		if err := decoder.Decode(&input); err != nil {
			return err
		}
		ctx, cancel := context.WithCancel(context.Background())
		d.cancelFunctions.Store(input.ID, cancel)
		go func() {
			result := command.Result{ID: input.ID}
			if err := d.executeCommand(ctx, input, &result); err != nil {
				result.Error = getErrorName(err)
			}
			// A file serializes writes, and an encoder makes one per value.
			if err := json.NewEncoder(os.Stdout).Encode(result); err != nil {
				log.Fatal(err)
			}
		}()
	}
	return d.client.Close()
}

func getErrorName(err error) string {
	for sentinel, name := range errorNames {
		if errors.Is(err, sentinel) {
			return name
		}
	}
	return err.Error()
}

func (d *driver) executeCommand(ctx context.Context, input command.Command, result *command.Result) (err error) {
	target, _ := d.objects.Load(input.Target)
	session, _ := target.(*client.Session)
	grant, _ := target.(*client.Grant)
	leadership := &client.Leadership{Grant: grant}

	var output any
	switch input.Operation {
	case command.CreateSession:
		output, err = d.createSession(input)
	case command.CloseSession:
		return session.Close(ctx)
	case command.Acquire:
		output, err = session.AcquireAll(ctx, input.Paths, listCallOptions(input)...)
	case command.TryAcquire:
		output, err = session.TryAcquireAll(ctx, input.Paths, listCallOptions(input)...)
	case command.Campaign:
		if leadership, err = session.Campaign(ctx, input.Paths[0], []byte(input.Text)); err == nil {
			output = leadership.Grant
		}
	case command.Cancel:
		cancel, _ := d.cancelFunctions.Load(input.Target)
		cancel.(context.CancelFunc)()
	case command.Release:
		if input.Text != "" {
			return leadership.ResignTo(ctx, input.Text)
		}
		return grant.Release(ctx)
	case command.Proclaim:
		return leadership.Proclaim(ctx, []byte(input.Text))
	case command.GetRemaining:
		output = target.(lease).Remaining()
	case command.WaitForEnd:
		<-target.(lease).Context().Done()
		return context.Cause(target.(lease).Context())
	case command.Get:
		output, err = d.client.Get(ctx, input.Paths[0])
	case command.ValidateToken:
		output, err = d.client.ValidateToken(ctx, input.Paths[0], input.Token, listCallOptions(input)...)
	case command.Watch:
		output, _ = iter.Pull2(d.client.Watch(ctx, input.Paths[0]))
	case command.ReadWatch:
		output, err, _ = target.(watchReader)()
	case command.WatchPrefix:
		output, _ = iter.Pull2(d.client.WatchPrefix(ctx, input.Paths[0]))
	case command.ReadPrefix:
		output, err, _ = target.(func() (*client.PrefixUpdate, error, bool))()
	default:
		output, err = d.executeElectorCommand(ctx, input, target)
	}
	if err != nil {
		return err
	}
	d.objects.Store(input.ID, output)
	switch output := output.(type) {
	case *client.Grant:
		result.Token, result.Slot = output.Token(), output.Slot()
	case *term:
		result.Token, result.Text = output.Token(), output.election
	case *client.LockState:
		result.Token, result.Text, result.Label = output.Token, string(output.Value), output.Label
		result.Stale, result.HolderCount = output.Stale, int(output.HolderCount)
	case *client.PrefixUpdate:
		result.Text, result.Stale = formatPrefixUpdate(output), output.Stale
	case time.Duration:
		result.DurationMs = output.Milliseconds()
	}
	return nil
}

func listCallOptions(input command.Command) []client.CallOption {
	options := []client.CallOption{client.WithMinHold(time.Duration(input.DurationMs) * time.Millisecond)}
	if input.Shared {
		options = append(options, client.WithShared())
	}
	if input.Permits != 0 {
		options = append(options, client.WithPermits(input.Permits))
	}
	return options
}

func (d *driver) createSession(input command.Command) (*client.Session, error) {
	options := []client.SessionOption{client.WithTTL(time.Duration(input.DurationMs) * time.Millisecond), client.WithLabel(input.Text)}
	if input.ReleaseOnExit {
		options = append(options, client.WithReleaseOnExit())
	}
	return d.client.NewSession(options...)
}

func formatPrefixUpdate(update *client.PrefixUpdate) string {
	var parts []string
	if update.Restart {
		parts = append(parts, "restart")
	}
	for _, state := range update.Locks {
		parts = append(parts, fmt.Sprintf("%s=%d", state.Name, state.Token))
	}
	if update.Complete {
		parts = append(parts, "complete")
	}
	return strings.Join(parts, ",")
}
