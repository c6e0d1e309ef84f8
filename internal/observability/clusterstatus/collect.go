package clusterstatus

import (
	"context"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

const (
	// nodeTimeout bounds one node's answer. Gateways give up after 2 s.
	nodeTimeout = 3 * time.Second
	// maxConcurrentQueries is below a gateway's limit for one identity.
	maxConcurrentQueries = 512
)

// Source sends admin requests to a gateway. *client.Client implements it.
type Source interface {
	// Admin must be safe for concurrent use.
	Admin(ctx context.Context, request *meridianv1.AdminRequest) (*meridianv1.AdminResponse, error)
}

type nodeRole struct {
	node string
	role meridianv1.Role
}

// observation holds the answers that a report is built from.
type observation struct {
	gateway *meridianv1.NodeStatus
	// directory is nil if directoryErr is set.
	directory    *meridianv1.Directory
	directoryErr error
	// statuses has no entry for a role that did not answer.
	statuses map[nodeRole]*meridianv1.NodeStatus
}

func collectObservation(ctx context.Context, source Source) (*observation, error) {
	gateway, err := getNodeStatus(ctx, source, nodeRole{role: meridianv1.Role_ROLE_GATEWAY})
	if err != nil {
		return nil, fmt.Errorf("get the gateway's status: %w", err)
	}
	o := &observation{gateway: gateway, statuses: map[nodeRole]*meridianv1.NodeStatus{{gateway.GetNode(), meridianv1.Role_ROLE_GATEWAY}: gateway}}
	response, err := source.Admin(ctx, &meridianv1.AdminRequest{
		Action: &meridianv1.AdminRequest_GetDirectory{GetDirectory: &meridianv1.GetDirectory{Cached: true}},
	})
	o.directory, o.directoryErr = response.GetDirectory(), err

	var mutex sync.Mutex
	var queries errgroup.Group
	queries.SetLimit(maxConcurrentQueries)
	for _, target := range listTargets(gateway) {
		queries.Go(func() error {
			if status, err := getNodeStatus(ctx, source, target); err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				o.statuses[target] = status
			}
			return ctx.Err() // A canceled query says nothing about its node.
		})
	}
	return o, queries.Wait()
}

// listTargets returns every replica and voter, and two gateways of each region,
// so that one failed gateway does not hide the region's links.
func listTargets(gateway *meridianv1.NodeStatus) []nodeRole {
	const gatewaysPerRegion = 2
	var targets []nodeRole
	gatewayCounts := map[string]int{gateway.GetRegion(): gatewaysPerRegion}
	for _, node := range gateway.GetTopology() {
		for _, role := range node.Roles {
			if role == meridianv1.Role_ROLE_GATEWAY {
				if gatewayCounts[node.Region]++; gatewayCounts[node.Region] > gatewaysPerRegion {
					continue
				}
			}
			targets = append(targets, nodeRole{node.Node, role})
		}
	}
	return targets
}

func getNodeStatus(ctx context.Context, source Source, target nodeRole) (*meridianv1.NodeStatus, error) {
	ctx, cancel := context.WithTimeout(ctx, nodeTimeout)
	defer cancel()
	response, err := source.Admin(ctx, &meridianv1.AdminRequest{
		Node: target.node, Role: target.role,
		Action: &meridianv1.AdminRequest_GetNodeStatus{GetNodeStatus: &meridianv1.GetNodeStatus{}},
	})
	return response.GetNodeStatus(), err
}
