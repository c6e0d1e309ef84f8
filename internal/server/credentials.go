package server

import "time"

const (
	// credentialCheckInterval bounds how long a revoked certificate keeps its connections.
	credentialCheckInterval = time.Second
	// checksPerWarning limits a lasting problem to one warning a minute.
	checksPerWarning = 60
	// checksPerAnnouncement bounds how long a restarted peer lacks this node's revocations.
	checksPerAnnouncement = 5
	// initialAnnouncementChecks is how long after its start a node announces although it knows no revocation.
	initialAnnouncementChecks = 60
	// expiryWarningPeriod is how long before its expiry the node's certificate is reported.
	expiryWarningPeriod = 14 * 24 * time.Hour
)

// monitorCredentials applies changes of the TLS files to established connections, and
// reports the problems that those connections would conceal.
func (s *Server) monitorCredentials() {
	ticks, revokedCount := time.Tick(credentialCheckInterval), 0
	for checkCount := 1; ; checkCount++ {
		select {
		case <-s.lifetime.Done():
			return
		case <-ticks:
		}
		err := s.credentials.Reload()
		if count := s.credentials.CountRevocations(); count != revokedCount {
			revokedCount = count
			s.logger.Info("loaded the revocation list", "certificate_count", count)
		}
		// An empty list replaces the one that peers have stored from this process or an earlier one.
		if checkCount%checksPerAnnouncement == 0 && (revokedCount > 0 || checkCount <= initialAnnouncementChecks) {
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
