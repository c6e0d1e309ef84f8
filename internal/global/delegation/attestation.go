package delegation

// The gateway probes only the nodes that its own file names. An attestation selects
// its subjects from the directory, so the leader checks those before it logs one.

import (
	"cmp"
	"slices"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/lease/quorum"
	"github.com/cinderholt/meridian/internal/platform/clock"
)

// CheckAttestation rejects request, which may be nil, if it is known to be false or ambiguous.
func (c *Coordinator) CheckAttestation(state *State, cfg *config.Config, request *meridianv1.AttestDestroyed, now clock.Instant) *Rejection {
	if request == nil {
		return nil
	}
	return cmp.Or(state.checkAttestedRegion(cfg, request.Region), c.checkSubjectsAreSilent(state, request, now))
}

// findRecordedRegion returns the region by which an attestation selects the voter or group of id, or "".
func (s *State) findRecordedRegion(id quorum.AcceptorID) string {
	if id.Group == "" {
		return s.findVoter(id.Node).GetRegion()
	}
	return cmp.Or(directory.FindGroup(s.Directory, id.Group).GetRegion(), directory.FindRecoveryGroup(s.Directory.Recovery, id.Group).GetRegion())
}

// checkAttestedRegion rejects an attestation of region if the file and the directory disagree about its nodes.
func (s *State) checkAttestedRegion(cfg *config.Config, region string) *Rejection {
	for _, node := range cfg.Nodes {
		for _, group := range slices.Concat([]string{""}, node.ListGroups()) {
			recorded := s.findRecordedRegion(quorum.AcceptorID{Node: node.Name, Group: group})
			if recorded != "" && (recorded == region) != (node.Region == region) {
				return rejectPrecondition("nothing was attested: node %q has region %q in the configuration, but %q in the directory; attest each destroyed group and voter instead",
					node.Name, node.Region, recorded)
			}
		}
	}
	return nil
}

// checkSubjectsAreSilent rejects an attestation of a node that has just reported to this leader.
func (c *Coordinator) checkSubjectsAreSilent(state *State, request *meridianv1.AttestDestroyed, now clock.Instant) *Rejection {
	var running []string
	for id, entry := range c.reports.reports {
		isSubject := id == quorum.AcceptorID{Node: request.Voter} || request.Group != "" && id.Group == request.Group ||
			request.Region != "" && state.findRecordedRegion(id) == request.Region
		if isSubject && now.Sub(entry.receivedAt) < maxExpiryReportAge {
			running = append(running, id.Node)
		}
	}
	if len(running) > 0 {
		return rejectPrecondition("nothing was attested: node %q is running, and reports to the global leader", slices.Min(running))
	}
	return nil
}
