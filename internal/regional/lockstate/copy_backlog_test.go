package lockstate

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/protocol"
)

// addFollower returns a replica that applies each later entry of the owner.
func (f *copyFixture) addFollower() *State {
	follower := f.restoreSnapshot()
	f.onApply = func(entry []byte) {
		require.NoError(f.t, follower.Apply(&Context{Now: f.context.Now, Index: f.context.Index, GetGatewayID: f.context.GetGatewayID}, entry))
	}
	return follower
}

func TestNewLeaderCopiesOnlyItsBacklog(t *testing.T) {
	const lockCount = 2 * maxChangeChunkSize / protocol.MaxValueSize
	for name, chooseLeader := range map[string]func(f *copyFixture, follower *State) *State{
		"previous leader": func(f *copyFixture, _ *State) *State { return f.state },
		"follower":        func(_ *copyFixture, follower *State) *State { return follower },
		"snapshot":        func(f *copyFixture, _ *State) *State { return f.restoreSnapshot() },
		"snapshot of a follower": func(f *copyFixture, follower *State) *State {
			return (&fixture{t: f.t, state: follower, context: f.context}).restoreSnapshot()
		},
	} {
		for _, nameLength := range []int{4, protocol.MaxNameLength} {
			t.Run(fmt.Sprint(name, " ", nameLength), func(t *testing.T) {
				f := newCopyFixture(t)
				f.skipsInvariants, f.secondary.skipsInvariants = true, true
				follower := f.addFollower()
				f.logAcknowledgements()
				for index := range lockCount {
					request := buildAcquire(1, false, fmt.Sprintf("%0*d", nameLength, index))
					request.Value = make([]byte, protocol.MaxValueSize)
					f.send(fromRemote, request)
					f.advanceCopies()
				}
				f.chunks, f.onApply = nil, func([]byte) {}
				f.replaceLeader(chooseLeader(f, follower))
				f.advanceCopies()
				require.Nil(t, f.getTable().tracker.stream.whole)
				f.synchronize()
				require.Equal(t, lockCount, f.takeOver().getTable().LockCount())
			})
		}
	}
}

func TestLoggedAcknowledgementEmptiesTheBacklogOfAFollower(t *testing.T) {
	f := newCopyFixture(t)
	f.skipsInvariants, f.secondary.skipsInvariants = true, true
	tracker := f.addFollower().tablesByName[testNamespace].tracker
	for index := range maxUnencodedSize / listedChangeOverhead {
		f.send(fromRemote, buildAcquire(1, false, fmt.Sprint(index)))
	}
	require.Len(t, tracker.backlog.chunks, 1)
	f.synchronize()
	f.logAcknowledgements()
	require.Zero(t, tracker.estimateSize())
}
