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
