package server

import (
	"context"
	"sync"
	"time"
)

const (
	handoverTimeout      = 3 * time.Second
	handoverPollInterval = 5 * time.Millisecond
)

// handOverLeadership returns once other members lead the groups that roles
// led, so that a planned stop costs no election timeout.
func (s *Server) handOverLeadership(roles ...*role) {
	ctx, cancel := context.WithTimeout(s.lifetime, handoverTimeout)
	defer cancel()
	var handovers sync.WaitGroup
	defer handovers.Wait()
	for _, running := range roles {
		if running.member != nil {
			handovers.Go(func() { running.handOverLeadership(ctx) })
		}
	}
}

func (r *role) handOverLeadership(ctx context.Context) {
	done := make(chan struct{})
	hasStarted := false
	var poll func()
	poll = func() {
		isTransferring := r.member.TransferLeadership(nil)
		hasStarted = hasStarted || isTransferring
		if isTransferring || hasStarted && r.member.Leader() == "" {
			time.AfterFunc(handoverPollInterval, func() { r.loop.Post(poll) })
		} else {
			close(done)
		}
	}
	r.loop.Post(poll)
	select {
	case <-done:
	case <-ctx.Done():
	}
}
