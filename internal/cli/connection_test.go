package cli

import (
	"fmt"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestElectWaitsForGatewayOnRequest(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	arguments := []string{"elect", "--wait-for-availability", "--endpoints", listener.Addr().String(), "ns/a", "value"}
	require.Contains(t, startCommand(t, nil, append(arguments, "--timeout", "100ms")...).requireExit(exitTimeout), "no gateway is reachable")

	process := startCommand(t, nil, append(arguments, "--", "echo", "executed")...)
	for range 3 {
		rejected, err := listener.Accept()
		require.NoError(t, err)
		require.NoError(t, rejected.Close())
	}
	serveMockListener(t, listener, nil)
	output := process.requireExit(0)
	require.Contains(t, output, "executed")
	require.Contains(t, output, "waiting for a gateway")
}

// The listener accepts nothing, as that of a paused gateway.
func TestTimeoutWhileConnectingHasTheTimeoutExitCode(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	for _, commandLine := range []string{"lock %s ns/a -- true", "elect %s ns/a value", "get %s ns/a"} {
		output := runCommandLine(t, nil, fmt.Sprintf(commandLine, "--timeout 100ms --endpoints "+listener.Addr().String()), exitTimeout)
		require.Contains(t, output, "no gateway is reachable")
	}
}
