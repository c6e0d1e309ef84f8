package electionset

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol"
)

// listAskedLabels polls for each instance without its list, and returns those that are asked for it.
func (f *fleet) listAskedLabels(sender Sender) (labels []string) {
	for _, i := range f.instances {
		request := &meridianv1.Request{Namespace: "orders", Name: "set", ElectionSet: i.poll}
		reply, err := f.registry.AnswerPoll(f.now, f, sender, request)
		if !errors.Is(err, ErrAwaitingUpload) {
			require.NoError(f.t, err)
		}
		if reply.GetNeedsElections() {
			labels = append(labels, i.poll.Label)
		}
	}
	return labels
}

func TestNewLeaderAsksOneMemberForASharedList(t *testing.T) {
	f := newFleet(t)
	f.addInstances(100, listElections(10))
	require.Equal(t, []string{"1"}, f.listAskedLabels(Sender{}))
	require.Equal(t, []string{"1"}, f.listAskedLabels(Sender{}), "a member sends its list after the second request")

	_, err := f.sendPoll("set", f.instances[0])
	require.NoError(t, err)
	require.Empty(t, f.listAskedLabels(Sender{}))
	require.Len(t, f.registry.sets.Values()[0].members, 100)
	require.Empty(t, f.registry.uploads)
}

func TestAnotherMemberIsAskedWhileTheListIsMissing(t *testing.T) {
	f := newFleet(t)
	f.addInstances(100, listElections(10))
	f.listAskedLabels(Sender{})
	f.now = f.now.Add(responseTimeout)
	require.Equal(t, []string{"1", "2"}, f.listAskedLabels(Sender{}))
}

func TestMemberWaitsForNoOtherListOrIdentity(t *testing.T) {
	f := newFleet(t)
	f.addInstances(2, listElections(10))
	f.addInstances(2, listElections(11))
	require.Equal(t, []string{"1", "3"}, f.listAskedLabels(Sender{Identity: 1}))
	f.instances = f.instances[1:]
	require.Equal(t, []string{"2", "3"}, f.listAskedLabels(Sender{Identity: 2}))
}

func TestLocalMemberWaitsForNoRemoteUpload(t *testing.T) {
	f := newFleet(t)
	f.addInstances(3, listElections(10))
	require.Equal(t, []string{"1"}, f.listAskedLabels(Sender{IsRemote: true}))
	f.instances = f.instances[1:]
	require.Equal(t, []string{"2"}, f.listAskedLabels(Sender{}))
}

func TestEveryMemberLearnsThatItsListIsRejected(t *testing.T) {
	f := newFleet(t)
	f.addInstances(3, listElections(maxElectionsPerSet+1))
	for _, i := range f.instances {
		_, err := f.sendPoll("set", i)
		require.ErrorContains(t, err, "would have")
	}
}

func TestPendingUploadsAreBoundedAndExpire(t *testing.T) {
	f := newFleet(t)
	for index := range 2 * maxPendingUploads {
		f.addInstances(1, []string{fmt.Sprint(index)})
	}
	require.Len(t, f.listAskedLabels(Sender{Identity: protocol.IdentityID(1)}), 2*maxPendingUploads)
	require.Len(t, f.registry.uploads, maxPendingUploads)
	f.instances = nil
	f.expireMembers()
	require.Empty(t, f.registry.uploads)
}
