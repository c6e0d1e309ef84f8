package httpapi_test

import (
	"context"
	"net/http"
	"os"
	"regexp"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/testutil/polltest"
)

func TestMetricsCoverAlertRulesAndDocumentation(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.connect("worker", 0).holdLock()
	connection, err := client.Connect(t.Context(), client.Config{Endpoints: []string{c.config.Nodes[0].ClientAddress}, TLS: c.loadCredentials("operator").DialConfig("")})
	require.NoError(t, err)
	defer connection.Close()
	_, err = connection.StartElector(t.Context(), client.ElectorConfig{Set: "orders/books", Label: "a", Lead: func(context.Context, string, *client.Leadership) {}})
	require.NoError(t, err)
	var scrapes string
	polltest.WaitUntil(t, testTimeout, func() bool {
		scrapes = ""
		for index := range c.servers {
			status, body := c.connect("worker", index).sendRequest("/metrics", "")
			require.Equal(t, http.StatusOK, status, body)
			scrapes += body
		}
		return strings.Contains(scrapes, "meridian_election_set_members")
	})
	require.Contains(t, scrapes, `meridian_namespace_locks{group="east",namespace="orders"} 1`)
	require.Regexp(t, `meridian_request_duration_seconds_count\{group="east",kind="write",locality="local"\} [1-9]`, scrapes)
	require.NotContains(t, scrapes, "payroll")

	for _, path := range []string{"../../../deploy/prometheus/alerts.yml", "../../../docs/operating/monitoring.md"} {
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
	// A stopping leader hands over. Its successor is not ready until its first commit, and
	// is then ready until it detects the loss of its quorum. This read outlasts both.
	_, err := c.connect("operator", 0).Get(t.Context(), &meridianv1.GetRequest{Lock: lockPath})
	require.Equal(t, connect.CodeUnavailable, connect.CodeOf(err))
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

func TestGatewayNamesAnIdentityThatNoRuleNames(t *testing.T) {
	t.Parallel()
	c := startCluster(t, func(c *config.Config) { c.Access[1].Identity = config.Wildcard })
	query := &meridianv1.GetNodeStatus{IdentityId: uint64(protocol.HashIdentity("worker"))}
	response, err := c.connect("worker", 0).Admin(t.Context(), &meridianv1.AdminRequest{
		Role: meridianv1.Role_ROLE_GATEWAY, Action: &meridianv1.AdminRequest_GetNodeStatus{GetNodeStatus: query},
	})
	require.NoError(t, err)
	require.Equal(t, "worker", response.NodeStatus.IdentityName)
}
