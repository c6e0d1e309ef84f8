package server

// Each node stores every revocation that it knows, and announces it to every other node. So a revocation
// reaches a node whose revoked.txt is outdated, through any peer and across restarts.

import (
	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

// maxLoggedRevocations bounds the serial numbers in one log record.
const maxLoggedRevocations = 20

// openRevocations must precede the start of the transport.
func (s *Server) openRevocations(cfg *config.Config) (err error) {
	s.revocations, err = loadRevocationStore(s.node.DataDirectory, s.node.Name, s.credentials)
	s.revocationWait = startRevocationWait(cfg, s.node, s.credentials.AwaitRevocations())
	return err
}

func (s *Server) announceRevocations() {
	list := &peerpb.RevocationList{Serials: s.credentials.ListRevocations()}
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

// receiveRevocations takes an announcement or a handshake.
func (s *Server) receiveRevocations(sender string, ids []string) {
	addedIDs, err := s.credentials.AddRevocations(ids)
	if len(addedIDs) > 0 {
		s.logger.Warn("a peer has a newer revoked.txt, which now applies; copy it to this node",
			"peer", sender, "missing_count", len(addedIDs), "serials", addedIDs[:min(len(addedIDs), maxLoggedRevocations)])
		s.revocations.requestSave()
	}
	if err != nil {
		s.logger.Warn("ignored revocations from a peer", "peer", sender, "error", err)
	}
	s.revocationWait.recordList(sender)
}

func (s *Server) reportDialFailure(peer string) {
	if s.revocationWait != nil {
		s.revocationWait.recordDialFailure(peer)
	}
}
