package deploy

import (
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/devcluster"
)

var targetPattern = regexp.MustCompile(`(?m)^ +- (\S+:\d+)\n`)

func listSubmatches(pattern *regexp.Regexp, text string) (submatches []string) {
	for _, match := range pattern.FindAllStringSubmatch(text, -1) {
		submatches = append(submatches, match[1])
	}
	return submatches
}

func loadExampleConfig(t *testing.T) *config.Config {
	example, err := config.Load(filepath.Join(deployDirectory, "meridian.toml"))
	require.NoError(t, err)
	return example
}

func TestEveryAlertFiresOnItsFault(t *testing.T) {
	requirePrograms(t, "promtool")
	const casesPath = "testdata/alerts_test.yml"
	runCommand(t, newCommand(t, nil, "promtool", "test", "rules", casesPath))
	for _, name := range listSubmatches(regexp.MustCompile(`alert: (\w+)`), readFile(t, deployDirectory, "prometheus/alerts.yml")) {
		for _, path := range []string{casesPath, "../../docs/operating/monitoring.md"} {
			assert.True(t, regexp.MustCompile(name+`\b`).MatchString(readFile(t, path)), "%s omits the alert %s", path, name)
		}
	}
}

func TestScrapeTargetsAreTheExamplesHTTPAddresses(t *testing.T) {
	var expected []string
	for _, node := range loadExampleConfig(t).Nodes {
		host, _, err := net.SplitHostPort(node.PeerAddress)
		require.NoError(t, err)
		expected = append(expected, host+node.HTTPAddress)
	}
	require.Equal(t, expected, listSubmatches(targetPattern, readFile(t, deployDirectory, "prometheus/prometheus.yml")))
}

// startPrometheus changes only the targets of the shipped files. It returns the server's URL.
func startPrometheus(t *testing.T, cluster *devcluster.Cluster) string {
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, os.DirFS(filepath.Join(deployDirectory, "prometheus"))))
	require.NoError(t, os.Symlink(cluster.CertificateDirectory(), filepath.Join(directory, "certs")))
	text := targetPattern.ReplaceAllString(readFile(t, directory, "prometheus.yml"), "")
	for _, node := range cluster.ListNodes() {
		text += fmt.Sprintf("          - %s\n", node.HTTPAddress)
	}
	writeFile(t, filepath.Join(directory, "prometheus.yml"), text)
	address := allocateAddress(t)
	startProcess(t, newCommand(t, nil, "prometheus", "--web.listen-address", address,
		"--config.file", filepath.Join(directory, "prometheus.yml"), "--storage.tsdb.path", filepath.Join(directory, "data")))
	return "http://" + address
}

// waitForSeriesCount polls query until it has expectedCount series.
func waitForSeriesCount(t *testing.T, serverURL, query string, expectedCount int) {
	t.Helper()
	waitUntil(t, func(t *assert.CollectT) {
		var response struct{ Data struct{ Result []any } }
		status, body := fetchURL(t, serverURL+"/api/v1/query?query="+url.QueryEscape(query))
		require.Equal(t, http.StatusOK, status, body)
		require.NoError(t, json.Unmarshal([]byte(body), &response))
		require.Len(t, response.Data.Result, expectedCount, query)
	})
}

func TestPrometheusScrapesEveryNodeAndAlertsOnADeadGroup(t *testing.T) {
	requirePrograms(t, "prometheus")
	t.Parallel()
	example := loadExampleConfig(t)
	cluster := startCluster(t, devcluster.Options{
		Regions: []string{usEast}, EditConfig: func(cfg *config.Config) { cfg.Access = append(cfg.Access, example.Access...) },
	})
	guideCommand := regexp.MustCompile(`meridian certs client --config meridian.toml (.+)`)
	identities := strings.Fields(listSubmatches(guideCommand, readFile(t, "../../docs/operating/deployment.md"))[0])
	runCommand(t, newCommand(t, nil, append([]string{meridianBinary, "certs", "client", "--cert-dir", cluster.CertificateDirectory()}, identities...)...))

	serverURL, nodeCount := startPrometheus(t, cluster), len(cluster.ListNodes())
	waitForSeriesCount(t, serverURL, `meridian_build_info{version!=""}`, nodeCount)
	waitForSeriesCount(t, serverURL, `meridian_certificate_expiry_timestamp_seconds > time()`, 3*nodeCount)
	waitForSeriesCount(t, serverURL, `ALERTS`, 0)

	require.NoError(t, cluster.Kill(cluster.Config().ListReplicas(usEast)...))
	waitForSeriesCount(t, serverURL, `ALERTS{alertname="MeridianGroupHasNoLeader", alertstate="firing", severity="critical", group="us-east"}`, 1)
	waitForSeriesCount(t, serverURL, `ALERTS{alertname="MeridianNamespaceNotServing", namespace="us-east"}`, 1)
}
