package simulation

import (
	"testing"
	"time"
)

func TestEstablishedElectionSetIsReportedAfterACrashWithTheLeader(t *testing.T) {
	t.Parallel()
	runSeeds(t, Scenario{"crash-of-established-election-set", func(s *simulation) { s.runCrashOfElectionSet(2 * time.Second) }}, 6)
}
