package client

import "github.com/cinderholt/meridian/internal/protocol"

const (
	// maxRetainedBufferSize bounds each write buffer that is kept after a burst.
	maxRetainedBufferSize = 256 << 10
	// With more than maxInlineCallCount unanswered calls the caller is pipelining,
	// and the writer goroutine joins its requests into fewer writes.
	maxInlineCallCount = 2
	// maxInlineSize bounds the bytes that are encrypted under Client.mutex.
	maxInlineSize = 4 << 10
)

// sendOutput never blocks. It writes a sparse request itself, because waking the
// writer goroutine costs more than the write. The caller holds the mutex.
func (c *Client) sendOutput() {
	connection := c.connection
	if connection.isWriterActive {
		return
	}
	if connection.batcher != nil && c.core.AwaitingCallCount() <= maxInlineCallCount && c.core.OutputSize() <= maxInlineSize {
		connection.itemBuffer = c.core.TakeOutput(connection.itemBuffer)
		// A write error is permanent, so the writer goroutine gets it too.
		if connection.writeItems() == nil && connection.batcher.TryFlush() {
			return
		}
	}
	connection.isWriterActive = true
	connection.outputReady.Signal()
}

// writeRequests sends, in each write, all that was queued during the previous one.
// It also completes a partial write of sendOutput.
func (c *Client) writeRequests(connection *connection) {
	c.mutex.Lock()
	defer c.endUpdate()
	for c.connection == connection {
		if !connection.isWriterActive {
			connection.outputReady.Wait()
			continue
		}
		connection.itemBuffer = c.core.TakeOutput(connection.itemBuffer)
		connection.liveness.recordSend(c.core.Now())
		c.mutex.Unlock()

		err := connection.writeItems()
		if err == nil && connection.batcher != nil && !connection.batcher.TryFlush() {
			err = connection.batcher.Flush()
		}

		c.mutex.Lock()
		connection.isWriterActive = c.core.HasOutput()
		if err != nil && c.connection == connection {
			c.dropConnection(err)
		}
	}
}

// writeItems writes itemBuffer, which may be empty, to the stream.
func (c *connection) writeItems() error {
	if c.frameBuffer = c.frameBuffer[:0]; len(c.itemBuffer) > 0 {
		c.frameBuffer = appendFrames(c.frameBuffer, c.itemBuffer)
	}
	_, err := c.stream.Write(c.frameBuffer)
	if cap(c.itemBuffer) > maxRetainedBufferSize {
		c.itemBuffer, c.frameBuffer = nil, nil
	}
	return err
}

// appendFrames appends items as the fewest frames that MaxFrameSize allows. The
// core outputs only well-formed items that are far smaller than a frame.
func appendFrames(frames, items []byte) []byte {
	for len(items) > protocol.MaxFrameSize {
		size := 0
		for {
			_, rest, _ := protocol.CutItem(items[size:])
			if len(items)-len(rest) > protocol.MaxFrameSize {
				break
			}
			size = len(items) - len(rest)
		}
		frames, items = protocol.AppendFrame(frames, items[:size]), items[size:]
	}
	return protocol.AppendFrame(frames, items)
}
