package replication

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/actor"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

type testAttachments struct {
	attachmentID                     uint64
	attachments, receivedAttachments [][]byte
}

func (a *testAttachments) ListAttachments() (uint64, [][]byte) { return a.attachmentID, a.attachments }

func (a *testAttachments) ReceiveAttachments(attachments [][]byte) {
	a.receivedAttachments = append(a.receivedAttachments, attachments...)
}

func TestOnlyOneHeartbeatCarriesAttachmentsThatHaveAnID(t *testing.T) {
	for id, expectsOneCopy := range []bool{false, true} {
		g, leader, followers := startGroup(t)
		leader.attachmentID, leader.attachments = uint64(id), [][]byte{[]byte("renewals")}
		copyCount := 0
		g.interceptMessage = func(envelope *peerpb.Envelope) bool {
			copyCount += len(envelope.GetReplication().GetRaft().GetAttachments())
			return true
		}
		for range 10 {
			leader.member.ReadIndex(func(bool) {})
			g.runFor(actor.TickInterval)
		}
		require.Equal(t, expectsOneCopy, copyCount == len(followers), "%d copies with ID %d", copyCount, id)
		require.NotEmpty(t, followers[0].receivedAttachments)
	}
}

func TestFollowerConfirmsNothingUntilLostAttachmentsAreRepeated(t *testing.T) {
	g, leader, followers := startGroup(t)
	followers[1].isIsolated = true
	leader.attachmentID, leader.attachments = 1, [][]byte{[]byte("renewals")}
	g.interceptMessage = func(envelope *peerpb.Envelope) bool {
		return len(envelope.GetReplication().GetRaft().GetAttachments()) == 0
	}
	isConfirmed := false
	leader.member.ReadIndex(func(confirmed bool) { isConfirmed = confirmed })
	g.runFor(4 * exchangeTime)
	require.False(t, isConfirmed)

	g.interceptMessage = nil
	g.runFor(4 * exchangeTime)
	require.True(t, isConfirmed)
	require.Equal(t, leader.attachments, followers[0].receivedAttachments)
}
