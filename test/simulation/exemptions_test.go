package simulation

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/client/clientcore"
	"github.com/cinderholt/meridian/internal/consensus/raftlog"
)

// Each case triggers an exemption from a check, and then plants an error that the exemption does not explain.
func TestExemptionsHideNoUnrelatedError(t *testing.T) {
	t.Parallel()
	for expectedCheck, plantError := range map[string]func(*simulation){
		checkAgreement: func(s *simulation) {
			s.rollBackDisks(s.groups[1].nodes, s.saveClusterImage(), false)
			applied := s.groups[0].findLeader().member.Applied()
			for offset := range 10 {
				s.groups[0].termsByIndex[entryKey{index: applied.Index + raftlog.Index(offset+1)}] = applied.Term + 1
			}
			s.holdLock("a", scriptDuration)
		},
		checkDurability: func(s *simulation) {
			s.getHistory(scriptNamespace).forcedHolders = []string{"another client"}
			s.holdLock("a", scriptDuration).recordEnd(clientcore.ErrLockLost)
		},
		checkNoFailure: func(s *simulation) {
			s.needsRestore = true
			s.nodes[0].handleFailure(errors.New("planted error"))
		},
	} {
		violation := Scenario{expectedCheck, func(s *simulation) {
			s.configureScript(3, 1)
			s.startScript()
			plantError(s)
		}}.Run(0, Options{}).Violation
		require.NotNil(t, violation, expectedCheck)
		require.Equal(t, expectedCheck, violation.Check, "%s", violation)
	}
}
