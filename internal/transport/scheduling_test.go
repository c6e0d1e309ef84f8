package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSchedulingAllowanceEndsSoonAfterAPause(t *testing.T) {
	var meter schedulingMeter
	meter.recordDelay(time.Hour)
	require.Greater(t, meter.getAllowance(), time.Second)
	for range 10 * time.Second / maintenanceInterval {
		meter.recordDelay(100 * time.Microsecond)
	}
	require.Less(t, meter.getAllowance(), 10*time.Millisecond)
}

func TestOnlySustainedDelayIsSaturation(t *testing.T) {
	var meter schedulingMeter
	recordDelays := func(count int, delay time.Duration) bool {
		for range count {
			meter.recordDelay(delay)
		}
		return meter.isSaturated()
	}
	require.False(t, recordDelays(1, time.Hour))
	require.True(t, recordDelays(10, 10*time.Millisecond))
	require.False(t, recordDelays(2*saturatedTickCount, 0))
}
