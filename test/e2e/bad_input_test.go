package e2e

import (
	"encoding/binary"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/devcluster"
	"github.com/cinderholt/meridian/internal/protocol"
)

func TestBadInputIsRejected(t *testing.T) {
	c := startCluster(t, devcluster.Options{Regions: oneRegion, SeparateGateways: 1})
	load := c.startLoad(usEast, usEast)
	c.runStep("arguments", testBadArguments)
	c.runStep("frames", testBadFrames)
	c.runStep("configuration", testBadConfiguration)
	load.requireNoLockLost()
}

func testBadArguments(t *testing.T, c *testCluster) {
	for _, test := range []struct {
		arguments, expectedMessage string
		expectedCode               int
	}{
		{"lock no-separator -- true", "no-separator", exitUsage},
		{"lock us-east/ -- true", "name", exitUsage},
		{"lock /name -- true", "namespace", exitUsage},
		{"lock us-east/" + strings.Repeat("n", protocol.MaxNameLength+1) + " -- true", "512", exitUsage},
		{"lock us-east/\xff -- true", "UTF-8", exitUsage},
		{"lock us-east/a other/b -- true", "namespace", exitUsage},
		{"lock --ttl 10ms us-east/a -- true", "10ms", exitUsage},
		{"lock --ttl 1h us-east/a -- true", "delegation duration", exitUsage},
		{"lock missing/a -- true", "missing", exitNotFound},
		{"get --endpoints , us-east/a", "--endpoints", exitUsage},
		{"list locks us-east/" + strings.Repeat("n", 100_000), "100000", exitUsage},
		{"watch --prefix us-east/" + strings.Repeat("n", 100_000), "100000", exitUsage},
		{"get missing/a", "missing", exitNotFound},
		{"validate us-east/a 1", "not held", exitNotHeld},
		{"namespace create us-east", "us-east", exitConflict},
		{"namespace move us-east --to missing", "missing", exitNotFound},
		{"member add missing --group us-east", "missing", exitNotFound},
		{"member remove missing --global", "missing", exitNotFound},
		{"group remove us-east", "us-east", exitConflict},
	} {
		t.Run(test.expectedMessage, func(t *testing.T) {
			cli := bindCluster(t, c.Cluster).newCLI(usEast)
			message := cli.runFailingCommand(test.expectedCode, strings.Fields(test.arguments)...)
			require.Less(t, len(message), 1000, "a message must not repeat a long argument")
			require.Contains(t, message, test.expectedMessage)
		})
	}
}

func testBadFrames(t *testing.T, c *testCluster) {
	for name, frame := range map[string][]byte{
		"oversized":         binary.BigEndian.AppendUint32(nil, protocol.MaxFrameSize+1),
		"invalid protobuf":  protocol.AppendFrame(nil, []byte{0xff, 0xff, 0xff}),
		"truncated request": protocol.AppendFrame(nil, []byte{0x0a, 0x7f, 0x08}),
	} {
		connection := dialGateway(t, c.getSettings(usEast))
		response := connection.sendFrame(frame)
		require.Zero(t, response.Id, name)
		require.Equal(t, meridianv1.Status_STATUS_INVALID_ARGUMENT, response.Status, name)
		require.NotEmpty(t, response.Message, name)
		_, err := connection.frames.ReadFrame()
		require.ErrorIs(t, err, io.EOF, name)
	}

	connection := dialGateway(t, c.getSettings(usEast))
	require.Equal(t, meridianv1.Status_STATUS_INVALID_ARGUMENT, connection.sendRequest(&meridianv1.Request{Id: 1, Operation: 99}).Status)
	require.Equal(t, usEast, connection.sendRequest(&meridianv1.Request{Id: 2, Operation: meridianv1.Operation_OPERATION_PING}).Message)
}

func testBadConfiguration(t *testing.T, c *testCluster) {
	node, cli := c.getNode("us-east-1"), c.newCLI(usEast)
	configPath := filepath.Join(t.TempDir(), "meridian.toml")
	require.NoError(t, os.WriteFile(configPath, append([]byte("clutser = 1\n"), readFile(t, node.ConfigPath)...), 0o600))
	require.Contains(t, cli.runFailingCommand(1, "server", "--config", configPath, "--node", node.Name), "clutser")
	require.Contains(t, cli.runFailingCommand(1, "init", "--config", node.ConfigPath, "--node", node.Name), node.DataDirectory)
}
