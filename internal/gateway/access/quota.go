package access

import (
	"fmt"
	"sync/atomic"
	"time"
)

// Budget selects one of an identity's token buckets. Each holds one second of its rate.
type Budget uint8

const (
	// RequestBudget has max_requests_per_second for requests without priority.
	RequestBudget Budget = iota
	// PriorityBudget has the same rate for renewals, releases and the like. See PriorityDeficit.
	PriorityBudget
	budgetCount
)

// tokenBucket is safe for concurrent use. Times count from Identity.createdAt.
type tokenBucket struct {
	// fullAt is when the bucket is full again.
	fullAt atomic.Int64
}

// takeTokens removes what takes refillTime to refill, and returns the time until the
// bucket is full. A negative refillTime returns tokens.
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

// OpenQuota returns the identity's quota at the time now.
func (i *Identity) OpenQuota(budget Budget, now time.Time) Quota {
	quota := Quota{identity: i, bucket: &i.buckets[budget], now: now.Sub(i.createdAt), rate: float64(i.limits.Load().MaxRequestsPerSecond)}
	refillTime := max(time.Duration(quota.bucket.fullAt.Load())-quota.now, 0)
	quota.available = int((time.Second - refillTime).Seconds() * quota.rate)
	return quota
}

// Consume uses the quota for one request, or returns an error and a retry delay.
func (q *Quota) Consume() (retryAfter time.Duration, err error) {
	if !q.consumeWithDeficit(0) {
		return max(q.getRefillTime(q.usedCount-q.available+1), time.Millisecond), q.describeLimit()
	}
	return 0, nil
}

func (q *Quota) consumeWithDeficit(maxDeficit int) bool {
	if q.usedCount >= q.available+maxDeficit {
		return false
	}
	q.usedCount++
	return true
}

func (q *Quota) describeLimit() error {
	return fmt.Errorf("identity %q has reached max_requests_per_second (%.0f) on this gateway", q.identity.Name, q.rate)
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
