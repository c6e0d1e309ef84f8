package routing

import (
	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/platform/buildinfo"
	"github.com/cinderholt/meridian/internal/protocol"
)

type counters struct {
	batchCount          uint64
	retransmissionCount uint64
	leaderChangeCount   uint64
	overloadedCount     uint64
	unavailableCount    uint64
	routeUpdateCount    uint64
}

func (c *counters) countRejection(status meridianv1.Status) {
	switch status {
	case meridianv1.Status_STATUS_RESOURCE_EXHAUSTED:
		c.overloadedCount++
	case meridianv1.Status_STATUS_UNAVAILABLE:
		c.unavailableCount++
	default:
	}
}

// StatusSource adds to status what is known only outside the router. query may be nil.
type StatusSource func(query *meridianv1.GetNodeStatus, status *meridianv1.NodeStatus)

// SetStatusSource makes the router call source for each status.
func (r *Router) SetStatusSource(source StatusSource) { r.statusSource = source }

// Directory returns the gateway's copy of the directory, or nil before the first.
func (r *Router) Directory() *meridianv1.Directory { return r.follower.Current() }

// GetClusterVersion returns 0 before the first directory. Any goroutine may call it.
func (r *Router) GetClusterVersion() protocol.ClusterVersion {
	return protocol.ClusterVersion(r.clusterVersion.Load())
}

// GetStatus describes the gateway role of this node.
func (r *Router) GetStatus() *meridianv1.NodeStatus { return r.answerStatusQuery(nil) }

func (r *Router) answerStatusQuery(query *meridianv1.GetNodeStatus) *meridianv1.NodeStatus {
	status := &meridianv1.NodeStatus{
		Node:                 r.environment.Node().Name,
		Region:               r.region,
		Role:                 meridianv1.Role_ROLE_GATEWAY,
		TopologyHash:         r.environment.Config().HashTopology(),
		Release:              buildinfo.GetVersion(),
		LatestClusterVersion: directory.LatestVersion,
		DirectoryIndex:       r.follower.Current().GetIndex(),
		Steering:             r.balancer.GetStatus(),
		Counters: map[string]uint64{
			"gateway_batches":               r.counters.batchCount,
			"gateway_batch_retransmissions": r.counters.retransmissionCount,
			"gateway_leader_changes":        r.counters.leaderChangeCount,
			"gateway_redirects":             r.balancer.RedirectCount(),
			"gateway_requests_overloaded":   r.counters.overloadedCount,
			"gateway_requests_unavailable":  r.counters.unavailableCount,
		},
	}
	for _, group := range r.groups {
		median, base := group.flow.GetRoundTripTrend()
		status.Routes = append(status.Routes, &meridianv1.RouteStatus{
			Group:       group.name,
			Region:      group.region,
			Leader:      group.leader,
			Reachable:   group.leader != "",
			RoundTripUs: uint32(group.flow.RoundTrip().Microseconds()),

			MedianRoundTripUs: uint32(median.Microseconds()),
			BaseRoundTripUs:   uint32(base.Microseconds()),
		})
	}
	for _, node := range r.environment.Config().Nodes {
		status.Topology = append(status.Topology,
			&meridianv1.NodeDescription{Node: node.Name, Region: node.Region, Group: node.Group, AdditionalGroups: node.AdditionalGroups, Roles: listRoles(&node)})
	}
	if r.statusSource != nil {
		r.statusSource(query, status)
	}
	return status
}

// answerAdminRequest answers a request for this node's gateway role.
func (r *Router) answerAdminRequest(request *meridianv1.AdminRequest) *meridianv1.Response {
	switch request.GetAction().(type) {
	case *meridianv1.AdminRequest_GetNodeStatus:
		return &meridianv1.Response{Admin: &meridianv1.AdminResponse{NodeStatus: r.answerStatusQuery(request.GetGetNodeStatus())}}
	case *meridianv1.AdminRequest_GetDirectory:
		if r.follower.Current() == nil {
			return r.describeMissingDirectory()
		}
		drift := float64(r.environment.Config().Timing.MaxClockDrift)
		return &meridianv1.Response{Admin: &meridianv1.AdminResponse{Directory: r.follower.Current(), MaxClockDrift: drift}}
	default:
		return newFailure(meridianv1.Status_STATUS_INVALID_ARGUMENT, "the action for ROLE_GATEWAY must be get_node_status or get_directory")
	}
}

func listRoles(node *config.Node) []meridianv1.Role {
	var roles []meridianv1.Role
	if node.IsGateway() {
		roles = append(roles, meridianv1.Role_ROLE_GATEWAY)
	}
	if node.IsReplica() {
		roles = append(roles, meridianv1.Role_ROLE_REPLICA)
	}
	if node.Voter {
		roles = append(roles, meridianv1.Role_ROLE_VOTER)
	}
	return roles
}
