package steering

import (
	"slices"
	"testing"
	"time"

	"github.com/cinderholt/meridian/internal/testutil/knownissuetest"
)

func TestClientLeavesACutOffGatewayBehindALeastConnectionsBalancer(t *testing.T) {
	r := newBalancedRegion(t, 3)
	connectionCounts, hasLeft := []int{10, 20, 20}, false // The other clients of gateway 0 have started to leave.
	r.instances[0].client.DescribeHost("proxied", false, func(address string) {
		hasLeft = hasLeft || address != "" || slices.Index(connectionCounts, slices.Min(connectionCounts)) != 0
	})
	r.gateways[0].routes.Local = unresponsive
	r.runFor(8 * time.Second)
	knownissuetest.ExpectFailure(t, knownissuetest.Check(hasLeft, "every search ends at the cut-off gateway"), "every search")
}
