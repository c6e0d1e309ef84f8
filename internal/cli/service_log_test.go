package cli

import (
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/devcluster"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/testutil/polltest"
)

// openUnreadPipe returns a full pipe, whose reader is open or closed.
func openUnreadPipe(t *testing.T, isClosed bool) *os.File {
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = reader.Close(), writer.Close() })
	require.NoError(t, writer.SetWriteDeadline(time.Now().Add(time.Second)))
	_, err = writer.Write(make([]byte, 4<<20))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	if isClosed {
		require.NoError(t, reader.Close())
	}
	return writer
}

// requireService runs `meridian args...` until it has answered sendRequest at address, and stops it.
func requireService(t *testing.T, stderr *os.File, network, address string, sendRequest func(io.Writer), args ...string) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	process := exec.CommandContext(ctx, os.Args[0], args...)
	process.Env, process.Stderr = []string{runAsCommandVariable + "=1", "RUNTIME_DIRECTORY=" + t.TempDir()}, stderr
	require.NoError(t, process.Start())
	polltest.WaitUntil(t, 30*time.Second, func() bool {
		conn, err := net.Dial(network, address)
		if err == nil {
			defer conn.Close()
			require.NoError(t, conn.SetDeadline(time.Now().Add(5*time.Second)))
			sendRequest(conn)
			_, err = conn.Read(make([]byte, 1))
		}
		return err == nil
	})
	require.NoError(t, process.Process.Signal(syscall.SIGTERM))
	require.NoError(t, process.Wait())
}

func TestServicesRunWithABlockedOrClosedLog(t *testing.T) {
	t.Parallel()
	for name, isClosed := range map[string]bool{"blocked": false, "closed": true} {
		t.Run("agent/"+name, func(t *testing.T) {
			t.Parallel()
			directory, err := os.MkdirTemp("", "agent") //nolint:usetesting // t.TempDir can exceed the limit of a socket's path.
			require.NoError(t, err)
			defer os.RemoveAll(directory)
			socket := filepath.Join(directory, "socket")
			requireService(t, openUnreadPipe(t, isClosed), "unix", socket, func(conn io.Writer) { _ = protocol.WritePreface(conn, protocol.ClientMagic) },
				"agent", "--socket", socket, "--endpoints", startMockGateway(t, nil))
		})
		t.Run("server/"+name, func(t *testing.T) {
			t.Parallel()
			var ports devcluster.PortAllocator
			defer ports.ReleaseBlocks()
			allocateAddress := func() string {
				address, err := ports.AllocateAddress(t.Context())
				require.NoError(t, err)
				return address
			}
			path, probeAddress := filepath.Join(t.TempDir(), "meridian.toml"), allocateAddress()
			require.NoError(t, os.WriteFile(path, fmt.Appendf(nil, `cluster = "test"
				node = [{name = "a", region = "east", group = "east", voter = true, data_directory = %q, peer_address = %q, client_address = %q}]`,
				t.TempDir(), allocateAddress(), allocateAddress()), 0o600))
			requireService(t, openUnreadPipe(t, isClosed), "tcp", probeAddress, func(conn io.Writer) { fmt.Fprint(conn, "GET /healthz HTTP/1.0\r\n\r\n") },
				"server", "--config", path, "--node", "a", "--probe-address", probeAddress)
		})
	}
}
