package main

import (
	"errors"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/testutil/postgrestest"
)

func TestPausedLeaderIsReplacedAndFenced(t *testing.T) {
	if testing.Short() {
		t.Skip("builds and runs a cluster")
	}
	var output strings.Builder
	err := runDemo(t.Context(), &output)
	if errors.Is(err, postgrestest.ErrNotInstalled) && os.Getenv("CI") != "true" {
		t.Skip(err)
	}
	require.NoError(t, err, output.String())
	require.Regexp(t, `(?s)blue +\| paid trade 2.*green +\| paid trade 3.*blue +\| PostgreSQL rejected the write: pay trade 3.*exactly once`, output.String())
}
