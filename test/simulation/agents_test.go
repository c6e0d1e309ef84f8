package simulation

import "testing"

func TestRandomAgents(t *testing.T) {
	t.Parallel()
	totals := runSeeds(t, RandomAgents, 20)
	requireEvents(t, totals, "exits with bound sessions", "connections that bypass an agent")
	for _, kind := range agentFaults {
		requireEvents(t, totals, "fault: "+kind.name)
	}
}
