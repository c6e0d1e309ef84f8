package workload

import (
	"errors"
	"io"
	"os/exec"
)

// startWithPipes starts command, and returns its standard input and output.
func startWithPipes(command *exec.Cmd) (io.WriteCloser, io.Reader, error) {
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	if err := errors.Join(inputErr, outputErr); err != nil {
		return nil, nil, err
	}
	return input, output, command.Start()
}
