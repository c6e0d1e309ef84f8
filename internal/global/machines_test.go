package global

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/consensus/machines"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

// In each case the voters start a history on the groups' word, and only the leader's own check can fail.
func TestUnprovenLeaderStartsItsRoundOnlyWithEvidence(t *testing.T) {
	const missingVoter = "witness-1"
	for name, intercept := range map[string]func(*testCluster, *peerpb.Envelope) bool{
		"all evidence": nil,
		"a group has applied a lost branch": func(_ *testCluster, envelope *peerpb.Envelope) bool {
			if reply := envelope.GetViewReply(); reply != nil && envelope.From == "e" {
				reply.Position.BranchId++
			}
			return true
		},
		"a group answers only before the election": func(c *testCluster, envelope *peerpb.Envelope) bool {
			return envelope.GetViewReply() == nil || envelope.From != "e" || c.findLeader() == nil
		},
		"the barred voters run on other machines": func(_ *testCluster, envelope *peerpb.Envelope) bool {
			if reply := envelope.GetReplication().GetBarrierReply(); reply != nil {
				reply.MachineIds = []uint64{machines.HashHardwareID("other")}
			}
			return true
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t)
			c.config.RecoverByMachines = new(true)
			if intercept != nil {
				c.interceptEnvelope = func(envelope *peerpb.Envelope) bool { return intercept(c, envelope) }
			}
			c.nodes[missingVoter].isIsolated = true
			for _, voter := range c.config.ListVoters() {
				c.nodes[voter].rebootVoter()
			}
			c.runUntil(time.Minute, func() bool { return c.findLeader() != nil })
			c.runFor(10 * time.Second)

			leader := c.findLeader().voter
			require.Equal(t, intercept == nil, leader.Directory().GetRecovery().GetVerifying())
			if status := leader.GetStatus().Consensus; intercept != nil {
				require.Equal(t, "recovering", status.State)
				require.Equal(t, []string{missingVoter}, status.AwaitedNodes)
			}
		})
	}
}
