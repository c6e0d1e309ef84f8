package lockstate

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/regional/legacytable"
)

// pollFor polls as the member whose session is 1, and returns its revoked tokens.
func (f *fixture) pollFor(duration time.Duration) (revokedTokens []int64) {
	const interval = 250 * time.Millisecond
	elections := []string{"a"}
	poll := &meridianv1.ElectionSetPoll{MemberId: 1, SessionId: 1, Label: getSessionLabel(1), Weight: 1, Elections: elections, ElectionsDigest: protocol.HashElections(elections)}
	for range duration / interval {
		f.context.Now = f.context.Now.Add(interval)
		reply := f.read(&meridianv1.Request{Operation: meridianv1.Operation_OPERATION_POLL_ELECTION_SET, Name: "set", ElectionSet: poll}).ElectionSet
		f.apply(f.state.appendSetCommands(nil, f.context.Now)...)
		revokedTokens = reply.Assignment.GetRevokedTokens()
	}
	return revokedTokens
}

func (f *fixture) revokeElection(token int64, successor string) meridianv1.Status {
	move := &meridianv1.ElectionMove{Election: "a", Successor: successor, Revoke: true}
	return f.read(&meridianv1.Request{Operation: meridianv1.Operation_OPERATION_MOVE_ELECTION, Name: "set", Token: token, ElectionMove: move}).Status
}

func (f *fixture) validateElection(token int64) (validityMs uint32) {
	f.answerProbe(1)
	return f.read(&meridianv1.Request{Operation: meridianv1.Operation_OPERATION_VALIDATE_TOKEN, Name: "set/a", Token: token}).ValidityMs
}

func TestRevocationOutlastsEveryValidation(t *testing.T) {
	for _, changesLeader := range []bool{false, true} {
		f := newFixture(t)
		token := f.acquire(1, "set/a").Token
		f.pollFor(2 * time.Second)
		require.Equal(t, meridianv1.Status_STATUS_FAILED_PRECONDITION, f.revokeElection(token, "absent"))
		require.NotZero(t, f.validateElection(token))
		require.Equal(t, statusOK, f.revokeElection(token, ""))
		if changesLeader {
			follower := newFixture(t)
			follower.catchUpWith(f)
			f, follower.lastRequestID = follower, f.lastRequestID
			f.state.StartLeading(f.context.Now)
		}
		f.pollFor(time.Second)
		if !changesLeader { // A new leader needs no repetition.
			require.Equal(t, statusOK, f.revokeElection(token, ""))
		}
		require.Zero(t, f.validateElection(token))
		require.Zero(t, f.newFollower().validateElection(token), "after a snapshot")
		require.Empty(t, f.pollFor(testTTL))
		require.Equal(t, []int64{token}, f.pollFor(2*time.Second))

		f.releaseHolder("set/a")
		f.answerProbe(1)
		f.apply(f.advanceClock(0)...)
		require.NotZero(t, f.validateElection(f.acquire(1, "set/a").Token))
		require.Equal(t, meridianv1.Status_STATUS_NOT_HELD, f.revokeElection(token, ""))
	}
}

func TestRevocationEntryEndsTheValidityWithoutItsSuccessor(t *testing.T) {
	f := newFixture(t)
	token := f.acquire(1, "set/a").Token
	f.pollFor(time.Second)
	move := &meridianv1.ElectionMove{Election: "a", Successor: "absent", Revoke: true}
	require.Equal(t, statusOK, f.write(&meridianv1.Request{Operation: meridianv1.Operation_OPERATION_MOVE_ELECTION, Name: "set", Token: token, ElectionMove: move}).Status)
	require.Zero(t, f.validateElection(token))
}

func TestLoggedRevocationIsNeverRejected(t *testing.T) {
	f := newFixture(t)
	token := f.acquire(1, "set/a").Token
	f.pollFor(time.Second)
	require.Equal(t, statusOK, f.revokeElection(token, ""))
	require.Equal(t, statusOK, f.revokeElection(token, "absent"))
	f.advanceClock(8 * time.Second) // The planner forgets the holder.
	require.Equal(t, statusOK, f.revokeElection(token, ""))
	require.Equal(t, []int64{token}, f.pollFor(time.Second))
}

func TestValidationsOfAnotherGrantDoNotDelayARevocation(t *testing.T) {
	f := newFixture(t)
	token, otherToken := f.acquire(1, "set/a").Token, f.acquire(1, "other").Token
	f.pollFor(time.Second)
	f.validateElection(token)
	require.Equal(t, statusOK, f.revokeElection(token, ""))
	require.Empty(t, f.pollFor(testTTL))
	f.read(&meridianv1.Request{Operation: meridianv1.Operation_OPERATION_VALIDATE_TOKEN, Name: "other", Token: otherToken})
	require.Equal(t, []int64{token}, f.pollFor(3*time.Second))
}

func TestNewLeaderCountsFromWhenItAppliedTheRevocation(t *testing.T) {
	for _, loadsSnapshot := range []bool{false, true} {
		leader, follower := newFixture(t), newFixture(t)
		token := leader.acquire(1, "set/a").Token
		leader.pollFor(time.Second)
		leader.validateElection(token)
		require.Equal(t, statusOK, leader.revokeElection(token, ""))
		if follower.catchUpWith(leader); loadsSnapshot {
			follower = leader.newFollower()
		}
		follower.context.Now = follower.context.Now.Add(testTTL / 2)
		follower.state.StartLeading(follower.context.Now)
		require.Empty(t, follower.pollFor(testTTL/2+2*time.Second))
		require.Equal(t, loadsSnapshot, len(follower.pollFor(time.Second)) == 0)
	}
}

func TestPlannerRejectsNothingUntilMembersCanHavePolledTheNewOwner(t *testing.T) {
	f := newFixture(t)
	f.advanceClock(0)
	f.advanceClock(time.Minute)
	f.applyView(2, &meridianv1.Namespace{Group: "local", Epoch: 2, TableId: 2})
	token := f.acquire(1, "set/a").Token
	getSet := func() meridianv1.Status {
		return f.read(&meridianv1.Request{Operation: meridianv1.Operation_OPERATION_GET_ELECTION_SET, Name: "set"}).Status
	}
	require.Equal(t, statusRetry, f.revokeElection(token, ""))
	require.Equal(t, statusRetry, getSet())
	f.pollFor(time.Second)
	require.Equal(t, statusRetry, f.revokeElection(token, "absent"))
	f.pollFor(time.Second)
	require.Equal(t, meridianv1.Status_STATUS_FAILED_PRECONDITION, f.revokeElection(token, "absent"))
	require.Equal(t, statusOK, getSet())
}

func TestUncommittedRevocationStartsNoHandover(t *testing.T) {
	f, elections := newFixture(t), []string{"a"}
	token := f.acquire(1, "set/a").Token
	countPendingHandovers := func() uint32 {
		standby := &meridianv1.ElectionSetPoll{MemberId: 2, Label: getSessionLabel(2), Weight: 1, Elections: elections, ElectionsDigest: protocol.HashElections(elections)}
		for range 8 {
			f.pollFor(250 * time.Millisecond)
			f.read(&meridianv1.Request{Operation: meridianv1.Operation_OPERATION_POLL_ELECTION_SET, Name: "set", ElectionSet: standby})
		}
		return f.state.electionSets.DescribeSet(f.context.Now, f.getTable().Namespace.Name, "set").PendingHandoverCount
	}
	require.Zero(t, countPendingHandovers())
	c := &call{Context: f.context, electionSets: &f.state.electionSets}
	c.version = legacytable.GrantRevocationVersion
	c.request = &meridianv1.Request{Namespace: f.getTable().Namespace.Name, Name: "set", Token: token, ElectionMove: &meridianv1.ElectionMove{Election: "a", Revoke: true}}
	f.getTable().moveElection(c)
	require.True(t, c.isDeferred)
	require.Zero(t, countPendingHandovers())
	require.Equal(t, statusOK, f.revokeElection(token, ""))
	require.EqualValues(t, 1, countPendingHandovers())
}
