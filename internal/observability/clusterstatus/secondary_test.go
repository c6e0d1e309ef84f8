package clusterstatus

import (
	"context"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

// newSecondaryCluster makes the namespace b fast, with a complete copy in group c.
func newSecondaryCluster() *fakeCluster {
	const fast = meridianv1.Policy_POLICY_FAST
	c := newFakeCluster()
	c.directory.DurationMs, c.directory.LongestDurationMs = 15_000, 15_000
	for _, group := range c.directory.Groups {
		group.Leases = append(group.Leases, &meridianv1.Lease{Policy: fast, Terms: group.Leases[0].Terms})
	}
	namespace, leader := c.directory.Namespaces[1], c.getReplica("b1")
	namespace.Policy, namespace.LeaseOverrunMs, namespace.Secondary = fast, 6500, &meridianv1.Secondary{Group: "c", Id: 1, IsComplete: true}
	leader.Leases = append(leader.Leases, &meridianv1.LeaseStatus{Policy: fast, RemainingMs: 3000})
	return c
}

func TestReportShowsWhatTheLossOfAFastOwnerCosts(t *testing.T) {
	withCopy, withoutCopy := OwnerLoss{TakeoverMs: 3500, KeepsRemoteHolders: true}, OwnerLoss{TakeoverMs: 10_000}
	for name, test := range map[string]struct {
		injectFault       func(*fakeCluster)
		expectedSecondary string
		expectedLoss      OwnerLoss
		isLagging         bool
	}{
		"complete":    {func(*fakeCluster) {}, "c", withCopy, false},
		"lagging":     {func(c *fakeCluster) { c.getReplica("b1").Namespaces[0].SecondaryLagMs = 1500 }, "c", withCopy, true},
		"copying":     {func(c *fakeCluster) { c.directory.Namespaces[1].Secondary.IsComplete = false }, "c (copying)", withoutCopy, false},
		"none":        {func(c *fakeCluster) { c.directory.Namespaces[1].Secondary = nil }, "none", withoutCopy, false},
		"unreachable": {func(c *fakeCluster) { c.disconnectNodes("c") }, "c", OwnerLoss{TakeoverMs: 10_000, Blocker: BlockerNoConfirmation}, false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := newSecondaryCluster()
				test.injectFault(c)
				report, err := BuildReport(context.Background(), c)
				require.NoError(t, err)
				namespace := report.Namespaces[1]
				require.Nil(t, report.Namespaces[0].OwnerLoss)
				require.Equal(t, test.expectedSecondary, namespace.DescribeSecondary())
				require.Equal(t, test.expectedLoss, *namespace.OwnerLoss)
				require.Equal(t, test.isLagging, slices.ContainsFunc(report.Warnings, func(warning Warning) bool { return warning.Code == "secondary_lagging" }))
				if name != "unreachable" { // Then the takeover itself is at risk.
					require.Equal(t, !test.expectedLoss.KeepsRemoteHolders, slices.ContainsFunc(report.Risks, func(risk Risk) bool {
						return strings.HasPrefix(risk.Describe(), "if region b fails, some of its fast namespaces lose their remote holders")
					}))
				}
			})
		})
	}
}

func TestCountdownOfATakeoverWithACopyOmitsTheRemoteHolders(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newSecondaryCluster()
		c.disconnectNodes("b")
		getRemainder := func() uint32 {
			report, err := BuildReport(context.Background(), c)
			require.NoError(t, err)
			return report.Namespaces[1].Takeover.RemainingMs
		}
		require.Zero(t, getRemainder())
		c.directory.Namespaces[1].Secondary = nil
		require.EqualValues(t, 6500, getRemainder())
	})
}
