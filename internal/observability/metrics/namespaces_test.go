package metrics

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

func scrapeSample(t *testing.T, sample *Sample) string {
	recorder := httptest.NewRecorder()
	NewHandler(sample).ServeHTTP(recorder, httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/metrics", http.NoBody))
	require.Equal(t, http.StatusOK, recorder.Code, recorder.Body.String())
	return recorder.Body.String()
}

func TestReplicaWithoutALeaderServesNoNamespace(t *testing.T) {
	consensus := &meridianv1.ConsensusStatus{State: "follower", Leader: "a-1"}
	sample := &Sample{Roles: []*meridianv1.NodeStatus{{
		Role: meridianv1.Role_ROLE_REPLICA, Group: "a", Consensus: consensus, Namespaces: []*meridianv1.NamespaceStatus{{Name: "orders", Serving: true}},
	}}}
	require.Contains(t, scrapeSample(t, sample), `meridian_namespace_serving{group="a",namespace="orders"} 1`)
	consensus.Leader = ""
	require.Contains(t, scrapeSample(t, sample), `meridian_namespace_serving{group="a",namespace="orders"} 0`)
}

func TestVoterWithoutALeaderListsTheNamespaces(t *testing.T) {
	consensus := &meridianv1.ConsensusStatus{State: "follower", Leader: "a-1"}
	sample := &Sample{
		Roles:     []*meridianv1.NodeStatus{{Role: meridianv1.Role_ROLE_VOTER, Consensus: consensus}},
		Directory: &meridianv1.Directory{Namespaces: []*meridianv1.Namespace{{Name: "orders", Group: "a", Policy: meridianv1.Policy_POLICY_PINNED}}},
	}
	require.NotContains(t, scrapeSample(t, sample), "meridian_namespace_info")
	consensus.Leader = ""
	require.Contains(t, scrapeSample(t, sample), `meridian_namespace_info{group="a",namespace="orders",policy="pinned"} 1`)
}

func TestReplicaExportsCumulativeHoldDurations(t *testing.T) {
	holds := &meridianv1.DurationHistogram{FirstBoundMs: 200, Counts: []uint64{5, 2, 1}, SumSeconds: 1.5}
	scraped := scrapeSample(t, &Sample{Roles: []*meridianv1.NodeStatus{{Role: meridianv1.Role_ROLE_REPLICA, Group: "a", HoldDurations: holds}}})
	require.Contains(t, scraped, `meridian_lock_hold_seconds_bucket{group="a",le="0.4"} 7`)
	require.Contains(t, scraped, `meridian_lock_hold_seconds_bucket{group="a",le="+Inf"} 8`)
}
