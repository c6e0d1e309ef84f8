package asyncwriter

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestBlockedDestinationDropsAndCountsMessages(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, destination := io.Pipe()
		writer := New(destination, func(count int64) {
			fmt.Fprint(destination, count)
			_ = destination.Close()
		})
		defer close(writer.queue)
		for range 1 + maxQueuedCount + 7 {
			fmt.Fprint(writer, "x")
			synctest.Wait()
		}
		writer.Flush()
		text, err := io.ReadAll(reader)
		require.NoError(t, err)
		require.Equal(t, strings.Repeat("x", 1+maxQueuedCount)+"7", string(text))
	})
}
