package access

import (
	"fmt"
	"time"
)

// Quota is the number of requests that an identity may send in one run of frames. The
// identity's shared token bucket is read and updated once per run, not once
// per request. Concurrent runs can exceed it; the deficit reduces later quotas.
type Quota struct {
	identity  *Identity
	now       int64
	rate      float64
	available int
	usedCount int
}

// OpenQuota returns the identity's quota at the time now.
func (i *Identity) OpenQuota(now time.Time) Quota {
	quota := Quota{identity: i, now: int64(now.Sub(i.createdAt)), rate: float64(i.limits.Load().MaxRequestsPerSecond)}
	refillTime := time.Duration(max(i.bucketFullAt.Load()-quota.now, 0))
	quota.available = int((time.Second - refillTime).Seconds() * quota.rate)
	return quota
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
	for q.usedCount > 0 {
		fullAt := q.identity.bucketFullAt.Load()
		if q.identity.bucketFullAt.CompareAndSwap(fullAt, max(fullAt, q.now)+int64(q.getRefillTime(q.usedCount))) {
			return
		}
	}
}

func (q *Quota) getRefillTime(requestCount int) time.Duration {
	return time.Duration(float64(requestCount) * float64(time.Second) / q.rate)
}
