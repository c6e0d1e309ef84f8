package actor

import (
	"testing"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

var sharedNode = config.Node{Name: "node", Group: "first", AdditionalGroups: []string{"second"}}

func TestEnvelopeReachesOnlyItsGroup(t *testing.T) {
	for group, expected := range map[string][]bool{"": {true, false}, "second": {false, true}, "other": {false, false}, AllGroups: {true, true}} {
		envelope := &peerpb.Envelope{ToGroup: group}
		require.Equal(t, expected, []bool{IsForGroup(envelope, &sharedNode, "first"), IsForGroup(envelope, &sharedNode, "second")}, group)
	}
}

// One replica's report must never count as that of another acceptor on its node.
func TestSenderIsNotMistakenForAnotherReplicaOfItsNode(t *testing.T) {
	cfg := &config.Config{Nodes: []config.Node{sharedNode}}
	for group, expected := range map[string]string{"": "first", "first": "first", "second": "second", "unlisted": ""} {
		envelope := &peerpb.Envelope{From: sharedNode.Name, FromRole: meridianv1.Role_ROLE_REPLICA, FromGroup: group}
		require.Equal(t, expected, GetSenderGroup(cfg, envelope), group)
	}
	require.Empty(t, GetSenderGroup(cfg, &peerpb.Envelope{From: sharedNode.Name, FromRole: meridianv1.Role_ROLE_VOTER}))
}
