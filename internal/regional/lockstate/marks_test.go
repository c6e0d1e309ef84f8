package lockstate

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/regional/lockstate/statepb"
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
	f.context.Now = leader.context.Now
	for _, entry := range leader.entries[len(f.entries):] {
		f.entries = append(f.entries, entry)
		f.context.AppliedIndex = uint64(len(f.entries))
		require.NoError(f.t, f.state.Apply(f.context, entry))
	}
}

// requireExpiryAfterElection starts a term, and checks when its leader proposes an expiry.
func (f *fixture) requireExpiryAfterElection(expectedDelay time.Duration) {
	f.apply(f.state.StartLeading(f.context.Now))
	require.Empty(f.t, f.advanceClock(expectedDelay-1))
	require.Len(f.t, f.advanceClock(1), 1)
}

func TestHealthyRenewalsAreLoggedOncePerTerm(t *testing.T) {
	f := newFixture(t)
	incarnation := f.acquire(1, "a").Incarnation
	f.apply(f.state.StartLeading(f.context.Now))
	entryCount := len(f.entries)
	for range 20 {
		require.Empty(t, f.advanceClock(testTTL/protocol.RenewalsPerTTL+renewalTolerance-1))
		require.Equal(t, []uint64{1}, f.read(buildRenewal(1, incarnation)).Renewals)
	}
	require.Len(t, f.entries, entryCount+1)
}

func TestRestartedReplicaKeepsTheExpiryOfASilentSession(t *testing.T) {
	leader := newFixture(t)
	leader.acquire(1, "a")
	leader.advanceClock(testTTL / 2)
	follower := leader.newFollower()
	leader.state.RepeatSilenceReports(leader.context.Now)
	leader.advanceClock(time.Second)
	follower.catchUpWith(leader)
	follower.requireExpiryAfterElection(leader.context.Drift.Stretch(testTTL) - testTTL/2 - time.Second)
}

func TestReplayedLogProlongsASilentSessionByOneRepeatInterval(t *testing.T) {
	leader := newFixture(t)
	restarted := leader.newFollower()
	leader.acquire(1, "a")
	const silence = testTTL * 9 / 10
	for range silence / scanInterval {
		leader.advanceClock(scanInterval)
	}
	restarted.catchUpWith(leader)
	restarted.apply(restarted.state.StartLeading(restarted.context.Now))
	require.Empty(t, restarted.advanceClock(leader.context.Drift.Stretch(testTTL)-silence-1))
	require.Len(t, restarted.advanceClock(repeatInterval+1), 1)
}

func TestMassDeathRepeatsFewReportsAndUsesSmallEntries(t *testing.T) {
	const sessionCount, maxBytesPerSession = 3 * maxReportsPerTick, 11
	f := newFixture(t)
	for id := range uint64(sessionCount) {
		f.acquire(id+1, strconv.FormatUint(id, 10))
	}
	firstIndex := len(f.entries)
	for range testTTL / scanInterval {
		require.Empty(t, f.advanceClock(scanInterval))
	}
	byteCount := 0
	for _, entry := range f.entries[firstIndex:] {
		require.Less(t, len(entry), maxBytesPerSession*maxReportsPerTick)
		byteCount += len(entry)
	}
	require.Less(t, byteCount, maxBytesPerSession*(sessionCount+maxRepeatsPerInterval*int(testTTL/repeatInterval)))
}

func TestSilenceReportShortensNoAcknowledgedRenewal(t *testing.T) {
	for _, name := range []string{"renewal after the report", "command before the report", "command in the snapshot"} {
		t.Run(name, func(t *testing.T) {
			leader := newFixture(t)
			follower := leader.newFollower()
			incarnation := leader.acquire(1, "a").Incarnation
			follower.catchUpWith(leader)
			leader.context.Now = leader.context.Now.Add(testTTL / 2)
			report := leader.state.ListTimeoutCommands(leader.context)
			require.NotNil(t, report[0].GetReportSilence())
			if name != "renewal after the report" {
				leader.acquire(1, "b")
			}
			if name == "command in the snapshot" {
				follower = leader.newFollower()
			}
			leader.apply(report...)
			if name == "renewal after the report" {
				require.Equal(t, []uint64{1}, leader.read(buildRenewal(1, incarnation)).Renewals)
			}
			follower.catchUpWith(leader)
			follower.requireExpiryAfterElection(leader.context.Drift.Stretch(testTTL))
		})
	}
}

func TestMarksAreNotTrustedBeforeTheUpgrade(t *testing.T) {
	f := newFixture(t)
	f.state.version, f.state.unstableTermCount = markVersion-1, 4
	f.acquire(1, "a")
	f.apply(f.state.StartLeading(f.context.Now))
	require.Zero(t, f.state.unstableTermCount, "a replica of release 0.1.0 must not expect logged renewals")
	f.apply(&statepb.Command{Kind: &statepb.Command_TermEvent{TermEvent: statepb.TermEvent_TERM_EVENT_STARTED}})
	entryCount := len(f.entries)
	f.advanceClock(testTTL)
	require.Len(t, f.entries, entryCount)
	f.requireExpiryAfterElection(f.context.Drift.Stretch(testTTL))
}

func TestValidationPromisesOnlyWhatEveryReplicaWaitsFor(t *testing.T) {
	f := newFixture(t)
	grant := f.acquire(1, "a")
	getValidity := func() uint32 {
		response := f.read(&meridianv1.Request{Operation: meridianv1.Operation_OPERATION_VALIDATE_TOKEN, Name: "a", Token: grant.Token})
		require.Equal(t, statusOK, response.Status)
		return response.ValidityMs
	}
	f.advanceClock(4 * time.Second)
	require.EqualValues(t, 6000, getValidity())
	f.apply(f.state.StartLeading(f.context.Now))
	require.Zero(t, getValidity())
	f.read(buildRenewal(1, grant.Incarnation))
	require.EqualValues(t, 10_000, getValidity())
	f.advanceClock(4 * time.Second)
	f.getTable().endFreeze(f.context.Now)
	require.Zero(t, getValidity())
}
