package wanproxy

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"
)

// Link is one direction between two sites. It is safe for concurrent use.
type Link struct {
	mutex      sync.Mutex
	conditions Conditions
	changeTime time.Time
	random     *rand.Rand
	// restored is non-nil during a cut, and is closed when the cut ends.
	restored chan struct{}
}

// SetConditions applies valid conditions to the bytes that are sent from now on.
func (l *Link) SetConditions(conditions Conditions) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.conditions, l.changeTime = conditions, time.Now()
}

// Cut stops all delivery, including that of bytes in transit and of a close.
// Neither end is notified.
func (l *Link) Cut() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.restored == nil {
		l.restored = make(chan struct{})
	}
}

// Restore ends a cut. Open connections continue with no byte lost.
func (l *Link) Restore() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.restored != nil {
		close(l.restored)
		l.restored = nil
	}
}

func (l *Link) sampleArrivalTime(size int) time.Time {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now := time.Now()
	return now.Add(l.conditions.sampleDelay(l.random, now.Sub(l.changeTime), size))
}

// sampleLoss reports whether a datagram that is sent now is lost.
func (l *Link) sampleLoss() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.restored != nil || l.random.Float64() < l.conditions.LossRate
}

func (l *Link) isCut() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.restored != nil
}

// waitUntilRestored returns false if ctx ends while the link is cut.
func (l *Link) waitUntilRestored(ctx context.Context) bool {
	for {
		l.mutex.Lock()
		restored := l.restored
		l.mutex.Unlock()
		if restored == nil {
			return true
		}
		if !waitForChannel(ctx, restored) {
			return false
		}
	}
}

// waitForChannel waits for channel, and returns false if ctx ends first.
func waitForChannel[T any](ctx context.Context, channel <-chan T) bool {
	select {
	case <-channel:
		return true
	case <-ctx.Done():
		return false
	}
}
