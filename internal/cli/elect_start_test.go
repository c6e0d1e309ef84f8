package cli

import (
	"bufio"
	"os"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/creack/pty"
	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

func TestElectPrintsAShortTermOnlyAfterARenewal(t *testing.T) {
	t.Parallel()
	var isRenewed atomic.Bool
	process := newCommandProcess(t, func(request *meridianv1.Request, response *meridianv1.Response) {
		switch request.Operation {
		case meridianv1.Operation_OPERATION_ACQUIRE:
			response.ValidityMs = 1000
		case meridianv1.Operation_OPERATION_RENEW:
			isRenewed.Store(true)
		}
	}, "elect", "ns/a", "value")
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer reader.Close()
	process.Stdout, process.stdout = writer, bufio.NewReader(reader)
	require.NoError(t, process.Start())
	require.NoError(t, writer.Close())
	process.readLine()
	require.True(t, isRenewed.Load())
	require.NoError(t, process.Process.Kill())
	require.Error(t, process.Wait())
}

func TestElectKeepsTheElectionUntilItsTerminalEnds(t *testing.T) {
	t.Parallel()
	recordRelease, releases := recordRequests(meridianv1.Operation_OPERATION_RELEASE)
	process := newCommandProcess(t, recordRelease, "elect", "ns/a", "value")
	terminal, err := pty.Start(process.Cmd)
	require.NoError(t, err)
	defer terminal.Close()
	process.stdout = bufio.NewReader(terminal)
	process.readLine()
	require.NoError(t, process.Process.Signal(syscall.SIGTERM))
	require.NoError(t, process.Wait())
	require.Empty(t, releases, "the election must be left to expire")
}
