package server

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/config"
)

func TestNodeAwaitsTheListOfEveryReachablePeer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cfg := &config.Config{Nodes: []config.Node{{Name: "own", Voter: true}, {Name: "first", Voter: true}, {Name: "second", Voter: true}}}
		var isServing *atomic.Bool
		startWait := func() *revocationWait {
			flag := new(atomic.Bool)
			isServing = flag
			return startRevocationWait(cfg, &cfg.Nodes[0], func() { flag.Store(true) })
		}
		for name, resolveSecondPeer := range map[string]func(*revocationWait){
			"list":         func(w *revocationWait) { w.recordList("second") },
			"dial failure": func(w *revocationWait) { w.recordDialFailure("second") },
			"timeout":      func(*revocationWait) { time.Sleep(peerListTimeout + 1) },
		} {
			wait := startWait()
			wait.recordList("first")
			require.False(t, isServing.Load(), name)
			resolveSecondPeer(wait)
			require.True(t, isServing.Load(), name)
		}

		wait := startWait()
		wait.recordDialFailure("first")
		time.Sleep(time.Hour)
		require.False(t, isServing.Load(), "no peer has sent a list")
		wait.recordList("first")
		require.True(t, isServing.Load())
	})
}
