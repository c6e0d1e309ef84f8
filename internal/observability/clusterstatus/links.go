package clusterstatus

import meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"

const (
	// slowMarginMicroseconds keeps a busy machine from marking a short route as slow.
	slowMarginMicroseconds = 25_000
	// slowRoundTripMicroseconds exceeds any healthy round trip between two regions. It covers a route that was never fast.
	slowRoundTripMicroseconds = 500_000
)

// addLinks takes each region's routes from the gateway that reaches the most groups.
func (b *builder) addLinks() {
	for _, region := range b.report.Regions {
		var routes []*meridianv1.RouteStatus
		for _, node := range b.gateway.GetTopology() {
			if candidate := b.getGatewayStatus(node.Node).GetRoutes(); node.Region == region.Name && (routes == nil || countReachable(candidate) > countReachable(routes)) {
				routes = candidate
			}
		}
		for _, route := range routes {
			b.report.Links = append(b.report.Links, Link{
				FromRegion: region.Name, ToRegion: route.Region, ToGroup: route.Group, Reachable: route.Reachable, RoundTripUs: route.RoundTripUs, Relay: route.Relay,
				BaseRoundTripUs: route.BaseRoundTripUs, Slow: isSlow(route),
			})
		}
	}
}

func isSlow(route *meridianv1.RouteStatus) bool {
	return route.Reachable && route.MedianRoundTripUs > min(route.BaseRoundTripUs+route.BaseRoundTripUs/2+slowMarginMicroseconds, slowRoundTripMicroseconds)
}

func countReachable(routes []*meridianv1.RouteStatus) (count int) {
	for _, route := range routes {
		if route.Reachable {
			count++
		}
	}
	return count
}
