package regional

import "github.com/cinderholt/meridian/internal/protocol"

// getRegionName returns "" unless a node of the configuration is in the region id.
func (r *Replica) getRegionName(id protocol.RegionID) string {
	nodes := r.environment.Config().Nodes
	for i := range nodes {
		if protocol.GetRegionID(nodes[i].Region) == id {
			return nodes[i].Region
		}
	}
	return ""
}
