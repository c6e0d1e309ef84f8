package httpapi

import (
	"sync"

	"google.golang.org/protobuf/proto"
)

const (
	// A message up to maxUnqueuedSize costs less to decode than the rest of its call.
	maxUnqueuedSize = 256
	// maxMediumSize keeps ordinary calls from waiting behind their identity's large messages.
	maxMediumSize = 2 << 10
)

// decodingQueue decompresses one identity's messages one at a time, and likewise decodes those of each size class.
// Each call has a goroutine, and hundreds that compute at once would delay the node's renewals and heartbeats.
type decodingQueue struct{ decompressionMutex, mediumMutex, largeMutex sync.Mutex }

func (q *decodingQueue) decodeMessage(unmarshal func([]byte, proto.Message) error, data []byte, message any) error {
	if len(data) > maxUnqueuedSize {
		mutex := &q.mediumMutex
		if len(data) > maxMediumSize {
			mutex = &q.largeMutex
		}
		mutex.Lock()
		defer mutex.Unlock()
	}
	return unmarshal(data, message.(proto.Message))
}
