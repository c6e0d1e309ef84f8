package global

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/global/delegation"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

func (c *testCluster) setWallClockOffsets(offset time.Duration) {
	for _, node := range c.nodes {
		node.wallClockOffset = offset
	}
	c.runFor(wallClockQueryInterval + time.Second)
}

// getTokenLead returns how far the highest range ends after the wall clock.
func (c *testCluster) getTokenLead() time.Duration {
	return time.Unix(0, c.findLeader().voter.Directory().TokenLimit).Sub(c.nodes["a"].WallTime())
}

// startClusterWithTokenLead starts voters whose wall clocks are lead before the end of the token ranges, as after a recovery.
func startClusterWithTokenLead(t *testing.T, lead time.Duration) *testCluster {
	c := startCluster(t)
	c.setWallClockOffsets(c.getTokenLead() - lead - wallClockQueryInterval - time.Second)
	for _, name := range c.config.ListVoters() {
		c.nodes[name].voter.wallClockBaseline = wallClockBaseline{}
		c.nodes[name].voter.sampleWallClock()
	}
	return c
}

// useOverlappingRanges lowers the format version to 4, whose moves wait for tokens.
func (c *testCluster) useOverlappingRanges() *testCluster {
	for _, name := range c.config.ListVoters() {
		state := c.nodes[name].voter.promises.State()
		state.Version, state.Directory.Version = 4, 4
		for _, namespace := range state.Directory.Namespaces {
			namespace.TokenFloor, namespace.TokenLimit = state.TokenFloor, state.Directory.TokenLimit
		}
	}
	return c
}

// completeMove reports the ownership release of namespace "a", if it is moving.
func (c *testCluster) completeMove() (wasMoving bool) {
	leader := c.findLeader().voter.leader
	namespace := directory.FindNamespace(leader.Directory(), "a")
	leader.receiveNamespaceReport(&peerpb.NamespaceReport{
		Kind: peerpb.NamespaceReportKind_NAMESPACE_REPORT_KIND_RELEASED, Group: namespace.Group, Namespace: "a", MoveId: namespace.Move.GetId(),
	})
	c.runFor(300 * time.Millisecond)
	return namespace.Move != nil
}

func TestMovesDoNotOutrunTheWallClock(t *testing.T) {
	c := startClusterWithTokenLead(t, 37*time.Second).useOverlappingRanges()
	newRequest := func(region string) *meridianv1.AdminRequest {
		return &meridianv1.AdminRequest{Action: &meridianv1.AdminRequest_MoveNamespace{MoveNamespace: &meridianv1.MoveNamespace{Name: "a", Region: region}}}
	}
	response := c.callAdmin(newRequest("b"))
	require.Equal(t, meridianv1.Status_STATUS_FAILED_PRECONDITION, response.Status)
	require.Positive(t, response.RetryAfterMs)

	c.runFor(26 * time.Second)
	for _, region := range []string{"b", "a", "b"} {
		c.requireAdminSuccess(newRequest(region))
		require.True(t, c.completeMove())
		namespace := directory.FindNamespace(c.findLeader().voter.Directory(), "a")
		require.Equal(t, region, namespace.Group)
		require.GreaterOrEqual(t, namespace.TokenLimit-namespace.TokenFloor, int64(1<<31))
		require.Less(t, c.getTokenLead(), 18*time.Second)
		c.runFor(2 * time.Second)
	}
}

// A minimal range grows during the wait, which prolongs it.
func TestMoveOfAGrowingRangeIsAnsweredBeforeItsGatewayTimesOut(t *testing.T) {
	const gatewayRetryInterval = 900 * time.Millisecond
	for lead := 21 * time.Second; lead < 23*time.Second; lead += time.Second / 4 {
		c := startClusterWithTokenLead(t, lead).useOverlappingRanges()
		leader := c.findLeader().voter.leader
		call := &peerpb.AdminCall{Gateway: "e", Request: &meridianv1.AdminRequest{
			Action: &meridianv1.AdminRequest_MoveNamespace{MoveNamespace: &meridianv1.MoveNamespace{Name: "a", Region: "b"}},
		}}
		command, _ := leader.coordinator.NewAdminCommand(leader.promises.State(), c.config, call, c.now)
		leader.proposeCommand(command)
		c.runFor(time.Second)
		require.True(t, c.completeMove())
		c.runFor(time.Second / 2)

		for answeredAt := c.now; !leader.admitTokenRange(call); {
			sentAt := c.now
			for range gatewayRetryInterval / planInterval {
				clear(leader.proposedAt)
				leader.proposeCommand(&delegation.Command{Action: &delegation.Command_GrowTokenRanges{GrowTokenRanges: true}}) // As for other namespaces.
				c.runFor(planInterval)
			}
			if c.nodes["e"].adminReply != nil {
				answeredAt, c.nodes["e"].adminReply = sentAt, nil
			}
			require.Less(t, c.now.Sub(answeredAt)-gatewayRetryInterval, protocol.AdminCallTimeout, "lead %s", lead)
		}
	}
}

func TestDrainWaitsForTheWallClock(t *testing.T) {
	c := startClusterWithTokenLead(t, 37*time.Second).useOverlappingRanges()
	c.requireAdminSuccess(&meridianv1.AdminRequest{Action: &meridianv1.AdminRequest_DrainRegion{DrainRegion: &meridianv1.DrainRegion{Region: "a", Draining: true}}})
	c.runUntil(30*time.Second, func() bool { return c.findNamespace("a", "a").Move != nil })
	require.Less(t, c.getTokenLead(), 13*time.Second)
}

func TestForwardStepOfAllWallClocksLengthensNoRange(t *testing.T) {
	c := startClusterWithTokenLead(t, 0)
	c.requireAdminSuccess(&meridianv1.AdminRequest{Action: &meridianv1.AdminRequest_MoveNamespace{MoveNamespace: &meridianv1.MoveNamespace{Name: "a", Region: "b"}}})
	require.True(t, c.completeMove())
	correctOffset := c.nodes["a"].wallClockOffset
	c.setWallClockOffsets(correctOffset + time.Hour)
	// A voter that starts now has no baseline from before the step, and neither has the next term.
	leader := c.findLeader()
	leader.startVoter(leader.fs.Clone())
	c.runFor(15 * time.Second)
	reading := time.Unix(0, c.findLeader().voter.leader.getWallClock())
	c.setWallClockOffsets(correctOffset)
	require.WithinDuration(t, c.nodes["a"].WallTime(), reading, time.Minute)
	require.Less(t, c.getTokenLead(), 18*time.Second)
}

func TestStatusReportsTokensThatARestoreWouldNotExceed(t *testing.T) {
	c := startClusterWithTokenLead(t, 37*time.Second)
	require.False(t, c.findLeader().voter.GetStatus().TokensAheadOfClock)
	c.setWallClockOffsets(c.nodes["a"].wallClockOffset - time.Hour)
	require.True(t, c.findLeader().voter.GetStatus().TokensAheadOfClock)
}

func TestMovesAfterASetbackStayBelowTheHighestWallClock(t *testing.T) {
	c := startClusterWithTokenLead(t, 12*time.Second).useOverlappingRanges()
	c.runFor(2 * wallClockQueryInterval)
	highestReading := c.nodes["a"].WallTime()
	c.setWallClockOffsets(c.nodes["a"].wallClockOffset - time.Minute)
	moveCount := 0
	for ; moveCount < 20; moveCount++ {
		move := &meridianv1.MoveNamespace{Name: "a", Region: []string{"b", "a"}[moveCount%2]}
		if c.callAdmin(&meridianv1.AdminRequest{Action: &meridianv1.AdminRequest_MoveNamespace{MoveNamespace: move}}).Status != meridianv1.Status_STATUS_OK {
			break
		}
		require.True(t, c.completeMove())
	}
	require.Positive(t, moveCount)
	require.Less(t, c.nodes["a"].WallTime().Add(c.getTokenLead()).Sub(highestReading), 17*time.Second)
}

func TestEarlierReadingFarAheadEndsNoWait(t *testing.T) {
	c := startClusterWithTokenLead(t, 37*time.Second).useOverlappingRanges()
	leader := c.findLeader().voter.leader
	leader.recordMedian(c.nodes["a"].WallTime().Add(time.Hour).UnixNano())
	require.Positive(t, leader.getTokenWait("a", leader.getWallClock()))
}
