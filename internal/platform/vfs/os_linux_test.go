package vfs

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestClockOffsetIsThatOfTheBootClock(t *testing.T) {
	offset, err := parseClockOffset("monotonic           5         0\nboottime          -60 500000000\n")
	require.NoError(t, err)
	require.Equal(t, -59500*time.Millisecond, offset)

	_, err = parseClockOffset("monotonic 0 0\n")
	require.ErrorContains(t, err, "has no line for boottime")
}
