package gateway

// Encoding and compressing a whole directory takes up to 0.2 s, so it runs outside the router's thread, one at a time.

import (
	"sync"
	"sync/atomic"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol"
)

// maxPendingEncodings is the number of waiting responses at which the gateway rejects a query that needs another.
const maxPendingEncodings = 8

type largeResponseEncoder struct {
	mutex        sync.Mutex
	pendingCount atomic.Int32
}

// encodeLargeResponse implements routing.ConnectionOptions.EncodeLarge.
func (g *Gateway) encodeLargeResponse(response *meridianv1.Response, isQuery bool, deliver func(item []byte)) {
	encoder := &g.largeResponses
	if isQuery && encoder.pendingCount.Load() >= maxPendingEncodings {
		deliver(protocol.AppendItem(nil, &meridianv1.Response{
			Id: response.Id, Status: meridianv1.Status_STATUS_RESOURCE_EXHAUSTED,
			Message: "the gateway is encoding too many responses with all namespaces: set namespace_page",
		}))
		return
	}
	encoder.pendingCount.Add(1)
	go func() {
		defer encoder.pendingCount.Add(-1)
		encoder.mutex.Lock()
		defer encoder.mutex.Unlock()
		item := protocol.AppendItem(nil, response)
		if len(item) > protocol.MaxFrameSize {
			message, _, _ := protocol.CutItem(item)
			item, _ = replaceOversizedResponse(message) // Neither fails for a message that was just encoded.
		}
		g.options.Loop.Post(func() { deliver(item) })
	}()
}
