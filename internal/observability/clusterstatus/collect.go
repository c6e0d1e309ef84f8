package clusterstatus

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/client/adminpages"
	"github.com/cinderholt/meridian/internal/client/clientcore"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/platform/retry"
)

const (
	// nodeTimeout bounds one node's answer. Gateways give up after 2 s.
	nodeTimeout = 3 * time.Second
	// maxConcurrentQueries is below a gateway's limit for one identity.
	maxConcurrentQueries = 512
	overloadRetryDelay   = 100 * time.Millisecond
)

// Source sends admin requests to a gateway. *client.Client implements it.
type Source interface {
	// Admin must be safe for concurrent use.
	Admin(ctx context.Context, request *meridianv1.AdminRequest) (*meridianv1.AdminResponse, error)
}

type nodeRole struct {
	node string
	role meridianv1.Role
	// group is set only for a replica.
	group string
}

// observation holds the answers that a report is built from.
type observation struct {
	gateway *meridianv1.NodeStatus
	// directory is nil if directoryErr is set.
	directory    *meridianv1.Directory
	directoryErr error
	drift        clock.Drift
	// statuses has no entry for a role that did not answer.
	statuses map[nodeRole]*meridianv1.NodeStatus
	// age is the time since the nodes were queried, which is long if one of them is unresponsive.
	age time.Duration
	// identityNames is indexed by an identity's ID in hexadecimal.
	identityNames map[string]string
}

func collectObservation(ctx context.Context, source Source) (*observation, error) {
	gateway, err := getNodeStatus(ctx, source, nodeRole{role: meridianv1.Role_ROLE_GATEWAY}, &meridianv1.GetNodeStatus{})
	if err != nil {
		return nil, fmt.Errorf("get the gateway's status: %w", err)
	}
	response, err := adminpages.ReadDirectory(ctx, newSender(source), &meridianv1.GetDirectory{Cached: true})
	if isOverloaded(err) {
		return nil, fmt.Errorf("get the directory: %w", err)
	}
	o := &observation{gateway: gateway, directory: response.GetDirectory(), directoryErr: err, drift: clock.Drift(response.GetMaxClockDrift())}
	queriedAt, tables := time.Now(), newTableReader(source, o.directory)
	for _, route := range gateway.GetRoutes() {
		tables.startReading(ctx, nodeRole{route.Leader, meridianv1.Role_ROLE_REPLICA, route.Group})
	}
	if o.statuses, err = queryNodes(ctx, source, listTargets(gateway), &meridianv1.GetNodeStatus{}); err != nil {
		return nil, err
	}
	if err := tables.completeStatuses(ctx, o.statuses); err != nil {
		return nil, fmt.Errorf("get the namespaces of a group: %w", err)
	}
	o.followGlobalLog(ctx, source)
	o.resolveIdentities(ctx, source)
	o.age = time.Since(queriedAt)
	return o, ctx.Err() // A canceled query says nothing about its node.
}

// followGlobalLog replaces the gateway's directory with that of the voters if they lead only another log. A gateway keeps
// the previous log until every group has reported to a restore with fewer voters, and only the new log names the missing groups.
func (o *observation) followGlobalLog(ctx context.Context, source Source) {
	var logIDs []uint64
	for target, status := range o.statuses {
		if target.role == meridianv1.Role_ROLE_VOTER && status.Consensus.GetState() == "leader" && status.LogId != 0 {
			logIDs = append(logIDs, status.LogId)
		}
	}
	if o.directory == nil || len(logIDs) == 0 || slices.Contains(logIDs, o.directory.LogId) {
		return
	}
	if response, err := adminpages.ReadDirectory(ctx, newSender(source), &meridianv1.GetDirectory{}); err == nil {
		o.directory = response.GetDirectory()
	}
}

func (o *observation) getGatewayStatus(node string) *meridianv1.NodeStatus {
	return o.statuses[nodeRole{node: node, role: meridianv1.Role_ROLE_GATEWAY}]
}

// ageCountdown returns what is left now of a remainder that a node has reported.
func (o *observation) ageCountdown(remainingMs uint32) uint32 {
	return remainingMs - min(remainingMs, clock.ToMilliseconds(o.age))
}

// resolveIdentities asks the gateways for the names that warnings need, and that a replica knows only by ID.
func (o *observation) resolveIdentities(ctx context.Context, source Source) {
	var gateways []nodeRole
	unresolved := map[string]uint64{}
	for target, status := range o.statuses {
		if target.role == meridianv1.Role_ROLE_GATEWAY {
			gateways = append(gateways, target)
		} else if id, err := strconv.ParseUint(status.StateSize.GetLargestIdentityName(), 16, 64); err == nil && isNearlyFull(status.StateSize) {
			unresolved[status.StateSize.LargestIdentityName] = id
		}
	}
	o.identityNames = map[string]string{}
	for text, id := range unresolved {
		statuses, _ := queryNodes(ctx, source, gateways, &meridianv1.GetNodeStatus{IdentityId: id}) // The ID is shown without a name.
		for _, status := range statuses {
			o.identityNames[text] = max(o.identityNames[text], status.IdentityName)
		}
	}
}

// listTargets returns every role of every node.
func listTargets(gateway *meridianv1.NodeStatus) (targets []nodeRole) {
	for _, node := range gateway.GetTopology() {
		for _, role := range node.Roles {
			if role != meridianv1.Role_ROLE_REPLICA {
				targets = append(targets, nodeRole{node: node.Node, role: role})
			}
		}
		for _, group := range listHostedGroups(node) {
			targets = append(targets, nodeRole{node.Node, meridianv1.Role_ROLE_REPLICA, group})
		}
	}
	return targets
}

func listHostedGroups(node *meridianv1.NodeDescription) []string {
	if node.Group == "" {
		return node.AdditionalGroups
	}
	return slices.Concat([]string{node.Group}, node.AdditionalGroups)
}

// queryNodes returns the statuses of the targets that answer. It fails if the gateway
// keeps rejecting a query, because that target is then not known to be down.
func queryNodes(ctx context.Context, source Source, targets []nodeRole, query *meridianv1.GetNodeStatus) (map[nodeRole]*meridianv1.NodeStatus, error) {
	statuses := map[nodeRole]*meridianv1.NodeStatus{}
	var mutex sync.Mutex
	var queries errgroup.Group
	queries.SetLimit(maxConcurrentQueries)
	for _, target := range targets {
		queries.Go(func() error {
			status, err := getNodeStatus(ctx, source, target, query)
			if isOverloaded(err) {
				return fmt.Errorf("get the status of node %s: %w", target.node, err)
			}
			if status != nil {
				mutex.Lock()
				defer mutex.Unlock()
				statuses[target] = status
			}
			return nil
		})
	}
	return statuses, queries.Wait()
}

func getNodeStatus(ctx context.Context, source Source, target nodeRole, query *meridianv1.GetNodeStatus) (*meridianv1.NodeStatus, error) {
	return getStatusPage(ctx, source, target, query, &meridianv1.NamespacePage{MaxCount: firstPageSize})
}

func getStatusPage(
	ctx context.Context, source Source, target nodeRole, query *meridianv1.GetNodeStatus, page *meridianv1.NamespacePage,
) (*meridianv1.NodeStatus, error) {
	response, _, err := adminpages.SendWithPage(ctx, newSender(source), &meridianv1.AdminRequest{
		Node: target.node, Role: target.role, Group: target.group, Action: &meridianv1.AdminRequest_GetNodeStatus{GetNodeStatus: query},
	}, page)
	return response.GetNodeStatus(), err
}

func newSender(source Source) adminpages.Sender {
	return func(ctx context.Context, request *meridianv1.AdminRequest) (*meridianv1.AdminResponse, error) {
		return sendQuery(ctx, source, request)
	}
}

// sendQuery repeats request for up to nodeTimeout while the gateway is overloaded.
func sendQuery(ctx context.Context, source Source, request *meridianv1.AdminRequest) (*meridianv1.AdminResponse, error) {
	for startedAt := time.Now(); ; {
		attemptCtx, cancel := context.WithTimeout(ctx, nodeTimeout)
		response, err := source.Admin(attemptCtx, request)
		cancel()
		if !isOverloaded(err) || time.Since(startedAt) >= nodeTimeout || !retry.Sleep(ctx, overloadRetryDelay) {
			return response, err
		}
	}
}

// isOverloaded accepts the errors of the Go client and of the RPC adapter.
func isOverloaded(err error) bool {
	return errors.Is(err, clientcore.ErrResourceExhausted) || connect.CodeOf(err) == connect.CodeResourceExhausted
}
