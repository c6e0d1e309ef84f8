package servicefence

import (
	"strings"
	"sync"

	"github.com/cinderholt/meridian/fence"
)

// These bound the memory for validated grants and for the marks of idle locks. After an eviction, a grant is validated again.
const maxValidatedCount, maxLockCount = 1 << 18, 1 << 16

// lockCache has the marks and the validated grants of recently used locks.
//
// Evicting a lock is like a restart for that lock: none of its operations is running, and its next
// lockState has a new generation, for which no earlier validation counts.
type lockCache struct {
	mutex          sync.Mutex
	locks          map[string]*lockState
	validated      map[grantKey]struct{}
	lastGeneration uint64
}

type lockState struct {
	name       string
	generation uint64
	marks      fence.Guard

	// The cache's mutex guards these.
	pinCount      int
	hasValidation bool
}

type grantKey struct {
	generation uint64
	claim      fence.Claim
}

// pinLock returns the state of lock, which is not evicted before unpinLock, and whether claim is validated.
func (c *lockCache) pinLock(lock string, claim fence.Claim) (state *lockState, isValidated bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if state = c.locks[lock]; state == nil {
		c.lastGeneration++
		state = &lockState{name: strings.Clone(lock), generation: c.lastGeneration} // lock can be part of a large request.
		c.locks[state.name] = state
	}
	state.pinCount++
	_, isValidated = c.validated[grantKey{state.generation, claim}]
	return state, isValidated
}

// unpinLock evicts an arbitrary idle lock if the cache is full. Rejected requests evict nothing.
func (c *lockCache) unpinLock(state *lockState) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if state.pinCount--; state.pinCount > 0 {
		return
	}
	if !state.hasValidation {
		delete(c.locks, state.name)
	} else if len(c.locks) > maxLockCount {
		for name, evicted := range c.locks {
			if evicted.pinCount == 0 {
				delete(c.locks, name)
				break
			}
		}
	}
}

// recordValidation evicts an arbitrary grant if the set is full.
func (c *lockCache) recordValidation(state *lockState, claim fence.Claim) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.validated) >= maxValidatedCount {
		for evicted := range c.validated {
			delete(c.validated, evicted)
			break
		}
	}
	state.hasValidation = true
	c.validated[grantKey{state.generation, claim}] = struct{}{}
}
