package regional

import (
	"testing"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

func TestMemberRemovalDoesNotRelyOnARemovedGroup(t *testing.T) {
	n, serving := startViewTestNode(t)
	set := &meridianv1.AcceptorSet{Acceptors: []*meridianv1.Acceptor{{Node: "a", Group: "east"}, {Node: "b", Group: "west"}, {Node: "voter"}}}
	withPeer := serving.CloneVT()
	withPeer.Index++
	withPeer.Groups[1].Members = &meridianv1.GroupMembers{Nodes: []string{"b"}}
	withPeer.Groups[0].Leases = []*meridianv1.Lease{{
		Policy: meridianv1.Policy_POLICY_MAJORITY, Epoch: 2, PreviousTerms: &meridianv1.LeaseTerms{RenewalQuorum: 1, Regions: []*meridianv1.AcceptorSet{set}},
	}}
	n.pushDirectory(withPeer)
	require.NoError(t, n.replica.checkMemberRemoval("a"))

	withoutPeer := withPeer.CloneVT()
	withoutPeer.Index, withoutPeer.Groups = withPeer.Index+1, withoutPeer.Groups[:1]
	n.pushDirectory(withoutPeer)
	require.ErrorContains(t, n.replica.checkMemberRemoval("a"), "still needed as an acceptor")
}
