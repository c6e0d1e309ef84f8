package main

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPatchesMatchTheirSources(t *testing.T) {
	_, err := writeOverlay(t.Context(), t.TempDir(), []sourcePatch{wallClockPatch, newDriftPatch(1.2)})
	require.NoError(t, err)
}
