package delegation

import (
	"maps"
	"time"

	"github.com/cinderholt/meridian/internal/platform/clock"
)

// conditionTimer measures for how long a condition has held for each key, over
// consecutive rounds of observation.
type conditionTimer[Key comparable] map[Key]observation

type observation struct {
	since   clock.Instant
	inRound bool
}

// observeKey records that the condition holds for key in this round.
func (c conditionTimer[Key]) observeKey(key Key, now clock.Instant) {
	entry, found := c[key]
	if !found {
		entry.since = now
	}
	entry.inRound = true
	c[key] = entry
}

// finishRound forgets the keys that were not observed since the last call.
func (c conditionTimer[Key]) finishRound() {
	maps.DeleteFunc(c, func(_ Key, entry observation) bool { return !entry.inRound })
	for key, entry := range c {
		c[key] = observation{since: entry.since}
	}
}

// hasHeld reports whether the condition has held for key for at least duration.
func (c conditionTimer[Key]) hasHeld(key Key, duration time.Duration, now clock.Instant) bool {
	entry, found := c[key]
	return found && now.Sub(entry.since) >= duration
}
