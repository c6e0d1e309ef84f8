package lockstate

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestUpgradeOfTheCurrentRulesKeepsTheHistory(t *testing.T) {
	f := newHistoryFixture(t, newFixture(t))
	f.setVersion(CurrentRulesVersion)
	f.enableHistory()
	f.acquire(1, "before")
	f.upgrade()
	f.acquire(1, "after")
	require.Subset(t, f.archiveGrants(f.context.Index), []string{"before", "after"})
}

func TestUpgradeOfTheCurrentRulesProlongsNoHold(t *testing.T) {
	f := newFixture(t)
	f.setVersion(CurrentRulesVersion)
	f.context.Now = f.context.Now.Add(time.Hour)
	token := f.write(buildAcquireWithHold(1)).Token
	require.Equal(t, statusOK, f.write(buildRelease(1, token, "job")).Status)
	f.state.StartLogClock(f.context.Now)
	f.upgrade()
	f.runFor(2 * minHold)
	require.Equal(t, statusOK, f.write(buildAcquireWithHold(2)).Status)
}

// Release 0.7.0 has logged such a request at format 5, where a replica of 0.6.0 applies it as a plain one.
func TestLoggedMinimumHoldIsIgnoredAtFormat5(t *testing.T) {
	f := newFixture(t)
	f.setVersion(CurrentRulesVersion - 1)
	require.Equal(t, statusRetry, f.write(buildAcquireWithHold(1)).Status)
	state := f.getLock("job")
	require.True(t, state.Held)
	f.upgrade()
	require.Equal(t, statusOK, f.write(buildRelease(1, state.Token, "job")).Status)
	require.Zero(t, f.getLock("job").RetainedToken)
}
