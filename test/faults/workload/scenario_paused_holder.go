package workload

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"syscall"

	"github.com/cinderholt/meridian/fence"
	"github.com/cinderholt/meridian/test/history"
)

// A holder process reads a holderTask and then a balance from its input, and
// writes records to its output. The ledger lives in the parent, which takes a
// successful Acquire as the request to read it, and a LedgerWrite as the request
// to write it.
type holderTask struct {
	Config                  Config
	Region, Namespace, Path string
}

// RunHolderProcess acquires a lock and deposits 1 without checking that its
// grant is still valid, as a process does that pauses just after that check.
func RunHolderProcess(ctx context.Context, input io.Reader, output io.Writer) error {
	decoder := json.NewDecoder(input)
	var task holderTask
	if err := decoder.Decode(&task); err != nil {
		return fmt.Errorf("read the holder's task: %w", err)
	}
	w := &Workload{config: task.Config, writeRecord: func(record *history.Record) { fmt.Fprintln(output, record) }}
	connection, err := w.connectClient(ctx, task.Config.Endpoints[task.Region])
	if err != nil {
		return err
	}
	defer connection.Close()
	held, err := w.newReader(connection, "holder", task.Namespace).newSession(task.Config.MaxTTL).tryLocks(ctx, task.Path)
	if err != nil {
		return err
	}
	defer held.finish(ctx)
	write := held.startRecord(history.LedgerWrite, held.grant.Token(), task.Path)
	if err := decoder.Decode(&write.Balance); err != nil {
		return fmt.Errorf("read the balance: %w", err)
	}
	write.Balance++
	w.writeRecord(write)
	return nil
}

// pauseHolderProcess stops a holder with SIGSTOP between its read and its write,
// until a successor has written. It completes if the ledger rejects the late write.
func (s *scenario) pauseHolderProcess(ctx context.Context) error {
	task := holderTask{Config: s.config, Region: s.region, Namespace: s.namespace, Path: s.path}
	task.Config.Name, task.Config.MaxTTL = s.newID(), min(s.config.MaxTTL, maxScenarioTTL)
	// The process is never killed, which would lose records. Its calls have timeouts.
	command := exec.Command(s.config.HolderCommand[0], s.config.HolderCommand[1:]...)
	input, output, err := startWithPipes(command)
	if err != nil {
		return err
	}
	encoder, decoder := json.NewEncoder(input), json.NewDecoder(output)
	err = encoder.Encode(task)
	isRejected := false
	for record := new(history.Record); decoder.Decode(record) == nil; record = new(history.Record) {
		if record.Kind == history.LedgerWrite {
			isRejected = errors.Is(s.writeBalance(s.path, record.Token, record.Balance), fence.ErrStaleToken)
			continue
		}
		s.writeRecord(record)
		if record.Kind == history.Acquire && record.Outcome == history.OK {
			balance, readErr := s.ledger.readBalance(s.path, record.Token)
			err = errors.Join(readErr, s.replacePausedHolder(ctx, command.Process), encoder.Encode(balance))
		}
	}
	if err := errors.Join(err, command.Wait()); err != nil || isRejected {
		return err
	}
	return fmt.Errorf("%w: the ledger accepted the write of a replaced holder of %s", errViolation, s.path)
}

func (s *scenario) replacePausedHolder(ctx context.Context, process *os.Process) (err error) {
	if err := process.Signal(syscall.SIGSTOP); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, process.Signal(syscall.SIGCONT)) }()
	held, err := s.openSession(s.connection, "successor").waitForLocks(ctx, s.path)
	if err != nil {
		return err
	}
	defer held.finish(ctx)
	return held.incrementBalance(func() {})
}
