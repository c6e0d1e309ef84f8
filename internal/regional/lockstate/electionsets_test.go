package lockstate

import (
	"testing"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol"
)

func TestPollCannotNameAnotherIdentitysSession(t *testing.T) {
	f, elections := newFixture(t), []string{"a"}
	f.acquire(1, "set/a")
	f.identity++
	poll := &meridianv1.ElectionSetPoll{MemberId: 1, SessionId: 1, Label: "other", Weight: 1, Elections: elections, ElectionsDigest: protocol.HashElections(elections)}
	request := &meridianv1.Request{Operation: meridianv1.Operation_OPERATION_POLL_ELECTION_SET, Name: "set", ElectionSet: poll}
	require.Equal(t, meridianv1.Status_STATUS_PERMISSION_DENIED, f.read(request).Status)
	require.Empty(t, f.state.SummarizeElectionSets(f.context.Now))

	poll.SessionId = 2 // A poll may overtake the first command of its own session.
	require.Equal(t, statusOK, f.read(request).Status)
}
