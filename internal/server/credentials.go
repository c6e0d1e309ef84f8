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
	var reload credentialReload
	ticks := time.Tick(credentialCheckInterval)
	for checkCount := 1; ; checkCount++ {
		select {
		case <-s.lifetime.Done():
			return
		case <-ticks:
		}
		err := s.reloadCredentials(&reload)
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

// credentialReload is the state of monitorCredentials' read of the TLS files.
type credentialReload struct {
	// result is nil unless a read is in progress.
	result       chan error
	timeoutCount int
}

// reloadCredentials waits at most one interval, so that a stalled disk delays no revocation from a peer.
// A read that is still in progress returns nil, and the next call waits for it again.
func (s *Server) reloadCredentials(reload *credentialReload) error {
	if reload.result == nil {
		result := make(chan error, 1)
		reload.result = result
		go func() { result <- s.credentials.Reload() }()
	}
	select {
	case err := <-reload.result:
		if reload.timeoutCount > 0 {
			s.logger.Info("the stalled read of the TLS files has finished")
		}
		*reload = credentialReload{}
		return err
	case <-time.After(credentialCheckInterval):
		if reload.timeoutCount%checksPerWarning == 0 {
			s.logger.Warn("a read of the TLS files has stalled; the previous ones stay in use, and only peers can add revocations")
		}
		reload.timeoutCount++
		return nil
	}
}
