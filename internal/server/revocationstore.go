package server

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/platform/pki"
	"github.com/cinderholt/meridian/internal/platform/vfs"
)

const revocationFileName = "peer-revocations.json"

// revocationStore keeps each peer's latest announcement across restarts. It is safe for concurrent use.
type revocationStore struct {
	path        string
	credentials *pki.Credentials

	mutex         sync.Mutex
	serialsByPeer map[string][]string
}

// loadRevocationStore adds the stored announcements of the configured nodes to credentials.
func loadRevocationStore(directory string, cfg *config.Config, credentials *pki.Credentials) (*revocationStore, error) {
	store := &revocationStore{path: filepath.Join(directory, revocationFileName), credentials: credentials, serialsByPeer: map[string][]string{}}
	var stored map[string][]string
	data, err := os.ReadFile(store.path)
	if err == nil {
		err = json.Unmarshal(data, &stored)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("read %s: %w; install the current revoked.txt and delete that file", store.path, err)
	}
	for peer, serials := range stored {
		if cfg.FindNode(peer) != nil {
			store.serialsByPeer[peer] = serials
			credentials.AddRevocations(serials)
		}
	}
	return store, nil
}

// setSerials copies its arguments, which may alias a message. It does not wait for the disk.
func (s *revocationStore) setSerials(peer string, serials []string) {
	sorted := slices.Sorted(slices.Values(serials))
	for index, serial := range sorted {
		sorted[index] = strings.Clone(serial)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.serialsByPeer[strings.Clone(peer)] = sorted
}

// copySerials first deletes the lists of revoked peers, which cannot connect to withdraw them.
func (s *revocationStore) copySerials() map[string][]string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	maps.DeleteFunc(s.serialsByPeer, func(peer string, _ []string) bool { return s.credentials.IsNodeRevoked(peer) })
	return maps.Clone(s.serialsByPeer)
}

// saveChanges runs until ctx ends, on its own goroutine, so that a stalled disk delays no revocation.
func (s *revocationStore) saveChanges(ctx context.Context, logger *slog.Logger) {
	var saved map[string][]string
	for ; ctx.Err() == nil; time.Sleep(credentialCheckInterval) {
		current := s.copySerials()
		if maps.EqualFunc(current, saved, slices.Equal) {
			continue
		}
		data, err := json.Marshal(current)
		if err == nil {
			err = vfs.WriteFileAtomically(s.path, data)
		}
		if err == nil {
			saved = current
		} else {
			logger.Warn("cannot store the revocations of peers", "error", err)
		}
	}
}
