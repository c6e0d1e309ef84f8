package lockstate

import (
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

// newFollower returns a replica that has loaded a snapshot of f.
func (f *fixture) newFollower() *fixture {
	follower, decoder := newFixture(f.t), &SnapshotDecoder{}
	_, err := decoder.Write(encodeSnapshot(f.t, f.state))
	require.NoError(f.t, err)
	follower.state, err = decoder.FinishState(f.context.Now)
	require.NoError(f.t, err)
	follower.entries, follower.context.Now, follower.lastRequestID = append([][]byte(nil), f.entries...), f.context.Now, f.lastRequestID
	return follower
}

// catchUpWith applies the missing entries of leader at its current time.
func (f *fixture) catchUpWith(leader *fixture) {
	f.context.Now, f.context.Output = leader.context.Now, nil
	defer func() { f.context.Output = f }()
	for _, entry := range leader.entries[len(f.entries):] {
		f.entries = append(f.entries, entry)
		require.NoError(f.t, f.state.Apply(f.context, entry))
	}
}

// visitAgePages returns the number of pages.
func (f *fixture) visitAgePages(isLeader bool, visit func([]*peerpb.SessionAges)) (pageCount int) {
	for cursor := (&peerpb.SessionCursor{}); cursor != nil; pageCount++ {
		var page []*peerpb.SessionAges
		page, cursor = f.state.ListAges(cursor, isLeader, f.context.Now)
		visit(page)
	}
	return pageCount
}

// startTerm makes f the leader of voterCount voters, of which respondents answer.
func (f *fixture) startTerm(voterCount int, respondents ...*fixture) {
	f.state.StartLeading(f.context.Now)
	for index, respondent := range respondents {
		respondent.context.Now = f.context.Now
		respondent.visitAgePages(false, func(page []*peerpb.SessionAges) { f.state.CountVoterAges(page, index, voterCount, f.context.Now) })
	}
}

// requireSessionAge checks that the next expiry is that of sessions which were renewed expectedAge ago.
func (f *fixture) requireSessionAge(expectedAge time.Duration) (expiredIDs []uint64) {
	require.Empty(f.t, f.advanceClock(f.context.Drift.AddMargin(testTTL)-expectedAge-1))
	commands := f.advanceClock(1)
	require.Len(f.t, commands, 1)
	return commands[0].GetExpire().SessionIds
}

// shareRequest lets replicas record request at the time of f.
func (f *fixture) shareRequest(request *meridianv1.Request, replicas ...*fixture) {
	for _, replica := range replicas {
		replica.state.RecordRenewals(f.buildBatch(request).Segments, f.context.Now)
	}
}

func TestNewLeaderCountsFromTheLatestRenewalOfAMajority(t *testing.T) {
	for respondentCount, expectedAge := range []time.Duration{0, 0, 3 * time.Second} {
		leader := newFixture(t)
		incarnation := leader.acquire(1, "a").Incarnation
		successor, uninformed, informed := leader.newFollower(), leader.newFollower(), leader.newFollower()
		leader.advanceClock(4 * time.Second)
		leader.shareRequest(buildRenewal(1, incarnation), informed)
		leader.advanceClock(3 * time.Second)
		successor.catchUpWith(leader)
		successor.startTerm(5, []*fixture{uninformed, informed}[:respondentCount]...)
		successor.requireSessionAge(expectedAge)
	}
}

func TestRestartedLeaderKeepsTheExpiryOfManySessions(t *testing.T) {
	const sessionCount = 2*maxAgesPerPage + 1
	leader := newFixture(t)
	for id := range uint64(sessionCount) {
		leader.acquire(id+1, strconv.FormatUint(id, 10))
	}
	first, second := leader.newFollower(), leader.newFollower()
	require.Equal(t, 3, first.visitAgePages(false, func([]*peerpb.SessionAges) {}))
	leader.advanceClock(9 * time.Second)
	restarted := leader.newFollower()
	restarted.startTerm(3, first, second)
	require.Len(t, restarted.requireSessionAge(9*time.Second), sessionCount)
}

func TestRestartedFollowerAppliesOnlyAgesThatCoverItsRecords(t *testing.T) {
	for isRenewed, expectedAge := range map[bool]time.Duration{false: 6 * time.Second, true: 0} {
		leader := newFixture(t)
		incarnation := leader.acquire(1, "a").Incarnation
		successor := leader.newFollower()
		leader.advanceClock(5 * time.Second)
		restarted := leader.newFollower()
		leader.advanceClock(time.Second)
		leader.visitAgePages(true, func(page []*peerpb.SessionAges) {
			if isRenewed { // The renewal overtakes the page.
				leader.shareRequest(buildRenewal(1, incarnation), leader, restarted)
			}
			restarted.state.ApplyLeaderAges(page, leader.context.Now, leader.context.Now)
		})
		successor.catchUpWith(leader)
		successor.startTerm(3, restarted)
		successor.requireSessionAge(expectedAge)
	}
}

func TestLeaderAgesCoverARenewalThatIsNotAnsweredYet(t *testing.T) {
	leader := newFixture(t)
	incarnation := leader.acquire(1, "a").Incarnation
	successor, follower := leader.newFollower(), leader.newFollower()
	leader.advanceClock(5 * time.Second)
	leader.shareRequest(buildRenewal(1, incarnation), leader, follower)
	leader.advanceClock(time.Second)
	leader.visitAgePages(true, func(page []*peerpb.SessionAges) {
		follower.state.ApplyLeaderAges(page, leader.context.Now, leader.context.Now)
	})
	successor.catchUpWith(leader)
	successor.startTerm(3, follower)
	successor.requireSessionAge(time.Second)
}

func TestRenewalByAnotherIdentityIsNotRecorded(t *testing.T) {
	leader := newFixture(t)
	incarnation := leader.acquire(1, "a").Incarnation
	follower := leader.newFollower()
	leader.advanceClock(5 * time.Second)
	leader.identity++
	leader.shareRequest(buildRenewal(1, incarnation), leader, follower)
	leader.startTerm(3, follower)
	leader.requireSessionAge(5 * time.Second)
}

func TestRevocationCoversARenewalThatItOvertakes(t *testing.T) {
	leader := newFixture(t)
	grant := leader.acquire(1, "a")
	successor, follower := leader.newFollower(), leader.newFollower()
	leader.advanceClock(2 * time.Second)
	leader.write(&meridianv1.Request{Operation: meridianv1.Operation_OPERATION_FORCE_RELEASE, Name: "a", Token: grant.Token})
	follower.catchUpWith(leader)
	leader.shareRequest(buildRenewal(1, grant.Incarnation), follower)
	successor.catchUpWith(leader)
	successor.startTerm(3, follower)
	successor.requireSessionAge(0)
}

func TestForcedReleaseDoesNotProlongADeadHolder(t *testing.T) {
	leader := newFixture(t)
	grant := leader.acquire(1, "a")
	successor, follower := leader.newFollower(), leader.newFollower()
	leader.advanceClock(9 * time.Second)
	leader.write(&meridianv1.Request{Operation: meridianv1.Operation_OPERATION_FORCE_RELEASE, Name: "a", Token: grant.Token})
	follower.catchUpWith(leader)
	successor.catchUpWith(leader)
	successor.startTerm(3, follower)
	successor.requireSessionAge(9 * time.Second)
}

func TestUpgradeCoversRenewalsThatWereNotShared(t *testing.T) {
	leader := newFixture(t)
	leader.setVersion(sharedRenewalVersion - 1)
	leader.acquire(1, "a")
	first, second := leader.newFollower(), leader.newFollower()
	leader.advanceClock(5 * time.Second)
	leader.entries = append(leader.entries, EncodeUpgradeEntry(leader.state.version))
	first.catchUpWith(leader)
	second.catchUpWith(leader)
	first.startTerm(3, second)
	first.requireSessionAge(0)
}

func TestValidationPromisesOnlyWhatEveryReplicaWaitsFor(t *testing.T) {
	f := newFixture(t)
	f.commitDelay = time.Second
	grant := f.acquire(1, "a")
	getValidity := func() uint32 {
		response := f.read(&meridianv1.Request{Operation: meridianv1.Operation_OPERATION_VALIDATE_TOKEN, Name: "a", Token: grant.Token})
		require.Equal(t, statusOK, response.Status)
		return response.ValidityMs
	}
	f.advanceClock(4 * time.Second)
	require.EqualValues(t, 5000, getValidity())
	f.startTerm(3)
	require.Zero(t, getValidity())
	f.read(buildRenewal(1, grant.Incarnation))
	require.EqualValues(t, 10_000, getValidity())
}

// BenchmarkRecordRenewals uses more sessions than the caches hold, because a session is renewed only every 2 s.
func BenchmarkRecordRenewals(b *testing.B) {
	const sessionCount, sessionsPerBatch = 300_000, 500
	f, batches := newFixture(b), make([][]byte, sessionCount/sessionsPerBatch)
	for id := range uint64(sessionCount) {
		incarnation := f.write(&meridianv1.Request{Operation: meridianv1.Operation_OPERATION_OPEN_SESSION, SessionId: id + 1}).Incarnation
		batch := &batches[rand.IntN(len(batches))]
		*batch = append(*batch, f.buildBatch(buildRenewal(id+1, incarnation)).Segments...)
	}
	for b.Loop() {
		for _, segments := range batches {
			f.state.RecordRenewals(segments, f.context.Now)
		}
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*sessionCount), "ns/session")
}
