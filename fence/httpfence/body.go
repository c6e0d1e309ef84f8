package httpfence

import (
	"context"
	"io"
	"sync"
)

// interruptibleBody is a request's body whose calls return as soon as claimCtx ends. A read deadline is not enough,
// because the ResponseWriter of an outer middleware, such as http.TimeoutHandler, may not support one.
type interruptibleBody struct {
	body     io.ReadCloser
	claimCtx context.Context
	chunk    []byte

	// Unlike a sync.WaitGroup, these allow a goroutine that has outlasted the handler to start a call during the wait.
	mutex        sync.Mutex
	finished     sync.Cond
	runningCount int
}

func newInterruptibleBody(body io.ReadCloser) *interruptibleBody {
	b := &interruptibleBody{body: body}
	b.finished.L = &b.mutex
	return b
}

func (b *interruptibleBody) Read(buffer []byte) (int, error) {
	if err := context.Cause(b.claimCtx); err != nil {
		return 0, err
	}
	// An abandoned call must not write to buffer, which the handler may reuse.
	size := min(len(buffer), maxChunkSize)
	if len(b.chunk) < size {
		b.chunk = make([]byte, size)
	}
	readSize, err := runInterruptibly(b.claimCtx, b.startCall, func() (int, error) { return b.body.Read(b.chunk[:size]) })
	return copy(buffer, b.chunk[:readSize]), err
}

// Close can block, because it reads the rest of the body.
func (b *interruptibleBody) Close() error {
	_, err := runInterruptibly(b.claimCtx, b.startCall, func() (int, error) { return 0, b.body.Close() })
	return err
}

func (b *interruptibleBody) startCall(call func()) {
	b.addRunningCalls(1)
	go func() {
		defer b.addRunningCalls(-1)
		call()
	}()
}

func (b *interruptibleBody) addRunningCalls(count int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.runningCount += count
	b.finished.Broadcast()
}

func (b *interruptibleBody) waitForCalls() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for b.runningCount > 0 {
		b.finished.Wait()
	}
}
