package routing

import (
	"cmp"
	"net/netip"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/gateway/steering"
	"github.com/cinderholt/meridian/internal/peerdelay"
)

// getSteeringClient returns that of a stream's carrier, since they can only move together.
func (c *Connection) getSteeringClient() *steering.Client {
	return &cmp.Or(c.carrier, c).steeringClient
}

// describeHost ignores a process behind a host agent, which must not steer its neighbors.
func (c *Connection) describeHost(host *meridianv1.Host) {
	if c.carrier != nil {
		return
	}
	dialed, err := netip.ParseAddrPort(host.DialedAddress)
	local := c.options.LocalAddress
	isDirect := err == nil && dialed.Port() == local.Port() && dialed.Addr().Unmap().WithZone("") == local.Addr().Unmap().WithZone("")
	c.steeringClient.DescribeHost(host.Id, isDirect, func(address string) {
		c.sendResponse(0, &meridianv1.Response{Event: meridianv1.Event_EVENT_REDIRECT, GatewayAddress: address})
	})
}

// isUnresponsive is also true once a local leader has denied that it leads, as one does that is cut off with this gateway.
func (g *group) isUnresponsive() bool {
	inactivity := g.router.now.Sub(g.heardAt)
	if g.isLocal() && g.term != 0 {
		return g.leader == "" || inactivity >= localInactivityTimeout
	}
	return inactivity >= peerdelay.InactivityTimeout
}

func (r *Router) describeRoutes() (routes steering.Routes) {
	var localCount, ledCount float32
	routes.Local.HasUnresponsiveGroup = len(r.groups) == 0
	for _, g := range r.groups {
		reachability := &routes.Remote
		if g.isLocal() {
			reachability = &routes.Local
			localCount++
		}
		if g.isUnresponsive() {
			reachability.HasUnresponsiveGroup = true
		} else if g.term != 0 { // Until the first answer, heardAt is when the group was added.
			reachability.LeaderCount++
		}
		if g.leader == r.environment.Node().Name {
			ledCount++
		}
	}
	routes.LeaderShare = ledCount / max(localCount, 1)
	return routes
}
