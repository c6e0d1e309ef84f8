package workload

import (
	"context"
	"time"

	"github.com/cinderholt/meridian/internal/platform/retry"
	"github.com/cinderholt/meridian/test/history"
)

// cutOffHolder cuts off a holder that has a waiter, and times its loss notice.
func (s *scenario) cutOffHolder(ctx context.Context) error {
	return s.runWithProxiedHolder(ctx, func(proxied *proxiedClient, holder *session, c contention) error {
		// Reading an expired grant's validity ends its context, which would hide
		// a client whose own timer fails to.
		c.held.stopSampling()
		proxied.CutLinks()
		c.held.sampleValidity()
		record := holder.startRecord(history.LossNotice, c.held.grant.Token(), s.path)
		noticeCtx, cancel := context.WithTimeout(c.held.getGoGrant().Context(), 3*holder.ttl)
		defer cancel()
		record.TTL, record.Stall = holder.ttl, measureStall(noticeCtx)
		_ = holder.finishRecord(record, nil) // Returns its argument.
		_, err := c.awaitWaiter()
		return err
	})
}

// measureStall returns the longest delay of a timer in this process before ctx ends.
func measureStall(ctx context.Context) (stall time.Duration) {
	for previous := time.Now(); ctx.Err() == nil; {
		retry.Sleep(ctx, sampleInterval)
		now := time.Now()
		stall, previous = max(stall, now.Sub(previous)-sampleInterval), now
	}
	return stall
}
