package routing

import (
	"testing"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

func TestOnlyAReplicaThatMayElectALeaderBlocksTheAttestationOfItsGroup(t *testing.T) {
	for consensus, isBlocking := range map[*meridianv1.ConsensusStatus]bool{
		{LastIndex: 0}:                        false,
		{LastIndex: 1}:                        false,
		{LastIndex: 9, HasLostMajority: true}: false,
		{LastIndex: 9}:                        true,
		{LastIndex: 0, Leader: "west-2"}:      true,
	} {
		action := &meridianv1.AdminRequest_AttestDestroyed{AttestDestroyed: &meridianv1.AttestDestroyed{Group: "west"}}
		call := &adminCall{message: &peerpb.AdminCall{Request: &meridianv1.AdminRequest{Action: action}}}
		rejection := new(adminRelay).handleProbeReply(call, "west-1", &meridianv1.NodeStatus{Consensus: consensus})
		require.Equal(t, isBlocking, rejection != nil, "%v", consensus)
	}
}
