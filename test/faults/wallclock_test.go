package main

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// permittedUses removes the inputs that set no deadline: the phase of renewals and token ranges, to
// which the simulator gives wall clocks that jump, and the timestamps in the history of grants.
var permittedUses = strings.NewReplacer(
	"func (c *Core) SetWallTime(wallTime time.Time)", "",
	"\tWallTime() time.Time\n", "",
	"func (v *Voter) readWallClock() int64 { return int64(v.environment.WallTime()", "",
	"readWallClock func() time.Time", "",
	"stamp.WallTime = r.grants.readWallClock()", "",
	"entry.WallTimeUs, entry.UnleasedPolicies = context.Stamp.WallTime,", "",
)

// The packages that decide when a lease ends must take all times from package
// clock, whose readings neither jump nor stop during a suspend.
func TestSafetyCodeReadsNoWallClock(t *testing.T) {
	forbidden := regexp.MustCompile(`\btime\.(Now|Since|Until|Time)\b|CLOCK_REALTIME|Gettimeofday|\.WallTime\b`)
	for _, pattern := range []string{
		"client/grant.go", "client/query.go", "fence/*.go", "internal/client/clientcore/*.go", "internal/platform/clock/*.go", "internal/global/delegation/*.go",
		"internal/global/*.go", "internal/regional/lockstate/*.go", "internal/regional/*.go", "internal/consensus/replication/*.go", "internal/gateway/routing/*.go",
		"internal/lease/acceptor/*.go", "internal/directory/*.go", "internal/lease/quorum/*.go", "internal/consensus/raftadapter/*.go", "internal/consensus/recovery/*.go",
	} {
		paths, err := filepath.Glob(filepath.Join("..", "..", pattern))
		require.NoError(t, err)
		require.NotEmpty(t, paths, pattern)
		for _, path := range paths {
			if !strings.HasSuffix(path, "_test.go") {
				source, err := os.ReadFile(path)
				require.NoError(t, err)
				require.Empty(t, forbidden.FindString(permittedUses.Replace(string(source))), path)
			}
		}
	}
}
