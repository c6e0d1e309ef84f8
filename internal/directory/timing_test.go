package directory

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

func TestFastLeaseTiming(t *testing.T) {
	current := &meridianv1.Directory{DurationMs: 15000, LongestDurationMs: 20000}
	require.Equal(t, 20*time.Second, GetLeaseTiming(current, meridianv1.Policy_POLICY_FAST).LongestDuration, "the view has no fast durations")

	current.FastDurationMs, current.LongestFastDurationMs = 3500, 4000
	fast, majority := GetLeaseTiming(current, meridianv1.Policy_POLICY_FAST), GetLeaseTiming(current, meridianv1.Policy_POLICY_MAJORITY)
	require.Equal(t, 4*time.Second, fast.LongestDuration)
	require.Equal(t, 250*time.Millisecond, fast.GetRenewalInterval(true))
	require.Equal(t, majority.GetRenewalInterval(true), fast.GetRenewalInterval(false), "an unused fast lease adds no renewals")
	require.Equal(t, fast.Duration, fast.GetRenewingPeriod())
}
