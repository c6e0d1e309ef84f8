package server

import (
	"context"
	"time"
)

const (
	handoverTimeout      = 3 * time.Second
	handoverPollInterval = 5 * time.Millisecond
)

// handOverLeadership returns once other members lead the groups that this node
// led, so that a planned stop costs no election timeout.
func (s *Server) handOverLeadership() {
	ctx, cancel := context.WithTimeout(s.lifetime, handoverTimeout)
	defer cancel()
	for _, running := range s.roles {
		if running.member != nil {
			running.handOverLeadership(ctx)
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
