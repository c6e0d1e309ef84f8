package lockstate

import (
	"bytes"
	"fmt"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/regional/lockstore"
)

func encodeChanges(t testing.TB, capture, base *lockstore.TableCapture) []byte {
	var buffer bytes.Buffer
	isComplete, err := lockstore.NewTableEncoder(capture, base).WriteChunks(&buffer, math.MaxInt)
	require.NoError(t, err)
	require.True(t, isComplete)
	return buffer.Bytes()
}

func TestPausedEncoderWritesBoundedPartsOfTheSameRecords(t *testing.T) {
	f := newFixture(t)
	for i := range 2000 {
		request := buildAcquire(uint64(1+i%7), true, fmt.Sprint(i/2))
		request.Value = make([]byte, 1000)
		f.write(request)
	}
	capture := f.getTable().Capture()
	expected := encodeChanges(t, capture, &lockstore.TableCapture{})
	require.Greater(t, len(expected), 20*lockstore.ChunkSize)

	var actual bytes.Buffer
	encoder := lockstore.NewTableEncoder(capture, &lockstore.TableCapture{})
	for i, isComplete := 0, false; !isComplete; i++ {
		f.releaseHolder(fmt.Sprint(i))
		previousSize := actual.Len()
		var err error
		isComplete, err = encoder.WriteChunks(&actual, 2)
		require.NoError(t, err)
		require.Less(t, actual.Len()-previousSize, 3*lockstore.ChunkSize)
	}
	require.Equal(t, expected, actual.Bytes())
}
