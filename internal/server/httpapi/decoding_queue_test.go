package httpapi

import (
	"bytes"
	"compress/gzip"
	"io"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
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

func TestMessagesAreDecompressedOneAtATime(t *testing.T) {
	var queue decodingQueue
	var compressed bytes.Buffer
	require.NoError(t, gzip.NewWriter(&compressed).Close())
	body, sender := io.Pipe()
	result := make(chan error, 1)
	go func() {
		_, err := queue.decompressMessage(body, &inputCharge{})
		result <- err
	}()
	_, err := compressed.WriteTo(sender)
	require.NoError(t, err)
	queue.decompressionMutex.Lock() // It is free while the call waits for its sender.
	require.NoError(t, sender.Close())
	time.Sleep(100 * time.Millisecond)
	require.Empty(t, result)
	queue.decompressionMutex.Unlock()
	require.NoError(t, <-result)
}
