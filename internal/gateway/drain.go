package gateway

import (
	"context"

	"github.com/cinderholt/meridian/internal/gateway/routing"
)

// Drain stops accepting connections, and returns once every client has been told
// to use another gateway. Requests are served meanwhile.
func (g *Gateway) Drain(ctx context.Context) {
	_ = g.listener.Close()
	ctx, cancel := context.WithTimeout(ctx, routing.MaxDrainDuration)
	defer cancel()
	g.options.Loop.Post(func() { g.router.StartDrain(cancel) })
	<-ctx.Done()
}
