package server

// A first cluster omits the wait for an earlier cluster's grants, so every piece of evidence of one rejects it.
// A node that is stopped during init reports to the first round of recovery, which then runs that wait after all.

import (
	"context"
	"fmt"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/global"
	"github.com/cinderholt/meridian/internal/platform/pki"
	"github.com/cinderholt/meridian/internal/platform/vfs"
	"github.com/cinderholt/meridian/internal/regional"
	"github.com/cinderholt/meridian/internal/transport"
)

const maxConcurrentHistoryQueries = 256

// CheckFirstCluster fails if the node called name has an earlier cluster, or a running node reports one.
func CheckFirstCluster(ctx context.Context, cfg *config.Config, name string) error {
	node, err := findNode(cfg, name)
	if err != nil || !node.Voter && !node.IsReplica() {
		return err
	}
	if err := regional.CheckNoEarlierCluster(vfs.OS, cfg, node); err != nil {
		return fmt.Errorf("node %q has an earlier cluster: %w", name, err)
	}
	loadCredentials := sync.OnceValues(func() (*pki.Credentials, error) {
		if cfg.TLS.Directory == "" {
			return nil, nil //nolint:nilnil // Nil credentials mean plaintext.
		}
		return pki.LoadNodeCredentials(cfg.TLS.Directory, name)
	})
	queries, ctx := errgroup.WithContext(ctx)
	queries.SetLimit(maxConcurrentHistoryQueries)
	for _, peer := range cfg.Nodes {
		if peer.Name == name {
			continue
		}
		queries.Go(func() error {
			if err := transport.CheckNoEarlierCluster(ctx, cfg, name, &peer, loadCredentials); err != nil {
				return fmt.Errorf("node %q at %s may have an earlier cluster: %w", peer.Name, peer.PeerAddress, err)
			}
			return nil
		})
	}
	return queries.Wait()
}

// hasEarlierCluster answers CheckFirstCluster of another node. It blocks until every role has started.
func (s *Server) hasEarlierCluster() bool {
	for _, asked := range s.listRoles() {
		answer := make(chan bool, 1)
		asked.loop.Post(func() { answer <- asked.hasEarlierCluster() })
		select {
		case hasEarlierCluster := <-answer:
			if hasEarlierCluster {
				return true
			}
		case <-s.lifetime.Done():
			return true
		}
	}
	return false
}

// hasEarlierCluster runs on the thread of r. A log assigns no tokens before its first recovery has ended.
func (r *role) hasEarlierCluster() bool {
	switch running := r.actor.(type) {
	case *global.Voter:
		return running.HasEarlierCluster()
	case directorySource:
		return running.Directory().GetTokenLimit() != 0
	default:
		return r.member.TokenLimit() != 0
	}
}
