package httpapi_test

import (
	"net/http"
	"os"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/polltest"
)

func TestMetricsCoverAlertRulesAndDocumentation(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.connect("worker", 0).holdLock()
	var scrapes string
	for index := range c.servers {
		status, body := c.connect("worker", index).sendRequest("/metrics", "")
		require.Equal(t, http.StatusOK, status, body)
		scrapes += body
	}
	require.Contains(t, scrapes, `meridian_namespace_locks{group="east",namespace="orders"} 1`)
	require.Regexp(t, `meridian_request_duration_seconds_count\{group="east",kind="write",locality="local"\} [1-9]`, scrapes)
	require.NotContains(t, scrapes, "payroll")

	for _, path := range []string{"../../deploy/prometheus/alerts.yml", "../../docs/monitoring.md"} {
		text, err := os.ReadFile(path)
		require.NoError(t, err)
		names := regexp.MustCompile(`meridian_\w+`).FindAllString(string(text), -1)
		require.NotEmpty(t, names)
		for _, name := range names {
			require.True(t, regexp.MustCompile(`\n`+name+`[{ ]`).MatchString(scrapes), "%s names the unknown metric %s", path, name)
		}
	}

	status, _ := c.connect("unlisted", voterIndex).sendRequest("/metrics", "")
	require.Equal(t, http.StatusForbidden, status)
}

func TestReplicaWithoutQuorumIsLiveButNotReady(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	probe := c.connect("unlisted", 0)
	_, body := probe.sendRequest("/grpc.health.v1.Health/Check", "{}")
	require.Contains(t, body, "STATUS_SERVING")

	c.stopNode(1)
	c.stopNode(2)
	polltest.WaitUntil(t, testTimeout, func() bool {
		status, _ := probe.sendRequest("/readyz", "")
		return status == http.StatusServiceUnavailable
	})
	_, body = probe.sendRequest("/grpc.health.v1.Health/Check", "{}")
	require.Contains(t, body, "NOT_SERVING")
	status, _ := probe.sendRequest("/healthz", "")
	require.Equal(t, http.StatusOK, status)
	status, _ = c.connect("unlisted", voterIndex).sendRequest("/readyz", "")
	require.Equal(t, http.StatusOK, status)
}
