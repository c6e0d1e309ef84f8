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
