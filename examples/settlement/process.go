package main

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
)

// workerLauncher starts the worker processes of one demonstration.
type workerLauncher struct {
	binary      string
	environment []string
	output      io.Writer
}

type workerProcess struct {
	name    string
	command *exec.Cmd
	lines   *bufio.Scanner
	output  io.Writer
}

func (l workerLauncher) startWorker(ctx context.Context, name string, flags ...string) (*workerProcess, error) {
	command := exec.CommandContext(ctx, l.binary, append(flags, "-name="+name)...)
	command.Env, command.Stderr = append(os.Environ(), l.environment...), os.Stderr
	stdout, err := command.StdoutPipe()
	if err != nil {
		return nil, err
	}
	return &workerProcess{name, command, bufio.NewScanner(stdout), l.output}, command.Start()
}

// copyOutputUntil prints the worker's lines, up to the first that starts with prefix.
func (w *workerProcess) copyOutputUntil(prefix string) error {
	for w.lines.Scan() {
		fmt.Fprintf(w.output, "%-5s | %s\n", w.name, w.lines.Text())
		if strings.HasPrefix(w.lines.Text(), prefix) {
			return nil
		}
	}
	return fmt.Errorf("worker %s ended before it printed %q", w.name, prefix)
}

func (w *workerProcess) killProcess() {
	_ = w.command.Process.Kill() // Fails only if the process has exited.
	_ = w.command.Wait()
}
