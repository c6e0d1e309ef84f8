package demo

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"syscall"
)

// Worker is a running worker process.
type Worker struct {
	name    string
	command *exec.Cmd
	lines   *bufio.Scanner
	output  io.Writer
}

// StartWorker starts a worker that connects to region. name precedes its lines in the output. Close kills it.
func (d *Deployment) StartWorker(ctx context.Context, region, name string, flags ...string) (*Worker, error) {
	settings, err := d.cluster.GetClientSettings(region)
	if err != nil {
		return nil, err
	}
	command := exec.CommandContext(ctx, d.workerBinary, append(flags, "-name="+name)...)
	command.Env = append(append(os.Environ(), settings.FormatEnvironment()...), "DATABASE_URL="+d.postgres.URL)
	command.Stderr = os.Stderr
	stdout, err := command.StdoutPipe()
	if err != nil {
		return nil, err
	}
	if err := command.Start(); err != nil {
		return nil, err
	}
	d.cleanups = append(d.cleanups, func() {
		_ = command.Process.Kill() // Fails only if the process has exited.
		_ = command.Wait()
	})
	return &Worker{name, command, bufio.NewScanner(stdout), d.output}, nil
}

// CopyOutputUntil prints the worker's lines, up to the first that starts with prefix.
func (w *Worker) CopyOutputUntil(prefix string) error {
	for w.lines.Scan() {
		fmt.Fprintf(w.output, "%-12s | %s\n", w.name, w.lines.Text())
		if strings.HasPrefix(w.lines.Text(), prefix) {
			return nil
		}
	}
	return fmt.Errorf("worker %s ended before it printed %q", w.name, prefix)
}

// Resume continues a worker that has stopped itself.
func (w *Worker) Resume() error { return w.command.Process.Signal(syscall.SIGCONT) }
