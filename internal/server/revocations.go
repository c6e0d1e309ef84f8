package server

// Each node announces the serial numbers in its own revoked.txt to every other node,
// so a node whose file is outdated rejects those certificates too. It never passes on
// what it has only heard: a mistaken revocation could then outlast a rolling restart.
//
// A node may have missed a revocation while it was down. So it serves no client until a peer's
// handshake has brought a list. That costs no availability, because most nodes can serve nothing without a peer.

import (
	"slices"
	"time"

	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

// soleMemberTimeout is how long a node that needs no peer waits for one. It covers the three round trips
// of a handshake between the most distant regions.
const soleMemberTimeout = 1500 * time.Millisecond

// awaitRevocations must precede the start of the transport.
func (s *Server) awaitRevocations(cfg *config.Config) {
	s.endRevocationWait = s.credentials.AwaitRevocations()
	if len(cfg.Nodes) == 1 {
		s.endRevocationWait()
	} else if isSoleMember(cfg, s.node) {
		time.AfterFunc(soleMemberTimeout, s.endRevocationWait)
	}
}

// isSoleMember reports whether node alone is a majority of the voters or of a group. It must then serve in a split.
func isSoleMember(cfg *config.Config, node *config.Node) bool {
	return node.Voter && len(cfg.ListVoters()) == 1 ||
		slices.ContainsFunc(node.ListGroups(), func(group string) bool { return len(cfg.ListReplicas(group)) == 1 })
}

func (s *Server) announceRevocations() {
	list := &peerpb.RevocationList{Serials: s.credentials.ListFileRevocations()}
	for _, node := range s.config.Load().Nodes {
		if node.Name != s.node.Name {
			envelope := &peerpb.Envelope{
				From: s.node.Name, To: node.Name, Lane: peerpb.Lane_LANE_DATA, Body: &peerpb.Envelope_RevocationList{RevocationList: list},
			}
			s.drift.writeSetting(envelope)
			s.transport.Send(envelope)
		}
	}
}

// receiveRevocations takes an announcement or a handshake. A peer of release 0.6.0 has no list in its handshake,
// and announces none that is empty. Waiting for its next announcement would lose locks in a rolling upgrade.
func (s *Server) receiveRevocations(sender string, serials []string, hasList bool) {
	if addedCount := s.credentials.AddRevocations(serials); addedCount > 0 {
		s.logger.Warn("a peer has a newer revoked.txt, which now applies; copy it to this node", "peer", sender, "missing_count", addedCount)
	}
	if hasList {
		s.revocations.setSerials(sender, serials) // After AddRevocations, so that a list that revokes sender is never saved.
	}
	s.endRevocationWait()
}
