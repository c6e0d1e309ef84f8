package access

import (
	"fmt"
	"sync/atomic"
	"time"
)

// tokenBucket is safe for concurrent use. Times count from Identity.createdAt.
type tokenBucket struct {
	// fullAt is when the bucket is full again.
	fullAt atomic.Int64
}

// takeTokens removes what takes refillTime to refill, and returns the time until the
// bucket is full.
func (b *tokenBucket) takeTokens(refillTime, now time.Duration) time.Duration {
	for {
		previous := b.fullAt.Load()
		if fullAt := max(time.Duration(previous), now) + refillTime; b.fullAt.CompareAndSwap(previous, int64(fullAt)) {
			return fullAt - now
		}
	}
}

// Quota is the number of requests that an identity may send in one run of frames. The
// identity's shared token bucket is read and updated once per run, not once
// per request. Concurrent runs can exceed it; the deficit reduces later quotas.
type Quota struct {
	identity  *Identity
	now       time.Duration
	rate      float64
	available int
	usedCount int
}

// OpenQuota returns the identity's quota at the time now. Its bucket holds one second of max_requests_per_second.
func (i *Identity) OpenQuota(now time.Time) Quota {
	quota := Quota{identity: i, now: now.Sub(i.createdAt), rate: float64(i.limits.Load().MaxRequestsPerSecond)}
	refillTime := max(time.Duration(i.requestBucket.fullAt.Load())-quota.now, 0)
	quota.available = int((time.Second - refillTime).Seconds() * quota.rate)
	return quota
}

// Consume uses the quota for one request, or returns an error and a retry delay.
func (q *Quota) Consume() (retryAfter time.Duration, err error) { return q.consumeUpTo(q.available) }

// ConsumeWithDeficit is Consume for a request that must not compete with the others. It may exceed the quota by
// one second of the rate, but at least by minMaxDeficit requests. The deficit reduces later quotas.
func (q *Quota) ConsumeWithDeficit() (retryAfter time.Duration, err error) {
	const minMaxDeficit = 1024
	return q.consumeUpTo(q.available + max(int(q.rate), minMaxDeficit))
}

func (q *Quota) consumeUpTo(maxCount int) (retryAfter time.Duration, err error) {
	if q.usedCount >= maxCount {
		return max(q.getRefillTime(q.usedCount-maxCount+1), time.Millisecond),
			fmt.Errorf("identity %q has reached max_requests_per_second (%.0f) on this gateway", q.identity.Name, q.rate)
	}
	q.usedCount++
	return 0, nil
}

// Close charges the consumed requests to the identity.
func (q *Quota) Close() {
	if q.usedCount != 0 {
		q.identity.requestBucket.takeTokens(q.getRefillTime(q.usedCount), q.now)
	}
}

func (q *Quota) getRefillTime(requestCount int) time.Duration {
	return time.Duration(float64(requestCount) * float64(time.Second) / q.rate)
}
