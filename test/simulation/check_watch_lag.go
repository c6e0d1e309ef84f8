package simulation

import (
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

// maxObsoleteSeconds is the bound in docs/using/watches.md, with an allowance for clock drift.
const maxObsoleteSeconds = 10

// checkWatchLag requires that a watch does not show one obsolete state of the lock name for
// maxObsoleteSeconds without being stale. getState returns nil while the watch has no current state.
// The checks run on the client's thread, so its pauses do not count.
func (r *read) checkWatchLag(name string, getState func() (state *meridianv1.LockState, hasEnded bool)) {
	var (
		check         func()
		obsoleteToken int64
		checkCount    int
	)
	check = func() {
		state, hasEnded := getState()
		if hasEnded {
			return
		}
		if token := r.findContradictingToken(name, state); token == 0 || token != obsoleteToken {
			obsoleteToken, checkCount = token, 0
		} else if checkCount++; checkCount == maxObsoleteSeconds {
			r.fail("has shown {%v} of %s for %d s without being stale, which is wrong about token %#x", state, name, maxObsoleteSeconds, token)
		}
		r.client.runStepAt(r.client.simulation.now+time.Second, check)
	}
	check()
}

// findContradictingToken returns a token in state whose grant has ended, or else that of a
// holder that state omits, or else 0.
func (r *read) findContradictingToken(name string, state *meridianv1.LockState) int64 {
	if state == nil || state.Stale {
		return 0
	}
	for _, holder := range listShownHolders(state) {
		shown := r.history.grantsByToken[holder.Token]
		if holder.Token < r.history.maxTokens.getConflictingToken(name, getHolderMode(holder)) || shown != nil && shown.releaseAcknowledgedAt != 0 {
			return holder.Token
		}
	}
	for _, holder := range r.history.listHolders(name) {
		if omitsToken(state, holder.Token()) {
			return holder.Token()
		}
	}
	return 0
}
