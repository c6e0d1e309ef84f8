package server

// Each node announces the serial numbers in its own revoked.txt to every other node,
// so a node whose file is outdated rejects those certificates too. It never passes on
// what it has only heard: a mistaken revocation could then outlast a rolling restart.

import (
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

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

func (s *Server) receiveRevocations(sender string, list *peerpb.RevocationList) {
	if addedCount := s.credentials.AddRevocations(list.Serials); addedCount > 0 {
		s.logger.Warn("a peer has a newer revoked.txt, which now applies; copy it to this node", "peer", sender, "missing_count", addedCount)
	}
	s.revocations.setSerials(sender, list.Serials) // After AddRevocations, so that a list that revokes sender is never saved.
}
