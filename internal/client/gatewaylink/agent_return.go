package gatewaylink

import (
	"slices"
	"time"
)

// agentRetryInterval is how often a client on a gateway tries its host agent.
const agentRetryInterval = time.Second

// getAgentEndpoint returns the first host agent among the endpoints, or "".
func (d *dialer) getAgentEndpoint() string {
	index := slices.IndexFunc(d.config.Endpoints, func(endpoint string) bool { return gatewayAddress{endpoint: endpoint}.isLocal() })
	if index < 0 {
		return ""
	}
	return d.config.Endpoints[index]
}

// scheduleReturnToAgent tries the host agent for as long as current, a gateway's connection, is in use.
// Only an agent releases locks on exit. The caller holds the mutex.
func (l *Link) scheduleReturnToAgent(current *connection) {
	agent := l.dialer.getAgentEndpoint()
	if agent == "" || current.address.isLocal() || current.identityHash == 0 {
		return
	}
	time.AfterFunc(agentRetryInterval, func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		if l.connection == current && l.lifetime.Err() == nil {
			l.startRedirect(agent)
			l.scheduleReturnToAgent(current)
		}
	})
}
