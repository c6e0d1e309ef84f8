package webui

import (
	"slices"

	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/observability/clusterstatus"
)

// maxLocalGatewayCount bounds the links to the own region, which may have failed with this gateway.
const maxLocalGatewayCount = 2

// gatewayLink is the current page on another gateway.
type gatewayLink struct {
	Node, URL string
	region    string
}

// ListRemoteGateways returns the links to other regions.
func (v *view) ListRemoteGateways() []gatewayLink {
	return slices.DeleteFunc(slices.Clone(v.OtherGateways), func(gateway gatewayLink) bool { return gateway.region == v.GatewayRegion })
}

// listOtherGateways returns gateways that have answered for report: first those of its region, then one of each other region.
// For an isolated region, those of other regions need not have answered, because the browser may still reach them.
func listOtherGateways(configuration *config.Config, report *clusterstatus.Report, nodeDomain string, q query) []gatewayLink {
	var local, remote []gatewayLink
	names := report.ReachableGateways
	if report.IsIsolated() {
		names = configuration.SelectNodes(func(node *config.Node) bool {
			return node.IsGateway() && node.Region != report.GatewayRegion || slices.Contains(report.ReachableGateways, node.Name)
		})
	}
	for _, name := range names {
		node := configuration.FindNode(name)
		if node == nil || node.HTTPAddress == "" || name == report.Gateway {
			continue
		}
		host := node.GetPageAddress()
		if nodeDomain != "" {
			host = name + "." + nodeDomain
		}
		gateway := gatewayLink{Node: name, URL: "//" + host + q.formatURL(), region: node.Region}
		if node.Region == report.GatewayRegion {
			local = append(local, gateway)
		} else if !slices.ContainsFunc(remote, func(listed gatewayLink) bool { return listed.region == node.Region }) {
			remote = append(remote, gateway)
		}
	}
	return slices.Concat(truncateSlice(local, maxLocalGatewayCount), remote)
}
