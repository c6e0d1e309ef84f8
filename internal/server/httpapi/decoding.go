package httpapi

import (
	"sync"

	"google.golang.org/protobuf/proto"
)

// maxUnqueuedSize keeps ordinary calls from waiting behind their identity's large messages.
const maxUnqueuedSize = 2 << 10

// decodingQueue decodes one identity's large messages one at a time. Each call has a goroutine,
// and hundreds that compute at once would delay the node's renewals and heartbeats.
type decodingQueue struct{ mutex sync.Mutex }

func (q *decodingQueue) decodeMessage(unmarshal func([]byte, proto.Message) error, data []byte, message any) error {
	if len(data) > maxUnqueuedSize {
		q.mutex.Lock()
		defer q.mutex.Unlock()
	}
	return unmarshal(data, message.(proto.Message))
}
