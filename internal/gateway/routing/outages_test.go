package routing

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/actor"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

func (c *testClient) requireAvailabilityEvent(namespace string) {
	event := c.requireResponse(meridianv1.Status_STATUS_OK, "")
	require.Equal(c.fixture.t, meridianv1.Event_EVENT_AVAILABLE, event.Event)
	require.Equal(c.fixture.t, namespace, event.Namespace)
	require.Equal(c.fixture.t, c.fixture.directoryIndex, event.DirectoryIndex)
}

func TestEndOfAnOutageIsAnnouncedToTheRejectedConnections(t *testing.T) {
	for name, endOutage := range map[string]func(*fixture){
		"the owner returns": func(f *fixture) { f.declareLeader("west-1", 1, int64(f.now)) },
		"takeover":          func(f *fixture) { f.publishOwners(map[string]string{"west": "east"}) },
		"deletion":          func(f *fixture) { f.publishOwners(nil) },
		"new access rules":  func(f *fixture) { f.router.ReauthorizeWatches() },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			delete(f.leaders, "west-1")
			f.advanceClock(f.config.Timing.UnreachableTimeout + time.Second)
			caller, watcher, bystander := f.connect(), f.connect(), f.connect()
			caller.send(newAcquire("west"))
			watcher.send(&meridianv1.Request{Operation: meridianv1.Operation_OPERATION_WATCH, Namespace: "west", Name: "lock"})
			bystander.send(&meridianv1.Request{Operation: meridianv1.Operation_OPERATION_UNWATCH, WatchId: 1})
			f.advanceClock(time.Second)
			require.True(t, caller.requireResponse(meridianv1.Status_STATUS_UNAVAILABLE, "unreachable").AnnouncesAvailability)
			require.True(t, watcher.requireResponse(meridianv1.Status_STATUS_UNAVAILABLE, "unreachable").AnnouncesAvailability)

			endOutage(f)
			f.advanceClock(actor.TickInterval)
			caller.requireAvailabilityEvent("west")
			watcher.requireAvailabilityEvent("west")
			require.Empty(t, bystander.takeResponses())
			require.Empty(t, f.router.outages.byNamespace)
		})
	}
}

func TestEventIsPromisedOnlyWhileTheLeaderReportsALapsedLease(t *testing.T) {
	f := newFixture(t)
	delete(f.leaders, "east-1")
	client := f.connect()
	reportLapsedPolicies := func(policies uint32) {
		info := &peerpb.LeaderInfo{Group: "east", Leader: "east-1", Term: 1, LapsedPolicies: policies}
		f.receive(&peerpb.Envelope{From: "east-1", Body: &peerpb.Envelope_LeaderInfo{LeaderInfo: info}})
		f.advanceClock(actor.TickInterval)
	}
	rejectRequest := func() (isEventPromised bool) {
		client.send(newAcquire("east"))
		items := protocol.AppendItem(nil, &meridianv1.Response{Id: client.lastID, Status: meridianv1.Status_STATUS_UNAVAILABLE, Namespace: "east"})
		segments := protocol.AppendSegment(nil, protocol.Segment{Connection: client.connection.id, Items: items})
		f.sendReply("east-1", &peerpb.BatchReply{Segments: segments, HasLeaseRejections: true})
		return client.requireResponse(meridianv1.Status_STATUS_UNAVAILABLE, "").AnnouncesAvailability
	}
	require.False(t, rejectRequest(), "a leader of 0.6.0 would not report the end of the outage")
	const ownPolicy = 1 << meridianv1.Policy_POLICY_UNSPECIFIED
	reportLapsedPolicies(ownPolicy | 1<<meridianv1.Policy_POLICY_MAJORITY)
	require.True(t, rejectRequest())
	reportLapsedPolicies(ownPolicy)
	require.Empty(t, client.takeResponses())
	reportLapsedPolicies(1 << meridianv1.Policy_POLICY_MAJORITY)
	client.requireAvailabilityEvent("east")
}

func TestManyCallsAreResumedOverSeveralTicks(t *testing.T) {
	const clientCount, callsPerClient = 100, 1000
	f := newFixture(t)
	f.publishOwners(map[string]string{"west": ""})
	var clients []*testClient
	for range clientCount {
		client := f.connect()
		client.send(newRemoteAcquires(callsPerClient)...)
		client.takeResponses()
		clients = append(clients, client)
	}
	f.publishOwners(map[string]string{"west": "east"})
	for range maxResumptionTicks {
		previousCount := len(clients)
		f.advanceClock(actor.TickInterval)
		clients = slices.DeleteFunc(clients, func(client *testClient) bool { return len(client.takeResponses()) > 0 })
		require.LessOrEqual(t, previousCount-len(clients), clientCount/maxResumptionTicks+1)
	}
	require.Empty(t, clients)
}
