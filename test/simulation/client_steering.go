package simulation

import (
	"net/netip"
	"slices"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/client/clientcore"
	"github.com/cinderholt/meridian/internal/protocol"
)

// socketAddress stands for the gateway's end of every connection.
var socketAddress = netip.MustParseAddrPort("192.0.2.1:2")

func (c *client) describeHost() {
	c.sendRequests(protocol.AppendItem(nil, &meridianv1.Request{
		Id: clientcore.HandshakeID, Operation: meridianv1.Operation_OPERATION_DESCRIBE_HOST,
		Host: &meridianv1.Host{Id: c.name, DialedAddress: socketAddress.String()},
	}))
}

// followRedirect models package gatewaylink. The client reaches only its own gateways.
func (c *client) followRedirect(address string) {
	s, previous := c.simulation, c.connection
	c.runStepAt(s.now+6*s.drawLANDelay(), func() {
		index := slices.IndexFunc(c.gateways, func(n *node) bool {
			gateway := n.roles[roleGateway]
			return (address == "" || address == n.ClientAddress) && gateway != nil && !n.isPaused() && gateway.router.GetStatus().Steering.Degradation == ""
		})
		if index >= 0 && previous != nil && c.connection == previous {
			s.tracef("%s follows a redirect to %s", c.name, c.gateways[index])
			c.runStepAt(s.now+time.Second, previous.close)
			c.connectToGateway(c.gateways[index].roles[roleGateway])
		}
	})
}
