package clusterstatus

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/client/clientcore"
)

const maxConcurrentAttestations = 32

// AttestStopped tells every responsive replica and voter that nodes are stopped. It rejects
// a node that is unknown, or that answers although nothing doubts its store.
func AttestStopped(ctx context.Context, source Source, nodes []string) error {
	requests, err := planAttestation(ctx, source, nodes)
	if err != nil {
		return err
	}
	var calls errgroup.Group
	var isAccepted atomic.Bool
	calls.SetLimit(maxConcurrentAttestations)
	for _, request := range requests {
		calls.Go(func() error {
			if _, err := source.Admin(ctx, request); errors.Is(err, clientcore.ErrInvalidArgument) {
				return fmt.Errorf("the attestation may have reached other nodes, but not %s; if that node or this gateway runs a release before 0.6.0, upgrade it first: %w", request.Node, err)
			} else if err != nil {
				return fmt.Errorf("the attestation may have reached other nodes, but not %s, so repeat it: %w", request.Node, err)
			}
			isAccepted.Store(true)
			return nil
		})
	}
	if err = calls.Wait(); err != nil && isAccepted.Load() {
		return fmt.Errorf("%w: %s", clientcore.ErrUnavailable, err.Error()) // The class of err would mean that nothing was attested.
	}
	return err
}

func planAttestation(ctx context.Context, source Source, nodes []string) (requests []*meridianv1.AdminRequest, err error) {
	o, err := collectObservation(ctx, source)
	if err != nil {
		return nil, err
	}
	targets, expectedNodes := listTargets(o.gateway), o.listNodesToAttest()
	for _, node := range nodes {
		switch {
		case slices.Contains(expectedNodes, node):
		case !slices.ContainsFunc(targets, func(target nodeRole) bool { return target.node == node }):
			return nil, fmt.Errorf("nothing was attested: %w: node %q is not in the configuration, and no recovery waits for it", clientcore.ErrNotFound, node)
		case o.hasAnswered(node):
			return nil, fmt.Errorf("nothing was attested: %w: node %q is running, and answered this gateway", clientcore.ErrFailedPrecondition, node)
		}
	}
	for _, target := range targets {
		switch status := o.statuses[target]; {
		case status.GetConsensus() == nil:
		case o.gateway.GetTopologyHash() != 0 && status.TopologyHash == 0: // A release before 0.6.0 neither accepts nor awaits it.
		default:
			action := &meridianv1.AdminRequest_AttestStopped{AttestStopped: &meridianv1.AttestStopped{Nodes: nodes}}
			requests = append(requests, &meridianv1.AdminRequest{Node: target.node, Role: target.role, Group: target.group, Action: action})
		}
	}
	if len(requests) == 0 {
		return nil, fmt.Errorf("nothing was attested: %w: no replica or voter of release 0.6.0 or later answers this gateway", clientcore.ErrUnavailable)
	}
	return requests, nil
}

func (o *observation) hasAnswered(node string) bool {
	for target := range o.statuses {
		if target.node == node {
			return true
		}
	}
	return false
}

// canAttestationResume reports whether the group of member is leaderless, and has a responsive majority.
func (o *observation) canAttestationResume(member nodeRole) bool {
	var configuredCount, responsiveCount int
	for _, target := range listTargets(o.gateway) {
		if target.role != member.role || target.group != member.group {
			continue
		}
		configuredCount++
		if status := o.statuses[target].GetConsensus(); status.GetState() == "leader" {
			return false
		} else if status != nil {
			responsiveCount++
		}
	}
	return 2*responsiveCount > configuredCount
}

// listNodesToAttest returns the sorted arguments of the `attest stopped` that ends every present wait.
func (o *observation) listNodesToAttest() (nodes []string) {
	for target, status := range o.statuses {
		nodes = append(nodes, status.GetConsensus().GetUnverifiedNodes()...)
		nodes = append(nodes, slices.DeleteFunc(slices.Clone(status.UnfencedNodes), o.hasAnswered)...)
		for _, node := range status.GetConsensus().GetAwaitedNodes() {
			if o.statuses[nodeRole{node, target.role, target.group}] == nil && o.canAttestationResume(target) {
				nodes = append(nodes, node)
			}
		}
	}
	slices.Sort(nodes)
	return slices.Compact(nodes)
}

func (b *builder) adviseAttestation() string {
	return fmt.Sprintf("make certain that no unreachable machine runs %s, and run `meridian attest stopped %[2]s --confirm %[2]s`",
		strings.Join(b.report.NodesToAttest, " or "), strings.Join(b.report.NodesToAttest, ","))
}

func (b *builder) needsAttestation(nodes []string) bool {
	return slices.ContainsFunc(nodes, func(node string) bool { return slices.Contains(b.report.NodesToAttest, node) })
}
