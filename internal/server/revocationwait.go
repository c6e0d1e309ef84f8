package server

// A node may have missed a revocation while it was down, and so may the first peer that it reaches. So it serves
// no client until it has the list of every peer that it can reach. It needs at least one list, unless it is a
// sole member. That costs no availability, because other nodes can serve nothing without a peer.

import (
	"slices"
	"sync"
	"time"

	"github.com/cinderholt/meridian/internal/config"
)

// peerListTimeout is how long a starting node waits for a peer that neither answers nor rejects the connection.
// It covers the three round trips of a handshake between the most distant regions.
const peerListTimeout = 1500 * time.Millisecond

// revocationWait is safe for concurrent use.
type revocationWait struct {
	mutex        sync.Mutex
	pendingPeers map[string]bool
	needsList    bool
	admitClients func()
}

// startRevocationWait calls admitClients, possibly repeatedly, once node may serve clients.
func startRevocationWait(cfg *config.Config, node *config.Node, admitClients func()) *revocationWait {
	w := &revocationWait{pendingPeers: map[string]bool{}, needsList: len(cfg.Nodes) > 1 && !isSoleMember(cfg, node), admitClients: admitClients}
	for _, peer := range cfg.Nodes {
		w.pendingPeers[peer.Name] = true
	}
	w.updateState(func() { delete(w.pendingPeers, node.Name) })
	time.AfterFunc(peerListTimeout, func() { w.updateState(func() { clear(w.pendingPeers) }) })
	return w
}

// isSoleMember reports whether node alone is a majority of the voters or of a group. It must then serve in a split.
func isSoleMember(cfg *config.Config, node *config.Node) bool {
	return node.Voter && len(cfg.ListVoters()) == 1 ||
		slices.ContainsFunc(node.ListGroups(), func(group string) bool { return len(cfg.ListReplicas(group)) == 1 })
}

// recordList must follow the application of peer's list.
func (w *revocationWait) recordList(peer string) {
	w.updateState(func() {
		delete(w.pendingPeers, peer)
		w.needsList = false
	})
}

func (w *revocationWait) recordDialFailure(peer string) {
	w.updateState(func() { delete(w.pendingPeers, peer) })
}

func (w *revocationWait) updateState(applyChange func()) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if applyChange(); len(w.pendingPeers) == 0 && !w.needsList {
		w.admitClients()
	}
}
