package access

import "time"

const (
	// A gateway rejects or answers by itself up to localCostPerSecond for one identity,
	// which is about 100,000 small requests, with a burst of maxLocalBurst of that rate.
	localCostPerSecond = 12 << 20
	maxLocalBurst      = 10 * time.Millisecond
	// maxReadDelay is below the inactivity after which a client suspects its gateway.
	maxReadDelay = 100 * time.Millisecond
)

// ChargeLocalCost takes the cost of requests that no group's flow control has paced, and
// returns how long their connection must not be read. Rejecting a request takes a gateway
// as long as forwarding it, so a client that ignores rejections would otherwise occupy it.
func (i *Identity) ChargeLocalCost(cost int, now time.Time) time.Duration {
	offset := now.Sub(i.createdAt)
	if time.Duration(i.localBucket.fullAt.Load())-offset >= maxLocalBurst+maxReadDelay {
		return maxReadDelay // A larger deficit would outlast the flood.
	}
	refillTime := i.localBucket.takeTokens(time.Duration(cost)*time.Second/localCostPerSecond, offset)
	return min(max(refillTime-maxLocalBurst, 0), maxReadDelay)
}
