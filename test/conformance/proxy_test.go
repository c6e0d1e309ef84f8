package conformance_test

import (
	"time"

	"github.com/cinderholt/meridian/internal/devcluster/wanproxy"
)

// proxies has one proxy for each gateway, and applies a fault to all of them.
type proxies []*wanproxy.ClientProxy

func (all proxies) delayResponses(delay time.Duration) {
	for _, p := range all {
		p.Responses.SetConditions(wanproxy.Conditions{Delay: delay})
	}
}

func (all proxies) stallRequests() {
	for _, p := range all {
		p.Requests.Cut()
	}
}

func (all proxies) stallResponses() {
	for _, p := range all {
		p.Responses.Cut()
	}
}

func (all proxies) restoreLinks() {
	for _, p := range all {
		p.RestoreLinks()
	}
}

func (all proxies) dropConnections() {
	for _, p := range all {
		p.DropConnections()
	}
}
