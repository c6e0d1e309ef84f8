package main

import (
	"errors"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/testutil/postgrestest"
)

func TestBatchIsSettledAndPausedAuditorIsFenced(t *testing.T) {
	if testing.Short() {
		t.Skip("builds and runs a cluster")
	}
	var output strings.Builder
	err := runDemo(t.Context(), &output)
	if errors.Is(err, postgrestest.ErrNotInstalled) && os.Getenv("CI") != "true" {
		t.Skip(err)
	}
	require.NoError(t, err, output.String())
	require.Regexp(t, `(?s)(audited 100000 \+ 0 = 100000 cents.*){5}(settled job \d in slot [01]\n.*){5}`+
		`slow +\| PostgreSQL rejected the transaction: stale.*slow +\| audited 94500 \+ 5500 = 100000 cents\n10 trades of 5500 cents`, output.String())
}
