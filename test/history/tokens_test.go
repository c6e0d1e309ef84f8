package history

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNamespacesShareNoToken(t *testing.T) {
	first, second := newReleasedGrant(1, 10, 20), setLocks(newReleasedGrant(1, 12, 22), "other/a")
	require.Equal(t, []Rule{RuleTokenOrder}, listViolatedRules(Options{}, first, second))
	require.Empty(t, listViolatedRules(Options{HasOverlappingRanges: true}, first, second))
	require.Empty(t, listViolatedRules(Options{}, first, setLocks(newReleasedGrant(2, 12, 22), "other/a")))
}
