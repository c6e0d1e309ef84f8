package gateway

import (
	"time"

	"github.com/cinderholt/meridian/internal/gateway/access"
	"github.com/cinderholt/meridian/internal/gateway/routing"
)

// requestBuffer collects the requests that one goroutine reads in one round. It updates
// shared counters once per round, because each update moves a cache line between cores.
type requestBuffer struct {
	submission   routing.Submission
	requestCount uint64
	// The quotas are open for identity, unless that is nil.
	identity             *access.Identity
	quota, priorityQuota access.Quota
	// reserve, unless it is nil, replaces that of the connection.
	reserve *access.PriorityReserve
}

func (b *requestBuffer) selectIdentity(identity *access.Identity, now time.Time) {
	if b.identity != identity {
		b.closeQuotas()
		b.identity, b.quota, b.priorityQuota = identity, identity.OpenQuota(access.RequestBudget, now), identity.OpenQuota(access.PriorityBudget, now)
	}
}

func (b *requestBuffer) closeQuotas() {
	b.quota.Close()
	b.priorityQuota.Close()
}

// submitRequestBuffer passes the requests of b to the router, and empties b.
func (g *Gateway) submitRequestBuffer(b *requestBuffer) {
	if b.identity == nil {
		return
	}
	b.closeQuotas()
	g.counters.requestCount.Add(b.requestCount)
	g.inbox.add(&b.submission)
	b.submission.Reset()
	b.requestCount, b.identity, b.quota, b.priorityQuota = 0, nil, access.Quota{}, access.Quota{}
}
