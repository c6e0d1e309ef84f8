package cli

import (
	"io"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

func TestElectEndsItsOutputOneStopTimeoutBeforeItResigns(t *testing.T) {
	t.Parallel()
	record, releases := recordRequests(meridianv1.Operation_OPERATION_RELEASE)
	process := startCommand(t, record, "elect", "--stop-timeout", "1h", "ns/a", "value")
	process.readLine()
	require.NoError(t, process.Process.Signal(syscall.SIGTERM))
	_, err := io.ReadAll(process.stdout)
	require.NoError(t, err)
	require.Empty(t, releases)
	require.NoError(t, process.Process.Kill())
	process.requireExit(-1)
}

func TestElectWaitsBeforeItResignsByDefault(t *testing.T) {
	t.Parallel()
	record, releases := recordRequests(meridianv1.Operation_OPERATION_RELEASE)
	process := startCommand(t, record, "elect", "ns/a", "value")
	process.readLine()
	signaledAt := time.Now()
	require.NoError(t, process.Process.Signal(syscall.SIGTERM))
	<-releases
	require.GreaterOrEqual(t, time.Since(signaledAt), 500*time.Millisecond)
	process.requireExit(0)
}
