package supervisor

import (
	"encoding/json"
	"io"
	"syscall"
	"time"

	"github.com/cinderholt/meridian/internal/platform/clock"
)

// watchdogName is the watchdog's argv[0], and carries the version of these
// messages. It omits the product's name, so that killing every process with that
// name leaves the watchdog to end the command.
const watchdogName = "lock-watchdog-v1"

// instruction is a message from the supervisor to the watchdog. It sets either
// Signal and HasReachedCallerGroup, or the other fields. The end of the stream means that the lease is lost.
type instruction struct {
	Signal syscall.Signal
	// HasReachedCallerGroup says that the members of CallerGroup already have Signal.
	HasReachedCallerGroup bool
	// Deadline is absolute, so time spent in the pipe cannot extend it.
	Deadline clock.Instant
	TTL      time.Duration
	// CallerGroup is the process group in which the command starts. The zero value gives it a new one.
	CallerGroup callerGroup
	// IgnoreInterrupt starts the command with SIGINT ignored.
	IgnoreInterrupt bool
	// Arguments is the command, in the first instruction only. In the watchdog's argv, it would
	// match a pkill -f that is meant for the command. A JSON string cannot hold arbitrary bytes.
	Arguments [][]byte `json:",omitempty"`
}

// getTerminationTime returns when the command gets SIGTERM. Renewals are sent
// every TTL/5, so a reply may take 55% of the TTL (5.5 s by default).
func (i instruction) getTerminationTime() clock.Instant { return i.Deadline.Add(-i.TTL / 4) }

// getKillTime returns when the command gets SIGKILL. The margin covers
// pollInterval, scheduling delay and the kernel's teardown of the processes.
func (i instruction) getKillTime() clock.Instant { return i.Deadline.Add(-i.TTL / 10) }

// event is a message from the watchdog to the supervisor.
type event struct {
	// Group is the command's process ID, and so that of its own process group if it has one. It is 0 if the command did not start.
	Group int
	// Outcome is set in the last event, once the command's processes have ended.
	Outcome *outcome
}

type outcome struct {
	ExitStatus
	LeaseLost bool
	// NotStarted says that no launcher was told to execute the command.
	NotStarted bool
	StartError *StartError
}

// receiveMessages decodes reader into a channel, which closes at the first error.
func receiveMessages[Message any](reader io.Reader) <-chan Message {
	messages := make(chan Message)
	go func() {
		defer close(messages)
		decoder := json.NewDecoder(reader)
		for {
			var message Message
			if decoder.Decode(&message) != nil {
				return
			}
			messages <- message
		}
	}()
	return messages
}
