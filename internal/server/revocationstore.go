package server

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/cinderholt/meridian/internal/platform/pki"
	"github.com/cinderholt/meridian/internal/platform/vfs"
)

// revocationFileName has a JSON object with lists of revocations by node name. Release 0.6.0 stored one list
// for each peer. A node now stores a single one under its own name, which that release also reads.
const revocationFileName = "peer-revocations.json"

// revocationStore keeps every revocation that the node knows across restarts. It is safe for concurrent use.
type revocationStore struct {
	path, node  string
	credentials *pki.Credentials
	saveSignals chan struct{}
}

// loadRevocationStore adds the stored revocations to credentials.
func loadRevocationStore(directory, node string, credentials *pki.Credentials) (*revocationStore, error) {
	store := &revocationStore{path: filepath.Join(directory, revocationFileName), node: node, credentials: credentials, saveSignals: make(chan struct{}, 1)}
	var stored map[string][]string
	data, err := os.ReadFile(store.path)
	if err == nil {
		err = json.Unmarshal(data, &stored)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("read %s: %w; install the current revoked.txt and delete that file", store.path, err)
	}
	for _, ids := range stored {
		_, _ = credentials.AddRevocations(ids) // The next list from a peer reports the limit.
	}
	return store, nil
}

// requestSave does not wait for the disk.
func (s *revocationStore) requestSave() {
	select {
	case s.saveSignals <- struct{}{}:
	default:
	}
}

// saveChanges runs until ctx ends, on its own goroutine, so that a stalled disk delays no revocation.
func (s *revocationStore) saveChanges(ctx context.Context, logger *slog.Logger) {
	var saved []string
	// The first pass always writes, because the file may have a revocation that has since been reinstated.
	for ticks, hasSaved := time.Tick(credentialCheckInterval), false; ctx.Err() == nil; {
		if current := s.credentials.ListRevocations(); !hasSaved || !slices.Equal(current, saved) {
			if err := s.writeFile(current); err != nil {
				logger.Warn("cannot store the revocations", "error", err)
			} else {
				saved, hasSaved = current, true
			}
		}
		select {
		case <-ctx.Done():
		case <-s.saveSignals:
		case <-ticks:
		}
	}
}

func (s *revocationStore) writeFile(ids []string) error {
	if _, err := os.Stat(s.path); len(ids) == 0 && errors.Is(err, fs.ErrNotExist) {
		return nil // A gateway may have no data directory yet.
	}
	data, err := json.Marshal(map[string][]string{s.node: ids})
	if err != nil {
		return err
	}
	return vfs.WriteFileAtomically(s.path, data)
}
