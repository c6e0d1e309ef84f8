package agent

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
)

const (
	// readSize is what one connection may deliver before the others have their turn.
	readSize = 16 << 10
	// A process may have maxLargeFrameCount frames above readSize in the agent's memory.
	maxLargeFrameCount = 8
)

// input is the part of a connection that reads requests.
type input struct {
	// unread starts with itemsSize bytes of a complete frame, and continues at a frame's header.
	unread    []byte
	itemsSize int
	// isPolled is false while the connection is in Agent.paused, which in turn blocks the client's writes.
	isPolled, hasPreface bool
	// A connection that isQueued in process.largeFrameQueue hasLargeFrame once it is near the front.
	// hasLargeBuffer then stays set until unread is reallocated.
	isQueued, hasLargeFrame, hasLargeBuffer bool
	idleCheckCount                          int
}

// readRequests reads all connections on one goroutine, until the poller is interrupted.
func (a *Agent) readRequests() {
	buffer := make([]byte, readSize)
	for {
		descriptors, err := a.poller.Wait()
		if err != nil {
			return
		}
		a.beginUpdate()
		totalSize := 0
		for _, descriptor := range descriptors {
			if c := a.connections[descriptor]; c != nil && c.input.isPolled {
				totalSize += c.readSocket(buffer)
			}
		}
		timeout := a.startCoalescing(totalSize)
		a.endUpdate()
		if timeout > 0 {
			a.poller.Disarm()
			a.coalescing.sleeper.Sleep(timeout)
		}
	}
}

func (c *connection) readSocket(buffer []byte) (size int) {
	if err := c.socket.Receive(buffer); err != nil {
		c.stream.Close()
		c.discardInput()
		return 0
	}
	count, _ := c.socket.Read(buffer) // It fails only if there was no input.
	c.input.unread, c.input.idleCheckCount = append(c.input.unread, buffer[:count]...), 0
	c.processInput()
	return count
}

// processInput forwards what it can, and then polls or pauses the connection.
func (c *connection) processInput() {
	a, in := c.agent, &c.input
	rest, resumeAt, err := c.forwardRequests(in.unread)
	if err != nil {
		if errors.Is(err, protocol.ErrInvalidPreface) {
			c.stream.Close()
		}
		c.stream.Fail(meridianv1.Status_STATUS_INVALID_ARGUMENT, err.Error())
	}
	switch {
	case c.stream.IsClosed():
		c.discardInput()
		return
	case in.hasLargeFrame:
		in.unread = rest
	case in.hasLargeBuffer:
		in.unread, in.hasLargeBuffer = slices.Clone(rest), false
	default:
		in.unread = append(in.unread[:0], rest...)
	}
	if c.setPolled(resumeAt == 0); resumeAt != 0 {
		a.paused, a.resumeAt = append(a.paused, c), min(a.resumeAt, resumeAt)
	}
}

// forwardRequests returns what is left of data, and when it can continue, or 0 if it needs more data.
func (c *connection) forwardRequests(data []byte) (rest []byte, resumeAt clock.Instant, err error) {
	in := &c.input
	if !in.hasPreface {
		if len(data) < protocol.PrefaceSize {
			return data, 0, nil
		}
		if err := protocol.ReadPreface(bytes.NewReader(data), protocol.ClientMagic); err != nil {
			return nil, 0, err
		}
		in.hasPreface, data = true, data[protocol.PrefaceSize:]
	}
	for {
		for in.itemsSize > 0 {
			if forwardAt := c.stream.NextForwardTime(); forwardAt > c.agent.multiplexer.Now() {
				return data, forwardAt, nil
			}
			remainingSize := len(c.stream.Forward(data[:in.itemsSize]))
			if data, in.itemsSize = data[in.itemsSize-remainingSize:], remainingSize; remainingSize == 0 {
				c.releaseLargeFrame()
			}
		}
		if len(data) < protocol.FrameHeaderSize {
			return data, 0, nil
		}
		switch size, err := protocol.ParseFrameHeader(data, protocol.MaxFrameSize); {
		case err != nil:
			return nil, 0, err
		case size > readSize && !c.reserveLargeFrame():
			return data, clock.Never, nil
		case len(data) < protocol.FrameHeaderSize+size:
			return data, 0, nil
		default:
			data, in.itemsSize = data[protocol.FrameHeaderSize:], size
		}
	}
}

// reserveLargeFrame serves the connections of a process in the order of their first call.
func (c *connection) reserveLargeFrame() bool {
	if p := c.process; !c.input.isQueued {
		c.input.isQueued, p.largeFrameQueue = true, append(p.largeFrameQueue, c)
	}
	queue := c.process.largeFrameQueue
	if slices.Contains(queue[:min(len(queue), maxLargeFrameCount)], c) {
		c.input.hasLargeFrame, c.input.hasLargeBuffer = true, true
	}
	return c.input.hasLargeFrame
}

func (c *connection) releaseLargeFrame() {
	if p := c.process; c.input.isQueued {
		p.largeFrameQueue = slices.DeleteFunc(p.largeFrameQueue, func(queued *connection) bool { return queued == c })
		c.input.isQueued, c.input.hasLargeFrame, c.agent.resumeAt = false, false, 0
	}
}

// resumeConnections moves the connections that make progress behind those that make none.
func (a *Agent) resumeConnections() {
	paused := a.paused
	a.paused, a.resumeAt = nil, clock.Never
	var served []*connection
	for _, c := range paused {
		pausedCount, unreadSize := len(a.paused), len(c.input.unread)
		if c.processInput(); len(a.paused) > pausedCount && len(c.input.unread) < unreadSize {
			a.paused, served = a.paused[:pausedCount], append(served, c)
		}
	}
	a.paused = append(a.paused, served...)
}

func (c *connection) discardInput() {
	c.releaseLargeFrame()
	c.setPolled(false)
	c.input = input{}
}

func (c *connection) setPolled(isPolled bool) {
	if c.input.isPolled == isPolled {
		return
	}
	if c.input.isPolled = isPolled; !isPolled {
		_ = c.agent.poller.Remove(c.socket.Descriptor()) // It fails only if Add has.
	} else if err := c.agent.poller.Add(c.socket.Descriptor()); err != nil {
		c.stream.Fail(meridianv1.Status_STATUS_RESOURCE_EXHAUSTED, fmt.Sprintf("the host agent cannot poll the connection: %v", err))
	}
}
