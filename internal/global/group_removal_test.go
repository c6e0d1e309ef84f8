package global

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

func TestGroupRemovalWaitsForItsHistories(t *testing.T) {
	c := startCluster(t)
	change := &meridianv1.SetHistory{Name: "a", History: &meridianv1.HistorySettings{RetentionMs: 1e9}}
	c.requireAdminSuccess(&meridianv1.AdminRequest{Action: &meridianv1.AdminRequest_SetHistory{SetHistory: change}})
	removeGroup := func(name string) *meridianv1.Response {
		return c.callAdmin(&meridianv1.AdminRequest{Action: &meridianv1.AdminRequest_RemoveGroup{RemoveGroup: &meridianv1.RemoveGroup{Name: name}}})
	}
	require.Zero(t, removeGroup("a").RetryAfterMs, "an owner is rejected at once")
	require.NotEmpty(t, directory.FindGroup(c.findLeader().voter.Directory(), "b").GetMembers().GetNodes())

	obstacle := "has the only copy"
	c.interceptEnvelope = func(envelope *peerpb.Envelope) bool {
		if query := envelope.GetHistoryRemovalQuery(); query != nil {
			reply := &peerpb.HistoryRemovalReply{Group: envelope.ToGroup, DirectoryIndex: query.DirectoryIndex, Obstacle: obstacle}
			c.nodes[envelope.To].Send(&peerpb.Envelope{To: envelope.From, Body: &peerpb.Envelope_HistoryRemovalReply{HistoryRemovalReply: reply}})
		}
		return true
	}
	require.NotZero(t, removeGroup("b").RetryAfterMs)
	c.runFor(45 * time.Second)
	require.Contains(t, removeGroup("b").Message, "replica b of group b has the only copy")
	obstacle = ""
	c.runFor(time.Second)
	require.Contains(t, removeGroup("b").Message, `owns or is receiving namespace "b"`, "the state machine decides")
}
