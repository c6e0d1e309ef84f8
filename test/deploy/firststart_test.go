package deploy

import (
	"fmt"
	"net/http"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// oneNodeFormat takes the node's three addresses.
const oneNodeFormat = `
cluster = "exchange"
node = [{name = "a", region = "a", group = "a", voter = true, data_directory = "data", peer_address = %q, client_address = %q, http_address = %q}]
namespace = [{name = "orders", region = "a"}]
`

func TestNewClusterReportsItsWait(t *testing.T) {
	t.Parallel()
	directory, clientAddress, httpAddress := t.TempDir(), allocateAddress(t), allocateAddress(t)
	configPath := filepath.Join(directory, "meridian.toml")
	writeFile(t, configPath, fmt.Sprintf(oneNodeFormat, allocateAddress(t), clientAddress, httpAddress))
	runCommand(t, newCommand(t, nil, meridianBinary, "init", "--config", configPath, "--node=a"))
	server := startProcess(t, newCommand(t, []string{"RUNTIME_DIRECTORY=" + directory}, meridianBinary, "server", "--config", configPath, "--node=a"))
	server.waitUntil(t, func(collect *assert.CollectT) {
		output, _ := newCommand(t, nil, meridianBinary, "status", "--endpoints", clientAddress).CombinedOutput()
		require.Regexp(collect, `(?s)^Cluster is starting.*newly initialized; every namespace serves in \d+ s`, string(output))
	})
	status, body := fetchURL(t, "http://"+httpAddress+"/readyz")
	require.Equal(t, http.StatusServiceUnavailable, status)
	require.Contains(t, body, "starting")
	_, body = fetchURL(t, "http://"+httpAddress+"/metrics")
	for _, expected := range []string{`meridian_ready{group="",role="gateway"} 0`, `meridian_namespace_serving{group="",namespace="orders"} 0`, "meridian_global_recovery 1"} {
		require.Contains(t, body, expected)
	}
}
