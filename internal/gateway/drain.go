package gateway

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/cinderholt/meridian/internal/gateway/routing"
)

// A drain ends by closing minClosedCountPerStep connections per closingInterval, or more if that would take over maxClosingStepCount steps.
// Thousands of simultaneous closes would delay the other requests of their clients' machines, just when the leadership moves.
const (
	closingInterval       = 10 * time.Millisecond
	minClosedCountPerStep = 32
	maxClosingStepCount   = 100
)

// Drain stops accepting connections, and tells every client to use another gateway. Requests are
// served meanwhile. It then closes the connections, which are mostly standbys.
func (g *Gateway) Drain(ctx context.Context) {
	_ = g.listener.Close()
	redirects, cancel := context.WithTimeout(ctx, routing.MaxDrainDuration)
	defer cancel()
	g.options.Loop.Post(func() { g.router.StartDrain(cancel) })
	<-redirects.Done()

	var connections []*connection
	for _, r := range g.readers {
		r.mutex.Lock()
		connections = slices.AppendSeq(connections, maps.Values(r.connections))
		r.mutex.Unlock()
	}
	closeGradually(ctx, connections, (*connection).abort)
}

func closeGradually[T any](ctx context.Context, connections []T, closeConnection func(T)) {
	countPerStep := max(minClosedCountPerStep, len(connections)/maxClosingStepCount+1)
	for index, c := range connections {
		if index > 0 && index%countPerStep == 0 && ctx.Err() == nil {
			time.Sleep(closingInterval)
		}
		closeConnection(c)
	}
}
