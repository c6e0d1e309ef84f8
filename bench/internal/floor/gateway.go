package floor

import (
	"context"
	"net"
	"time"

	"golang.org/x/sync/errgroup"
)

// ServeGateway sends its clients' requests to the leader, in at most one batch per
// interval. It returns when ctx ends or the leader disconnects.
func ServeGateway(ctx context.Context, listener net.Listener, leaderAddress string, interval time.Duration) error {
	leader, err := dialUntilConnected(ctx, leaderAddress)
	if err != nil {
		return err
	}
	// A request is represented by its client's connection.
	unsent, unanswered := newBatcher[net.Conn](), new(queue[net.Conn])
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error {
		return unsent.consumeBatches(ctx, interval, func(clients []net.Conn) error {
			for _, client := range clients {
				unanswered.push(client)
			}
			writeFrame(leader, len(clients)*requestSize)
			return nil
		})
	})
	tasks.Go(func() error {
		return readFrames(ctx, leader, peerBufferSize, func(size int) {
			for _, client := range unanswered.pop(size / responseSize) {
				writeFrame(client, clientMessageSize)
			}
		})
	})
	return serveFrames(ctx, tasks, listener, clientBufferSize, func(client net.Conn, _ int) { unsent.addItem(client) })
}
