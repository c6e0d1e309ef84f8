package steering

import (
	"math"
	"testing"
	"time"

	"github.com/cinderholt/meridian/internal/testutil/knownissuetest"
)

func TestFastHolderLeavesACutOffGatewayBehindALoadBalancer(t *testing.T) {
	// After minValidity, `meridian lock` may stop a command in a fast namespace.
	const gatewayCount, minValidity, maxProbability = 3, 1800 * time.Millisecond, 1e-6
	r := newBalancedRegion(t, gatewayCount)
	searchCount := 0
	r.instances[0].client.DescribeHost("proxied", false, func(string) { searchCount++ })
	r.gateways[0].routes.Local = unresponsive
	r.runFor(minValidity)
	probability := math.Pow(1.0/gatewayCount, float64(searchCount))
	failure := knownissuetest.Check(probability <= maxProbability, "all %d searches end at the same gateway with a probability of %.1g", searchCount, probability)
	knownissuetest.ExpectFailure(t, failure, "all [4-9] searches")
}
