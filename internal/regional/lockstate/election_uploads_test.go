package lockstate

import (
	"testing"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol"
)

// Any status but RETRY would stop the second member's elector.
func TestPollIsRetriedWhileAnotherMemberSendsItsList(t *testing.T) {
	f, names := newFixture(t), []string{"a"}
	sendPoll := func(memberID uint64, elections []string) *meridianv1.Response {
		poll := &meridianv1.ElectionSetPoll{
			MemberId: memberID << 40, Label: "label", Weight: 1,
			Elections: elections, ElectionsDigest: protocol.HashElections(names),
		}
		operation := meridianv1.Operation_OPERATION_POLL_ELECTION_SET
		return f.read(&meridianv1.Request{Operation: operation, Name: "set", ElectionSet: poll})
	}
	require.True(t, sendPoll(1, nil).ElectionSet.NeedsElections)
	response := sendPoll(2, nil)
	require.Equal(t, meridianv1.Status_STATUS_RETRY, response.Status)
	require.NotZero(t, response.RetryAfterMs)

	require.Equal(t, statusOK, sendPoll(1, names).Status)
	response = sendPoll(2, nil)
	require.Equal(t, statusOK, response.Status)
	require.False(t, response.ElectionSet.NeedsElections)
}
