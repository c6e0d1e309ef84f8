package cli

import (
	"bufio"
	"context"
	"io"
	"net"
	"os"
	"os/exec"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol"
)

const (
	runAsCommandVariable = "MERIDIAN_TEST_RUN_AS_COMMAND"
	// mockToken is not representable as a JSON number.
	mockToken     = 9007199254740993
	mockTokenText = "9007199254740993"
)

// TestMain lets the test binary act as the meridian command.
func TestMain(m *testing.M) {
	if os.Getenv(runAsCommandVariable) != "" {
		os.Exit(Run(os.Args[1:]))
	}
	m.Run()
}

// requestHandler modifies a successful response. Its calls are serialized.
type requestHandler func(request *meridianv1.Request, response *meridianv1.Response)

// startMockGateway returns the address of a gateway that answers with handle.
func startMockGateway(t *testing.T, handle requestHandler) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	serveMockListener(t, listener, handle)
	return listener.Addr().String()
}

func serveMockListener(t *testing.T, listener net.Listener, handle requestHandler) {
	var server sync.WaitGroup
	t.Cleanup(func() {
		listener.Close()
		server.Wait()
	})
	server.Go(func() {
		for {
			connection, err := listener.Accept()
			if err != nil {
				return
			}
			serveMockConnection(connection, handle)
		}
	})
}

func serveMockConnection(connection net.Conn, handle requestHandler) {
	defer connection.Close()
	if protocol.ReadPreface(connection, protocol.ClientMagic) != nil || protocol.WritePreface(connection, protocol.ClientMagic) != nil {
		return
	}
	frames := protocol.NewFrameReader(connection, protocol.MaxFrameSize)
	for {
		var frame meridianv1.RequestFrame
		if payload, err := frames.ReadFrame(); err != nil || frame.UnmarshalVT(payload) != nil {
			return
		}
		for _, request := range frame.Requests {
			response := &meridianv1.Response{Id: request.Id, Token: mockToken, Incarnation: 1, ValidityMs: 10_000, Renewals: []uint64{1}}
			if err := protocol.ValidateRequest(request); err != nil {
				response.Status, response.Message = meridianv1.Status_STATUS_INVALID_ARGUMENT, err.Error()
			} else if request.Operation == meridianv1.Operation_OPERATION_PING {
				response.Message = "east"
			} else if handle != nil {
				handle(request, response)
			}
			_, _ = connection.Write(protocol.AppendFrame(nil, protocol.AppendItem(nil, response)))
		}
	}
}

type commandProcess struct {
	*exec.Cmd
	t      *testing.T
	stdout *bufio.Reader
	stderr strings.Builder
}

// newCommandProcess prepares `meridian args...` with its own mock gateway.
func newCommandProcess(t *testing.T, handle requestHandler, args ...string) *commandProcess {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	process := &commandProcess{Cmd: exec.CommandContext(ctx, os.Args[0], args...), t: t}
	process.Env = []string{
		runAsCommandVariable + "=1", "PATH=" + os.Getenv("PATH"), "GORACE=atexit_sleep_ms=0", "GOCOVERDIR=" + t.TempDir(),
		endpointsVariable + "=" + startMockGateway(t, handle),
	}
	return process
}

// startCommand starts a newCommandProcess, and captures its output.
func startCommand(t *testing.T, handle requestHandler, args ...string) *commandProcess {
	process := newCommandProcess(t, handle, args...)
	stdout, err := process.StdoutPipe()
	require.NoError(t, err)
	process.stdout, process.Stderr = bufio.NewReader(stdout), &process.stderr
	require.NoError(t, process.Start())
	return process
}

func (p *commandProcess) readLine() string {
	line, err := p.stdout.ReadString('\n')
	require.NoError(p.t, err)
	return strings.TrimSuffix(line, "\n")
}

// requireExit returns the unread stdout followed by stderr.
func (p *commandProcess) requireExit(expectedCode int) string {
	p.t.Helper()
	stdout, err := io.ReadAll(p.stdout)
	require.NoError(p.t, err)
	_ = p.Wait()
	output := string(stdout) + p.stderr.String()
	require.Equal(p.t, expectedCode, p.ProcessState.ExitCode(), "%v: %s", p.Args[1:], output)
	return output
}

// runCommandLine runs a command whose arguments contain no spaces.
func runCommandLine(t *testing.T, handle requestHandler, commandLine string, expectedCode int) string {
	t.Helper()
	return startCommand(t, handle, strings.Fields(commandLine)...).requireExit(expectedCode)
}

// recordRequests returns a handler that records the requests with operation.
func recordRequests(operation meridianv1.Operation) (requestHandler, chan *meridianv1.Request) {
	requests := make(chan *meridianv1.Request, 100)
	return func(request *meridianv1.Request, _ *meridianv1.Response) {
		if request.Operation == operation {
			requests <- request
		}
	}, requests
}
