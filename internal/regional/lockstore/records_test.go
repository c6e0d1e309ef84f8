package lockstore

import (
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"
)

// A cluster holds millions of locks, so a new field of a grant belongs in Hold unless most grants need it.
func TestLockRecordDoesNotGrow(t *testing.T) {
	require.LessOrEqual(t, int(unsafe.Sizeof(Lock{})), 104)
}

func TestShortAgeMeasuresYearsAndWrapsAround(t *testing.T) {
	const year = 365 * 24 * time.Hour
	require.Equal(t, 5*year, ToShortAge(12*year).GetTimeUntil(17*year))
	require.Zero(t, ToShortAge(time.Hour).GetTimeUntil(time.Minute))
}
