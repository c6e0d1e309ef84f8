package floor

import (
	"context"
	"net"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cinderholt/meridian/internal/platform/netio"
)

// gateway reads all of its clients on one goroutine, once per interval, which
// takes the fewest wake-ups.
type gateway struct {
	poller *netio.Poller
	leader net.Conn
	// clients maps descriptors to *gatewayClient.
	clients sync.Map
	// unanswered has the client of each request that the leader has been sent.
	unanswered queue[*gatewayClient]
}

type gatewayClient struct {
	netio.DetachedSocket
	// partialSize is the number of bytes received of the next request.
	partialSize int
}

// ServeGateway sends its clients' requests to the leader, in at most one batch per
// interval. It returns when ctx ends or the leader disconnects.
func ServeGateway(ctx context.Context, listener net.Listener, leaderAddress string, interval time.Duration) error {
	poller, err := netio.NewPoller()
	if err != nil {
		return err
	}
	defer poller.Close()
	leader, err := dialUntilConnected(ctx, leaderAddress)
	if err != nil {
		return err
	}
	g := &gateway{poller: poller, leader: leader}
	defer g.closeClients()
	tasks, ctx := errgroup.WithContext(ctx)
	context.AfterFunc(ctx, poller.Interrupt)
	tasks.Go(func() error { return acceptConnections(ctx, listener, g.addClient) })
	tasks.Go(func() error { return g.sendBatches(interval) })
	tasks.Go(func() error { return readFrames(ctx, leader, peerBufferSize, g.answerBatch) })
	return tasks.Wait()
}

func (g *gateway) addClient(connection net.Conn) error {
	client := &gatewayClient{}
	if err := client.Adopt(connection.(*net.TCPConn)); err != nil {
		return err
	}
	g.clients.Store(client.Descriptor(), client)
	return g.poller.Add(client.Descriptor())
}

func (g *gateway) closeClients() {
	for _, client := range g.clients.Range {
		client.(*gatewayClient).Close()
	}
}

func (g *gateway) sendBatches(interval time.Duration) error {
	buffer := make([]byte, peerBufferSize)
	for {
		descriptors, err := g.poller.Wait()
		if err != nil {
			return err
		}
		requestCount := 0
		for _, descriptor := range descriptors {
			client, _ := g.clients.Load(descriptor)
			requestCount += g.readRequests(client.(*gatewayClient), buffer)
		}
		if requestCount > 0 {
			writeFrame(g.leader, requestCount*requestSize)
		}
		if len(descriptors) < netio.MaxEventCount {
			time.Sleep(interval)
		}
	}
}

func (g *gateway) readRequests(client *gatewayClient, buffer []byte) (requestCount int) {
	const frameSize = headerSize + clientMessageSize
	if client.Receive(buffer) != nil {
		client.Close()
		return 0
	}
	size, _ := client.Read(buffer) // It fails only without input.
	for client.partialSize += size; client.partialSize >= frameSize; client.partialSize -= frameSize {
		g.unanswered.push(client)
		requestCount++
	}
	return requestCount
}

// answerBatch disconnects a client whose socket is full, which its generator reports.
func (g *gateway) answerBatch(size int) {
	response := encodeFrame(clientMessageSize)
	for _, client := range g.unanswered.pop(size / responseSize) {
		if rest, _ := client.TryWrite(response); len(rest) > 0 {
			client.ShutDown()
		}
	}
}
