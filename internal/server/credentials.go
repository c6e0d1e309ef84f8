package server

import (
	"slices"
	"time"
)

const (
	// credentialCheckInterval bounds how long a revoked certificate keeps its connections.
	credentialCheckInterval = time.Second
	// checksPerWarning limits a lasting problem to one warning a minute.
	checksPerWarning = 60
	// checksPerAnnouncement bounds how long a peer that missed an announcement lacks this node's revocations.
	checksPerAnnouncement = 5
	// expiryWarningPeriod is how long before its expiry the node's certificate is reported.
	expiryWarningPeriod = 14 * 24 * time.Hour
)

// monitorCredentials applies changes of the TLS files to established connections, and
// reports the problems that those connections would conceal.
func (s *Server) monitorCredentials() {
	var previousIDs []string
	ticks := time.Tick(credentialCheckInterval)
	for checkCount := 1; ; checkCount++ {
		select {
		case <-s.lifetime.Done():
			return
		case <-ticks:
		}
		err := s.credentials.Reload()
		ids := s.credentials.ListRevocations()
		hasChanged := !slices.Equal(ids, previousIDs)
		if previousIDs = ids; hasChanged {
			s.revocations.requestSave()
			s.logger.Info("loaded the revocation list", "certificate_count", len(ids))
		}
		if hasChanged || len(ids) > 0 && checkCount%checksPerAnnouncement == 0 {
			s.announceRevocations()
		}
		for _, cause := range s.credentials.RecheckPeers() {
			s.logger.Warn("closed the connections of a certificate", "error", cause)
		}
		if checkCount%checksPerWarning != 0 {
			continue
		}
		if err != nil {
			s.logger.Warn("TLS files are unusable; the previous ones stay in use", "error", err)
		}
		if expiry := s.credentials.Expiry(); time.Until(expiry) < expiryWarningPeriod {
			s.logger.Warn("the node certificate must be reissued", "expiry", expiry)
		}
	}
}
