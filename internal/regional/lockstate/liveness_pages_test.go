package lockstate

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/regional/lockstore"
)

func TestNewSessionsMoveNoFullPageOfLiveness(t *testing.T) {
	var (
		pages livenessPages
		first *sessionLiveness
	)
	for index := range lockstore.SessionSlot(4 * livenessPageLength) {
		pages.appendRecord()
		if pages.get(index).heardAt = clock.Instant(index); index == livenessPageLength {
			first = pages.get(0)
		}
	}
	require.Same(t, first, pages.get(0))
	for index := range lockstore.SessionSlot(pages.length) {
		require.EqualValues(t, index, pages.get(index).heardAt)
	}
}
