package devcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

const (
	// probeTimeout bounds one connection and its requests.
	probeTimeout = 4 * time.Second
	// leaderTimeout bounds the search for a leader.
	leaderTimeout = time.Minute
)

// GetNodeStatus returns the status of one role of a node. It asks through the
// nearest running gateway, so it works for a region that is cut off.
func (c *Cluster) GetNodeStatus(ctx context.Context, name string, role meridianv1.Role) (*meridianv1.NodeStatus, error) {
	return c.getRoleStatus(ctx, name, role, "")
}

// ListNodeStatuses is GetNodeStatus for each of the node's replicas, or for its one other role.
func (c *Cluster) ListNodeStatuses(ctx context.Context, name string, role meridianv1.Role) (statuses []*meridianv1.NodeStatus, _ error) {
	groups := []string{""}
	if node := c.Config().FindNode(name); node != nil && role == meridianv1.Role_ROLE_REPLICA {
		groups = node.ListGroups()
	}
	for _, group := range groups {
		status, err := c.getRoleStatus(ctx, name, role, group)
		if err != nil {
			return nil, err
		}
		statuses = append(statuses, status)
	}
	return statuses, nil
}

func (c *Cluster) getRoleStatus(ctx context.Context, name string, role meridianv1.Role, group string) (*meridianv1.NodeStatus, error) {
	gateway, err := c.findNearestGateway(name)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	connection, err := c.Connect(ctx, gateway)
	if err != nil {
		return nil, fmt.Errorf("gateway %s: %w", gateway, err)
	}
	defer connection.Close()
	response, err := connection.Admin(ctx, &meridianv1.AdminRequest{
		Node: name, Role: role, Group: group, Action: &meridianv1.AdminRequest_GetNodeStatus{GetNodeStatus: &meridianv1.GetNodeStatus{}},
	})
	if err != nil {
		return nil, fmt.Errorf("get status of node %s: %w", name, err)
	}
	return response.GetNodeStatus(), nil
}

func (c *Cluster) findNearestGateway(name string) (string, error) {
	target, err := c.GetNode(name)
	if err != nil || target.Gateway {
		return name, err
	}
	gateways := c.listRunningNodes(isGateway)
	if len(gateways) == 0 {
		return "", errNoGateway
	}
	return slices.MinFunc(gateways, func(a, b NodeInfo) int {
		return cmp.Compare(GetRoundTrip(a.Region, target.Region), GetRoundTrip(b.Region, target.Region))
	}).Name, nil
}

var errNoGateway = errors.New("no gateway is running")

func isGateway(spec NodeSpec) bool { return spec.Gateway }
func isVoter(spec NodeSpec) bool   { return spec.Voter }
func isReplica(spec NodeSpec) bool { return spec.Group != "" }

func (c *Cluster) listRunningNodes(matches func(NodeSpec) bool) []NodeInfo {
	return slices.DeleteFunc(c.ListNodes(), func(info NodeInfo) bool { return info.State != StateRunning || !matches(info.NodeSpec) })
}

// FindLeader waits until a running replica leads group, and returns its name.
func (c *Cluster) FindLeader(ctx context.Context, group string) (string, error) {
	if group == "" || len(c.Config().ListReplicas(group)) == 0 {
		return "", fmt.Errorf("unknown group %q", group)
	}
	return c.findLeader(ctx, "group "+group, meridianv1.Role_ROLE_REPLICA, group, func(spec NodeSpec) bool {
		return spec.Group == group || slices.Contains(spec.AdditionalGroups, group)
	})
}

// FindGlobalLeader waits until a running voter leads the global group, and
// returns its name.
func (c *Cluster) FindGlobalLeader(ctx context.Context) (string, error) {
	return c.findLeader(ctx, "the global group", meridianv1.Role_ROLE_VOTER, "", isVoter)
}

// findLeader prefers the highest term, because a deposed leader may not know yet.
func (c *Cluster) findLeader(ctx context.Context, description string, role meridianv1.Role, group string, isMember func(NodeSpec) bool) (leader string, err error) {
	err = retryUntilSuccess(ctx, leaderTimeout, func(ctx context.Context) error {
		members := c.listRunningNodes(isMember)
		statuses, failures := make([]*meridianv1.NodeStatus, len(members)), make([]error, len(members))
		var queries sync.WaitGroup
		for index, member := range members {
			queries.Go(func() { statuses[index], failures[index] = c.getRoleStatus(ctx, member.Name, role, group) })
		}
		queries.Wait()
		var highestTerm uint64
		for index, status := range statuses {
			if consensus := status.GetConsensus(); consensus.GetState() == "leader" && consensus.GetTerm() > highestTerm {
				leader, highestTerm = members[index].Name, consensus.GetTerm()
			}
		}
		if leader == "" {
			return errors.Join(fmt.Errorf("%s has no leader among its %d running members", description, len(members)), errors.Join(failures...))
		}
		return nil
	})
	return leader, err
}
