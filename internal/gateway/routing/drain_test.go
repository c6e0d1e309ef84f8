package routing

import (
	"testing"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/actor"
)

func TestDrainNotifiesConnectionsGradually(t *testing.T) {
	f := newFixture(t)
	var clients []*testClient
	for range minDrainCountPerTick + 1 {
		clients = append(clients, f.connect())
		clients[len(clients)-1].send(newAcquire("east"))
	}
	first, last, isDone := clients[0], clients[minDrainCountPerTick], false
	f.router.StartDrain(func() { isDone = true })

	f.advanceClock(actor.TickInterval)
	require.Zero(t, first.requireResponse(meridianv1.Status_STATUS_UNAVAILABLE, "stopping").Id)
	f.answerBatches(f.takeBatches(), nil)
	last.requireResponse(meridianv1.Status_STATUS_OK, "")

	f.advanceClock(actor.TickInterval)
	last.requireResponse(meridianv1.Status_STATUS_UNAVAILABLE, "stopping")
	require.False(t, isDone)
	f.advanceClock(2 * actor.TickInterval)
	require.True(t, isDone)
}
