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
	// quota is open for identity, unless that is nil.
	identity *access.Identity
	quota    access.Quota
}

func (b *requestBuffer) selectIdentity(identity *access.Identity, now time.Time) {
	if b.identity != identity {
		b.quota.Close()
		b.identity, b.quota = identity, identity.OpenQuota(now)
	}
}

// submitRequestBuffer passes the requests of b to the router, and empties b.
func (g *Gateway) submitRequestBuffer(b *requestBuffer) {
	if b.identity == nil {
		return
	}
	b.quota.Close()
	g.counters.requestCount.Add(b.requestCount)
	g.inbox.add(&b.submission)
	b.submission.Reset()
	b.requestCount, b.identity, b.quota = 0, nil, access.Quota{}
}
