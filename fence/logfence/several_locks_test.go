package logfence_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/fence"
	"github.com/cinderholt/meridian/fence/logfence"
)

func TestRecordOfSeveralLocksCountsOnlyIfEachClaimDoes(t *testing.T) {
	var filter logfence.Filter
	jobs, ledger := fence.Resource{Lock: "ns/jobs", Permits: 2}, fence.Resource{Lock: "ns/ledger"}
	checkRecord := func(permitToken, ledgerToken int64, resources ...fence.Resource) error {
		return filter.CheckRecordWithResources(filter.NextOffset(), resources,
			fence.FormatHeader(jobs.Lock, fence.Claim{Token: permitToken, Permits: 2}), fence.FormatHeader(ledger.Lock, fence.Claim{Token: ledgerToken}))
	}
	require.NoError(t, checkRecord(5, 5, jobs, ledger))
	require.ErrorIs(t, checkRecord(9, 4, jobs, ledger), fence.ErrStaleToken)
	require.ErrorIs(t, checkRecord(4, 9, ledger, jobs), fence.ErrStaleToken)
	require.ErrorIs(t, checkRecord(9, 9), fence.ErrInvalidArgument)
	require.NoError(t, checkRecord(6, 6, jobs, ledger), "the dropped records have raised no mark")
	require.ErrorIs(t, checkRecord(5, 5, jobs), fence.ErrStaleToken)
	require.ErrorIs(t, checkRecord(5, 5, ledger), fence.ErrStaleToken)
	require.EqualValues(t, 7, filter.NextOffset())
}
