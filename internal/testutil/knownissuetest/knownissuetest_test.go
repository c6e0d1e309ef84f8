package knownissuetest

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyTheKnownCauseIsExpected(t *testing.T) {
	const causePattern = `group \w has no leader`
	require.NoError(t, matchCause(Check(false, "no grant: group %s has no leader", "a"), causePattern))
	require.ErrorIs(t, matchCause(Check(true, "no grant: group %s has no leader", "a"), causePattern), errUnexpectedPass)
	require.ErrorContains(t, matchCause(errors.New("no grant: the lease has expired"), causePattern), "does not match the known cause")
	require.ErrorContains(t, matchCause(errors.New("no grant"), ".*"), "matches every failure")
}
