package schedule

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyARunWithEnoughGrantsIsExtended(t *testing.T) {
	for _, hasEnoughGrants := range []bool{false, true} {
		config := Config{NeedsExtension: func() bool { return true }, HasEnoughGrants: func() bool { return hasEnoughGrants }}
		require.Equal(t, hasEnoughGrants, config.getRemainingTime(time.Now()) > 0)
	}
}
