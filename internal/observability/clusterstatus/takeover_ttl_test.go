package clusterstatus

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/directory"
)

func TestReportPromisesOnlyRemoteHoldersThatOutlastTheTakeover(t *testing.T) {
	for name, test := range map[string]struct {
		leaseMs, overrunMs, maxTTLMs uint32
		expectedLoss                 OwnerLoss
	}{
		"short overrun":     {3500, 1000, 0, OwnerLoss{TakeoverMs: 3500, RequiredTTLMs: 7000}},
		"short maximum TTL": {3500, 6500, 5000, OwnerLoss{TakeoverMs: 3500, RequiredTTLMs: 7000}},
		"long lease":        {7000, 8000, 0, OwnerLoss{TakeoverMs: 7000, RequiredTTLMs: 12_000, KeepsRemoteHolders: true}},
	} {
		synctest.Test(t, func(t *testing.T) {
			c := newSecondaryCluster()
			c.directory.Version, c.directory.FastDurationMs = directory.FastValidityVersion, test.leaseMs
			c.directory.Namespaces[1].LeaseOverrunMs, c.directory.Namespaces[1].MaxTtlMs = test.overrunMs, test.maxTTLMs
			report, err := BuildReport(context.Background(), c)
			require.NoError(t, err)
			require.Equal(t, test.expectedLoss, *report.Namespaces[1].OwnerLoss, name)
			require.Contains(t, report.Namespaces[1].OwnerLoss.Describe(), "only with a TTL and a maximum TTL of")
		})
	}
}
