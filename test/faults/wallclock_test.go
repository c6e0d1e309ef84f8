package main

import (
	"go/scanner"
	"go/token"
	"io/fs"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// safetyCode has the packages that decide when a lease ends.
var safetyCode = []string{
	"client/grant.go", "client/query.go", "fence/*.go", "internal/client/clientcore/*.go", "internal/platform/clock/*.go", "internal/global/delegation/*.go",
	"internal/global/*.go", "internal/regional/*.go", "internal/consensus/replication/*.go", "internal/gateway/routing/*.go",
	"internal/regional/lockstate/*.go", "internal/regional/locktable/*.go", "internal/regional/lockstore/*.go", "internal/regional/legacytable/*.go", "internal/regional/electionset/*.go",
	"internal/lease/acceptor/*.go", "internal/directory/*.go", "internal/lease/quorum/*.go", "internal/consensus/raftadapter/*.go", "internal/consensus/recovery/*.go",
}

// permittedUses removes the inputs that set no deadline: the phase of renewals and token ranges, to
// which the simulator gives wall clocks that jump, the timestamps of grants and takeovers, which are only displayed,
// and the dispatch of a probe for the history's retention.
var permittedUses = strings.NewReplacer(
	"func (c *Core) SetWallTime(wallTime time.Time)", "",
	"\tWallTime() time.Time\n", "",
	"func (v *Voter) readWallClock() int64 { return int64(v.environment.WallTime()", "",
	"readWallClock func() time.Time", "",
	"stamp.WallTime = r.grants.readWallClock()", "",
	"entry.WallTimeUs, entry.UnleasedPolicies = context.Stamp.WallTime,", "",
	"s.grants.wallTime = header.WallTimeUs\n", "",
	"header.WallTimeUs = s.grants.wallTime\n", "",
	"case *peerpb.Envelope_WallClockProbe:\n\t\tr.receiveWallClockProbe(envelope, body.WallClockProbe)", "default:",
)

// wallTimeUsers may also name a reading that one of the permittedUses has taken.
var wallTimeUsers = []string{
	"internal/client/clientcore/renewal.go",
	"internal/global/leader.go", "internal/global/statemachine.go", "internal/global/status.go", "internal/global/token_wait.go", "internal/global/voter.go", "internal/global/wallclock.go",
	"internal/global/delegation/recovery_wait.go", "internal/global/delegation/state.go", "internal/global/delegation/token_wait.go", "internal/global/delegation/tokens.go",
	"internal/global/first_start.go", "internal/global/delegation/token_offset.go",
	"internal/regional/grant_history.go", "internal/regional/grant_retention.go", "internal/regional/grant_spills.go", "internal/regional/lockstate/grant_reads.go", "internal/regional/lockstate/grant_recorder.go",
	"internal/regional/lockstate/unnamed_cursors.go",
}

var (
	wallClockRead = regexp.MustCompile(`\btime\.(Now|Since|Until|Time)\b|CLOCK_REALTIME|Gettimeofday|\.WallTime\b`)
	// wallTimeName also matches the timestamps of the history's records and blocks.
	wallTimeName = regexp.MustCompile(`(?i:wall(time|clock))|AtUs$|^(GrantedAt|EndedAt|logTime)$`)
)

// The safetyCode must take all times from package clock, whose readings neither jump nor stop during a suspend.
func TestSafetyCodeReadsNoWallClock(t *testing.T) {
	repository := os.DirFS("../..")
	for _, pattern := range safetyCode {
		paths, err := fs.Glob(repository, pattern)
		require.NoError(t, err)
		require.NotEmpty(t, paths, pattern)
		for _, filePath := range paths {
			if !strings.HasSuffix(filePath, "_test.go") {
				source, err := fs.ReadFile(repository, filePath)
				require.NoError(t, err)
				assert.Empty(t, findWallClockUse(filePath, string(source)), filePath)
			}
		}
	}
}

func TestEveryWayToAWallClockIsFound(t *testing.T) {
	for _, expression := range []string{
		"time.Now()", "r.environment.WallTime()", "r.grants.readWallClock()", "r.state.GetLogWallTime()", "s.grants.wallTime", "entry.WallTimeUs", "block.EndedAtUs",
	} {
		assert.NotEmpty(t, findWallClockUse("internal/regional/leases.go", "deadline := "+expression), expression)
	}
}

// findWallClockUse returns the first use in source that filePath may not have, or "".
func findWallClockUse(filePath, source string) string {
	source = permittedUses.Replace(source)
	if use := wallClockRead.FindString(source); use != "" || slices.Contains(wallTimeUsers, filePath) || strings.HasSuffix(filePath, ".pb.go") {
		return use
	}
	var tokens scanner.Scanner
	tokens.Init(token.NewFileSet().AddFile(filePath, -1, len(source)), []byte(source), nil, 0)
	for {
		switch _, kind, text := tokens.Scan(); {
		case kind == token.EOF:
			return ""
		case kind == token.IDENT && wallTimeName.MatchString(text):
			return text
		}
	}
}
