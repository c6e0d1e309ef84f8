package global

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/clock"
)

func newVoterRemoval(node string) *meridianv1.AdminRequest {
	return &meridianv1.AdminRequest{Action: &meridianv1.AdminRequest_RemoveMember{RemoveMember: &meridianv1.RemoveMember{Node: node}}}
}

func (c *testCluster) attestDestroyed(attestation *meridianv1.AttestDestroyed) *meridianv1.Response {
	return c.callAdmin(&meridianv1.AdminRequest{Action: &meridianv1.AdminRequest_AttestDestroyed{AttestDestroyed: attestation}})
}

func TestVoterRemovalWaitsUntilThePreviousOneIsRecorded(t *testing.T) {
	c := startCluster(t)
	c.runFor(time.Minute)
	leader := c.findLeader().voter.leader
	leader.nextPlanAt = clock.Never
	c.requireAdminSuccess(newVoterRemoval("witness-1"))
	rejection := c.callAdmin(newVoterRemoval("witness-2"))
	require.Contains(t, rejection.Message, "has not recorded")
	require.Positive(t, rejection.RetryAfterMs)

	leader.nextPlanAt = 0
	c.runFor(time.Second)
	c.requireAdminSuccess(newVoterRemoval("witness-2"))
}

// A region without its last group would get the removed voter as its acceptor.
func TestGroupRemovalWaitsUntilAVoterRemovalIsRecorded(t *testing.T) {
	c := startCluster(t)
	c.runFor(time.Minute)
	c.findLeader().voter.leader.nextPlanAt = clock.Never
	c.requireAdminSuccess(newVoterRemoval("witness-1"))
	rejection := c.callAdmin(&meridianv1.AdminRequest{Action: &meridianv1.AdminRequest_RemoveGroup{RemoveGroup: &meridianv1.RemoveGroup{Name: "e"}}})
	require.Contains(t, rejection.Message, "has not recorded")
}

func TestLeaderRejectsTheAttestationOfANodeThatReports(t *testing.T) {
	c := startCluster(t)
	c.runFor(time.Second)
	for _, attestation := range []*meridianv1.AttestDestroyed{{Region: "e"}, {Group: "e"}, {Voter: "witness-1"}} {
		require.Contains(t, c.attestDestroyed(attestation).Message, "is running")
	}
}

func TestRegionIsNotAttestedWhileTheFileHasMovedOneOfItsNodes(t *testing.T) {
	c := startCluster(t)
	edited := *c.config
	edited.Nodes = slices.Clone(edited.Nodes)
	edited.FindNode("witness-1").Region = "new-site"
	c.setConfig(&edited)
	c.isolateNodes("witness-1", "witness-2")
	c.runFor(5 * time.Second)
	for _, region := range []string{"site", "new-site"} {
		require.Contains(t, c.attestDestroyed(&meridianv1.AttestDestroyed{Region: region}).Message, "in the directory")
	}
	require.Equal(t, meridianv1.Status_STATUS_OK, c.attestDestroyed(&meridianv1.AttestDestroyed{Voter: "witness-2"}).Status)
}

func TestRemovalOfTheLastFullVoterIsRetriedUntilItsSuccessorIsRecorded(t *testing.T) {
	c := startCluster(t)
	leader := c.findLeader()
	for _, voter := range leader.voter.Directory().Voters {
		if !voter.Witness && voter.Node != leader.name {
			c.requireAdminSuccess(newVoterRemoval(voter.Node))
			c.runFor(time.Second)
		}
	}
	rejection := c.callAdmin(newVoterRemoval(leader.name))
	require.Contains(t, rejection.Message, "at least one voter")
	require.Zero(t, rejection.RetryAfterMs)

	c.addVoterNode("voter-a2", "a")
	c.requireAdminSuccess(&meridianv1.AdminRequest{Action: &meridianv1.AdminRequest_AddMember{AddMember: &meridianv1.AddMember{Node: "voter-a2"}}})
	c.runUntil(time.Minute, func() bool { return slices.Contains(leader.voter.member.ListVoters(), "voter-a2") })
	require.Positive(t, leader.voter.checkVoterRemoval(leader.name).RetryAfter)
	c.runFor(time.Second)
	c.requireAdminSuccess(newVoterRemoval(leader.name))
}
