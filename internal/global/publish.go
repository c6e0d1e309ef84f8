package global

import (
	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/peerpb"
)

// publishDirectory pushes a changed directory to the replicas and gateways of
// this region or, from the leader, of every region. Receivers poll to repair loss.
func (v *Voter) publishDirectory() {
	if !v.promises.IsCaughtUp() || v.Directory().Index <= v.publishedIndex {
		return
	}
	v.publishedIndex = v.Directory().Index
	for _, node := range v.environment.Config().Nodes {
		if v.leader == nil && node.Region != v.environment.Node().Region {
			continue
		}
		if node.Group != "" {
			v.sendDirectory(node.Name, meridianv1.Role_ROLE_REPLICA)
		}
		if node.IsGateway() {
			v.sendDirectory(node.Name, meridianv1.Role_ROLE_GATEWAY)
		}
	}
}

func (v *Voter) sendDirectory(node string, role meridianv1.Role) {
	v.environment.Send(&peerpb.Envelope{To: node, ToRole: role, Lane: peerpb.Lane_LANE_DATA, Body: &peerpb.Envelope_Directory{Directory: v.Directory()}})
}
