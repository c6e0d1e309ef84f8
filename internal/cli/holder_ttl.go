package cli

import (
	"context"
	"time"

	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/platform/clock"
)

// ttlChecksPerTTL leaves several attempts between half of the TTL and the quarter at which the command gets SIGTERM.
const ttlChecksPerTTL = 12

// watchEffectiveTTL sends ttl, limited to the delegation duration, until ctx ends. An operator
// can lower that duration below a live session's TTL, and no renewal is valid for longer.
// It reads the directory only while grant is short of time, or once per ttl while it is limited.
func watchEffectiveTTL(ctx context.Context, call *invocation, grant *client.Grant, ttl time.Duration, changes chan<- time.Duration) {
	for effective, readAt := ttl, time.Now(); ; {
		select {
		case <-time.After(effective / ttlChecksPerTTL):
		case <-ctx.Done():
			return
		}
		if grant.Remaining() >= effective/2 && (effective == ttl || time.Since(readAt) < ttl) {
			continue
		}
		readAt = time.Now()
		if current, err := readDirectory(ctx, call); err == nil && current.GetDurationMs() != 0 {
			effective = min(ttl, clock.FromMilliseconds(current.DurationMs))
			select {
			case changes <- effective:
			case <-ctx.Done():
			}
		}
	}
}
