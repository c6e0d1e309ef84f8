// Package metrics derives Prometheus metrics and readiness from the status of a
// node's roles. Nothing is computed between scrapes.
package metrics

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/gateway/routing"
	"github.com/cinderholt/meridian/internal/observability/clusterstatus"
	"github.com/cinderholt/meridian/internal/platform/pki"
)

// Sample is the state of one node. Its receivers share it, and must not modify it.
type Sample struct {
	Roles []*meridianv1.NodeStatus
	// Counters holds the totals that belong to no role, by metric name.
	Counters map[string]uint64
	// Latencies is empty unless the node is a gateway.
	Latencies []routing.LatencyHistogram
	// Directory is that of the node's voter, or else of its gateway. It may be nil.
	Directory *meridianv1.Directory
	// IsClusterRecovering is true while a global recovery leaves every namespace without an owner.
	IsClusterRecovering bool
	// Certificates is empty without TLS.
	Certificates []pki.CertificateExpiry
	// AdmissionErr is set while the node serves no client, whatever the state of its roles.
	AdmissionErr error
}

// SetDirectory sets Directory and IsClusterRecovering.
func (s *Sample) SetDirectory(current *meridianv1.Directory) {
	hasOwner := func(namespace *meridianv1.Namespace) bool { return namespace.Group != "" }
	s.Directory, s.IsClusterRecovering = current, current.GetRecovery() != nil && !slices.ContainsFunc(current.Namespaces, hasOwner)
}

// Sampler returns a new Sample, or an error if a role does not answer in time.
type Sampler func(context.Context) (*Sample, error)

// CheckReadiness returns an error for each role that cannot serve.
func (s *Sample) CheckReadiness() error {
	err := s.AdmissionErr
	for _, status := range s.Roles {
		err = errors.Join(err, s.checkRole(status))
	}
	return err
}

// checkRole does not require a voter to have a leader: in a partition, a node
// that is also a gateway must keep serving its region.
func (s *Sample) checkRole(status *meridianv1.NodeStatus) error {
	switch state := status.Consensus.GetState(); {
	case status.Role == meridianv1.Role_ROLE_GATEWAY:
		if !slices.ContainsFunc(status.Routes, (*meridianv1.RouteStatus).GetReachable) {
			return errors.New("the gateway reaches no group's leader")
		}
		if s.IsClusterRecovering {
			return errors.New(directory.DescribeRecovery(s.Directory.GetRecovery()))
		}
	case status.Role == meridianv1.Role_ROLE_REPLICA && s.isGroupUnused(status.Group):
	case !clusterstatus.Member{State: state}.IsVoting():
		return fmt.Errorf("the %s does not vote yet (%s)", formatRole(status.Role), state)
	case status.Role == meridianv1.Role_ROLE_REPLICA && status.Consensus.Leader == "":
		return fmt.Errorf("the replica knows no leader of group %s", status.Group)
	}
	return nil
}

// isGroupUnused reports whether a group is not added yet, or still being founded. That holds
// on all of its servers at once, and must not take their gateways out of a load balancer.
func (s *Sample) isGroupUnused(name string) bool {
	group := directory.FindGroup(s.Directory, name)
	return s.Directory != nil && (group == nil || len(group.Founders) > 0)
}

func formatRole(role meridianv1.Role) string { return formatEnum(role, "ROLE_") }

func formatEnum(value fmt.Stringer, prefix string) string {
	return strings.ToLower(strings.TrimPrefix(value.String(), prefix))
}
