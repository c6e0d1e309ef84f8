package protocol

import (
	"testing"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

func TestOnlyAResponseWithoutAResultIsAnAcknowledgement(t *testing.T) {
	released := AppendItem(nil, &meridianv1.Response{Id: 1 << 40, ValidityMs: 10_000})
	require.True(t, IsAcknowledgement(released))
	require.False(t, IsAcknowledgement(released[:len(released)-1]))
	require.False(t, IsAcknowledgement([]byte{itemTag, 1, 0x08}), "the ID has no value")
	for _, response := range []*meridianv1.Response{
		{Id: 2, Token: 7, ValidityMs: 10_000},
		{Id: 2, Status: meridianv1.Status_STATUS_LOCKED},
		{Id: 2, State: &meridianv1.LockState{}},
		{Event: meridianv1.Event_EVENT_GRANTED},
	} {
		require.False(t, IsAcknowledgement(AppendItem(nil, response)), response)
		require.False(t, IsAcknowledgement(AppendItem(released, response)), response)
	}
}
