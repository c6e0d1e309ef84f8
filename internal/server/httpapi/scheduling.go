package httpapi

import (
	"context"
	"io"
	"runtime"
)

// maxUnscheduledCalls is the most calls in progress with which an identity does not yield. That saves a quarter of a call's CPU time.
const maxUnscheduledCalls = 256

// yieldProcessor precedes each step of a call: its start, and the processing of each part of its body. Each call has a
// goroutine, and thousands that are runnable would delay the node's renewals and heartbeats. So only access.MaxYieldingCalls
// of an identity wait for a processor. Its other calls block, and its connections alternate.
func (p *peer) yieldProcessor() {
	if p.identity.CallCount.Load() <= maxUnscheduledCalls {
		return
	}
	p.yieldMutex.Lock()
	_ = p.identity.YieldingCalls.Acquire(context.Background(), 1) // It fails only with its context.
	p.yieldMutex.Unlock()
	runtime.Gosched()
	p.identity.YieldingCalls.Release(1)
}

type yieldingBody struct {
	io.ReadCloser
	sender *peer
}

func (b yieldingBody) Read(buffer []byte) (int, error) {
	count, err := b.ReadCloser.Read(buffer)
	b.sender.yieldProcessor()
	return count, err
}
