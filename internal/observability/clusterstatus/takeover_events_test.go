package clusterstatus

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

func TestTakeoverEventFollowsTheFailback(t *testing.T) {
	type namespace = meridianv1.Namespace
	setFailback := func(c *fakeCluster, isRenewing bool) {
		c.statuses[nodeRole{"a1", roleVoter, ""}].Failbacks = []*meridianv1.FailbackStatus{{Group: "b", Policy: anyPeer, IsRenewing: isRenewing, RemainingMs: 90_000}}
	}
	for name, test := range map[string]struct {
		age      time.Duration
		change   func(*fakeCluster, *namespace)
		expected string // Empty for no event.
	}{
		"no owner":         {0, func(_ *fakeCluster, n *namespace) { n.Group, n.LastTakeover.DestinationGroup = "", "" }, "not before there is an owner"},
		"no global leader": {0, func(*fakeCluster, *namespace) {}, "only the global leader knows"},
		"home down":        {48 * time.Hour, func(c *fakeCluster, _ *namespace) { setFailback(c, false) }, "1m30s after that group renews"},
		"hold-down":        {0, func(c *fakeCluster, _ *namespace) { setFailback(c, true) }, "in 1m30s"},
		"home draining":    {0, func(c *fakeCluster, _ *namespace) { c.directory.Groups[1].Draining = true }, "not while group b is draining"},
		"moving":           {0, func(_ *fakeCluster, n *namespace) { n.Move = &meridianv1.Move{DestinationGroup: "b"} }, "locks, now"},
		"returned":         {TakeoverRetention, func(_ *fakeCluster, n *namespace) { n.Group = "b" }, "done"},
		"returned earlier": {TakeoverRetention + time.Second, func(_ *fakeCluster, n *namespace) { n.Group = "b" }, ""},
		"drained later":    {48 * time.Hour, func(_ *fakeCluster, n *namespace) { n.Imported = true }, ""},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				cluster := newFakeCluster()
				taken := cluster.directory.Namespaces[1]
				taken.Group, taken.LastTakeover = "c", &meridianv1.TakeoverRecord{SourceGroup: "b", DestinationGroup: "c", TimeSeconds: time.Now().Add(-test.age).Unix()}
				test.change(cluster, taken)
				report, err := BuildReport(t.Context(), cluster)
				require.NoError(t, err)
				if test.expected == "" {
					require.Empty(t, report.Takeovers)
					return
				}
				require.Len(t, report.Takeovers, 1)
				require.Contains(t, report.Takeovers[0].DescribeFailback(), test.expected)
			})
		})
	}
}

func TestTakeoverEventsJoinNamespacesNewestFirst(t *testing.T) {
	cluster := newFakeCluster()
	for index := range 30 {
		cluster.directory.Namespaces = append(cluster.directory.Namespaces, &meridianv1.Namespace{
			Name: fmt.Sprintf("n%02d", index), Group: "c", HomeGroup: "b", Policy: anyPeer,
			LastTakeover: &meridianv1.TakeoverRecord{SourceGroup: "b", DestinationGroup: "c", TimeSeconds: int64(1 + index/20)},
		})
	}
	report, err := BuildReport(t.Context(), cluster)
	require.NoError(t, err)
	require.Len(t, report.Takeovers, 2)
	require.Equal(t, []int{10, 20}, []int{report.Takeovers[0].NamespaceCount, report.Takeovers[1].NamespaceCount})
	require.Equal(t, []string{"n20", "n21", "n22", "n23", "n24"}, report.Takeovers[0].Namespaces)
}

func TestLinkIsSlowFarAboveItsBase(t *testing.T) {
	for _, test := range []struct {
		baseMs, medianMs uint32
		expected         bool
	}{{0, 0, false}, {1, 20, false}, {1, 30, true}, {100, 170, false}, {100, 180, true}, {490, 490, false}, {600, 600, true}} {
		route := &meridianv1.RouteStatus{Reachable: true, BaseRoundTripUs: test.baseMs * 1000, MedianRoundTripUs: test.medianMs * 1000}
		require.Equal(t, test.expected, isSlow(route), test)
	}
}
