package paths

import (
	"io"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/devcluster"
)

func TestEveryPathRunsAtASmallScale(t *testing.T) {
	options := Options{
		DataDirectory: t.TempDir(), Filter: regexp.MustCompile("unknown"), Scale: 0.002, Duration: time.Millisecond, ServerCores: 2, Progress: io.Discard,
	}
	_, err := Run(t.Context(), options)
	require.ErrorContains(t, err, `filter "unknown" matches no path`)

	options.Filter = regexp.MustCompile("")
	t.Chdir("../../..") // Only the root module has the server's dependencies.
	options.MeridianBinary, err = devcluster.BuildBinary(t.Context(), t.TempDir())
	require.NoError(t, err)
	// A loaded machine must cause no election, which would fail a listing.
	options.Timing.RegionalElectionTimeout = time.Second
	report, err := Run(t.Context(), options)
	require.NoError(t, err)
	for _, step := range report.Steps {
		require.Positive(t, step.Lone.Count, step.Path)
		require.Positive(t, step.CyclesPerSecond, step.Path)
	}
	var text strings.Builder
	require.NoError(t, report.WriteText(&text))
	require.Contains(t, text.String(), "restart, empty disk")
}
