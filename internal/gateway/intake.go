package gateway

import (
	"time"

	"github.com/cinderholt/meridian/internal/gateway/access"
	"github.com/cinderholt/meridian/internal/gateway/routing"
)

// intake collects the requests that one goroutine reads in one round. It updates
// shared counters once per round, because each update moves a cache line between cores.
type intake struct {
	submission   routing.Submission
	requestCount uint64
	// The quotas are open for identity, unless that is nil.
	identity             *access.Identity
	quota, priorityQuota access.Quota
}

func (i *intake) selectIdentity(identity *access.Identity, now time.Time) {
	if i.identity != identity {
		i.closeQuotas()
		i.identity, i.quota, i.priorityQuota = identity, identity.OpenQuota(access.RequestBudget, now), identity.OpenQuota(access.PriorityBudget, now)
	}
}

func (i *intake) closeQuotas() {
	i.quota.Close()
	i.priorityQuota.Close()
}

// submitIntake passes the requests of i to the router, and empties i.
func (g *Gateway) submitIntake(i *intake) {
	if i.identity == nil {
		return
	}
	i.closeQuotas()
	g.counters.requestCount.Add(i.requestCount)
	g.inbox.add(&i.submission)
	i.submission.Reset()
	i.requestCount, i.identity, i.quota, i.priorityQuota = 0, nil, access.Quota{}, access.Quota{}
}
