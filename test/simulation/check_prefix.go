package simulation

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/client/clientcore"
	"github.com/cinderholt/meridian/internal/protocol/prefixlog"
)

// RandomPrefixWatches is Random, in which every client also follows a prefix.
var RandomPrefixWatches = Scenario{Name: "random-prefix-watches", run: func(s *simulation) {
	s.hasPrefixWatches = true
	Random.run(s)
}}

type prefixWatch struct {
	clientcore.PrefixWatch
	started *read
	table   prefixlog.Table
	// lastHeld has each lock's latest state with a holder.
	lastHeld map[string]*meridianv1.LockState
}

func (c *client) startPrefixWatch() {
	c.followPrefix(c.simulation.drawNamespace(), drawItem(c.simulation.random, "", "", "x", "a/"))
}

// followPrefix starts a random watch whenever an error ends the previous one.
func (c *client) followPrefix(namespace, prefix string) {
	s := c.simulation
	w := &prefixWatch{started: c.startRead(namespace), table: prefixlog.Table{}, lastHeld: map[string]*meridianv1.LockState{}}
	w.Namespace, w.Prefix, c.prefixWatch = namespace, prefix, w
	var handleUpdate clientcore.HandlerFunc
	handleUpdate = func(err error) {
		if err != nil {
			w.Update = nil
			c.runStepAt(s.now+time.Second, c.startPrefixWatch)
			return
		}
		w.checkUpdate(w.Update)
		c.core.PollPrefix(&w.PrefixWatch, handleUpdate)
	}
	c.core.PollPrefix(&w.PrefixWatch, handleUpdate)
	for _, name := range lockNames {
		w.started.checkWatchLag(name, func() (*meridianv1.LockState, bool) {
			if w.Update == nil || w.Update.Stale || !strings.HasPrefix(name, w.Prefix) {
				return nil, c.prefixWatch != w
			}
			return cmp.Or(w.table[name], &meridianv1.LockState{}), false
		})
	}
}

// checkUpdate requires that no lock goes backward, even across a restart, and that a complete
// table is a correct read of every lock at one revision.
func (w *prefixWatch) checkUpdate(update *meridianv1.PrefixUpdate) {
	s := w.started.client.simulation
	if s.countEvent("prefix updates"); update.Restart && len(w.table) > 0 {
		s.countEvent("prefix restarts")
	}
	for _, state := range update.Locks {
		last := w.lastHeld[state.Name]
		isRepeated := state.Token == last.GetToken() && (w.table[state.Name] == nil || bytes.Compare(state.Value, last.GetValue()) < 0)
		if !strings.HasPrefix(state.Name, w.Prefix) || state.Token > update.Revision || state.Held && (state.Token < last.GetToken() || isRepeated) {
			w.started.fail("shows {%v} after {%v} under prefix %q at revision %#x", state, last, w.Prefix, update.Revision)
		}
		if state.Held {
			w.lastHeld[state.Name] = state
		}
	}
	if w.table.ApplyUpdate(update); !update.Complete {
		return
	}
	for _, name := range lockNames {
		if strings.HasPrefix(name, w.Prefix) {
			state := cmp.Or(w.table[name].CloneVT(), &meridianv1.LockState{Name: name})
			state.Revision = update.Revision
			w.started.checkState(state)
		}
	}
	w.started.minRevision = update.Revision
}

// checkPrefixWatchesCurrent presumes that all of lockNames are free.
func (s *simulation) checkPrefixWatchesCurrent() error {
	for _, c := range s.listLiveClients() {
		w := c.prefixWatch
		if w != nil && (!w.Update.GetComplete() || w.Update.Stale || slices.ContainsFunc(lockNames, func(name string) bool { return w.table[name] != nil })) {
			return fmt.Errorf("the watch of %s on the vacant prefix %s/%s shows %v after {%v}", c.name, w.Namespace, w.Prefix, w.table, w.Update)
		}
	}
	return nil
}
