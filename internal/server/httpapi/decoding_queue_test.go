package httpapi

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"google.golang.org/protobuf/proto"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

func TestMediumMessagesAreDecodedOneAtATime(t *testing.T) {
	var queue decodingQueue
	var decoderCount atomic.Int32
	unmarshal := func(_ []byte, message proto.Message) error {
		assert.EqualValues(t, 1, decoderCount.Add(1))
		time.Sleep(10 * time.Millisecond)
		decoderCount.Add(-1)
		return proto.Unmarshal(nil, message)
	}
	var calls sync.WaitGroup
	for range 8 {
		calls.Go(func() {
			assert.NoError(t, queue.decodeMessage(unmarshal, make([]byte, 2000), &meridianv1.GetRequest{}))
		})
	}
	calls.Wait()
}
