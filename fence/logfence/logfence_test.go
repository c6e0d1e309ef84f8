package logfence_test

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/fence"
	"github.com/cinderholt/meridian/fence/logfence"
	"github.com/cinderholt/meridian/internal/testutil/fencetest"
)

func checkClaim(filter *logfence.Filter, offset int64, lock string, claim fence.Claim) error {
	return filter.CheckRecord(offset, fence.Resource{Lock: lock, AllowsShared: true, Permits: claim.Permits}, fence.FormatHeader(lock, claim))
}

func TestFilterFollowsTheRuleInEveryMode(t *testing.T) {
	var filter logfence.Filter
	checkNext := func(lock string, claim fence.Claim) error {
		return checkClaim(&filter, filter.NextOffset(), lock, claim)
	}
	fencetest.CheckAllOrders(t, 3, checkNext)
	fencetest.CheckHistories(t, 300, checkNext)
}

func TestCheckpointKeepsEveryMark(t *testing.T) {
	checkpoints := map[string][]byte{}
	fencetest.CheckHistories(t, 300, func(lock string, claim fence.Claim) error {
		var filter logfence.Filter
		if checkpoint, exists := checkpoints[lock]; exists {
			require.NoError(t, json.Unmarshal(checkpoint, &filter))
			require.Positive(t, filter.NextOffset())
		}
		verdict := checkClaim(&filter, filter.NextOffset(), lock, claim)
		checkpoint, err := json.Marshal(filter)
		require.NoError(t, err)
		require.NotRegexp(t, `:\d{3}`, string(checkpoint), "a token as a JSON number")
		checkpoints[lock] = checkpoint
		return verdict
	})
}

// Checkpoints outlast the program that wrote them.
func TestStoredCheckpointIsRestored(t *testing.T) {
	const stored = `{"next_offset":"9","marks":{"ns/a":{"newest":{"token":"7","permits":2,"slot":1},"floor":"3","slots":{"1":{"token":"7"}}}}}`
	var filter logfence.Filter
	require.NoError(t, json.Unmarshal([]byte(stored), &filter))
	require.ErrorIs(t, checkClaim(&filter, 9, "ns/a", fence.Claim{Token: 6, Permits: 2, Slot: 1}), fence.ErrStaleToken)
	require.ErrorIs(t, checkClaim(&filter, 10, "ns/a", fence.Claim{Token: 2, Permits: 2}), fence.ErrStaleToken)
	require.NoError(t, checkClaim(&filter, 11, "ns/a", fence.Claim{Token: 4, Permits: 2}))
	require.Error(t, json.Unmarshal([]byte(`{"next_offset":9}`), &filter))
	require.EqualValues(t, 12, filter.NextOffset())
}

func TestEachRecordIsDecidedOnceAndInOrder(t *testing.T) {
	var filter logfence.Filter
	stale, successor := fence.Claim{Token: 1}, fence.Claim{Token: 2}
	require.NoError(t, checkClaim(&filter, 0, "lock", stale))
	// The successor's record at offset 1 has expired, or the reader has started at the end.
	require.ErrorIs(t, checkClaim(&filter, 2, "lock", stale), logfence.ErrMissingRecords)
	require.NoError(t, checkClaim(&filter, 1, "lock", successor))
	require.ErrorIs(t, checkClaim(&filter, 1, "lock", successor), logfence.ErrRepeatedRecord)
	require.ErrorIs(t, checkClaim(&filter, 2, "lock", stale), fence.ErrStaleToken)

	// A record without a claim is dropped, and does not stop the reader.
	require.ErrorIs(t, filter.CheckRecord(3, fence.Resource{Lock: "lock"}), fence.ErrInvalidArgument)
	filter.SkipTo(6)
	filter.SkipTo(1)
	require.NoError(t, checkClaim(&filter, 6, "lock", successor))
}

func BenchmarkCheckRecord(b *testing.B) {
	var filter logfence.Filter
	resource, header := fence.Resource{Lock: "us-east/ledger"}, fence.FormatHeader("us-east/ledger", fence.Claim{Token: 1799544679595577842})
	for b.Loop() {
		if err := filter.CheckRecord(filter.NextOffset(), resource, header); err != nil {
			b.Fatal(err)
		}
	}
}
