package gateway

import (
	"os"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

func TestPingsWaitForAStalledRouter(t *testing.T) {
	t.Parallel()
	f := startFixture(t, testTimeout)
	ping := &meridianv1.Request{Operation: meridianv1.Operation_OPERATION_PING}
	established := f.connect("worker")
	established.call(ping)

	stalled, resumed := make(chan struct{}), make(chan struct{})
	resumeRouter := sync.OnceFunc(func() { close(resumed) })
	defer resumeRouter()
	go f.loop.Post(func() {
		close(stalled)
		<-resumed
	})
	<-stalled
	time.Sleep(maxTickDelay + time.Millisecond)

	established.call(ping) // A pause begins after a frame.
	clients := []*testClient{established, f.connect("worker")}
	for _, c := range clients {
		c.sendCopies(ping, 1)
		require.NoError(t, c.conn.SetReadDeadline(time.Now().Add(200*time.Millisecond)))
		_, err := c.conn.Read(make([]byte, 1))
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
		require.NoError(t, c.conn.SetReadDeadline(time.Now().Add(testTimeout)))
	}
	resumeRouter()
	for _, c := range clients {
		require.Equal(t, c.lastID, c.receiveResponse().Id)
	}
}
