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
	bucket    *tokenBucket
	now       time.Duration
	rate      float64
	available int
	usedCount int
}

// OpenQuota returns the identity's quota at the time now. Its bucket holds one second of max_requests_per_second.
func (i *Identity) OpenQuota(now time.Time) Quota {
	return i.openBucket(&i.requestBucket, float64(i.limits.Load().MaxRequestsPerSecond), now.Sub(i.createdAt))
}

func (i *Identity) openBucket(bucket *tokenBucket, rate float64, now time.Duration) Quota {
	refillTime := max(time.Duration(bucket.fullAt.Load())-now, 0)
	return Quota{identity: i, bucket: bucket, now: now, rate: rate, available: int((time.Second - refillTime).Seconds() * rate)}
}

// ConsumeClose is Consume for a CLOSE_SESSION with an attach. Those have a bucket of their own. Other requests would
// otherwise delay a host agent's release on exit, and the closes of rejected clients would displace all acquisitions.
func (q *Quota) ConsumeClose() (retryAfter time.Duration, err error) {
	const minClosesPerSecond = 1024
	closes := q.identity.openBucket(&q.identity.closeBucket, max(q.rate, minClosesPerSecond), q.now)
	defer closes.Close()
	return closes.Consume()
}

// Consume uses the quota for one request, or returns an error and a retry delay.
func (q *Quota) Consume() (retryAfter time.Duration, err error) {
	if q.usedCount >= q.available {
		return max(q.getRefillTime(q.usedCount-q.available+1), time.Millisecond),
			fmt.Errorf("identity %q has reached max_requests_per_second (%.0f) on this gateway", q.identity.Name, q.rate)
	}
	q.usedCount++
	return 0, nil
}

// Close charges the consumed requests to the identity.
func (q *Quota) Close() {
	if q.usedCount != 0 {
		q.bucket.takeTokens(q.getRefillTime(q.usedCount), q.now)
	}
}

func (q *Quota) getRefillTime(requestCount int) time.Duration {
	return time.Duration(float64(requestCount) * float64(time.Second) / q.rate)
}
