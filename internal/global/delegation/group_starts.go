package delegation

import (
	"maps"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/platform/clock"
)

// groupStarts has, by group, the last instant at which this leader knew that the group could not renew yet: it was being
// added, or a round was frozen. A group that was able to renew before the leader's term has the instant 0.
type groupStarts map[string]clock.Instant

func (g *groupStarts) observeState(state *State, now clock.Instant) {
	isFirstObservation, isFrozen := *g == nil, state.IsFrozen()
	if isFirstObservation {
		*g = groupStarts{}
	}
	for _, group := range state.Directory.Groups {
		if _, isKnown := (*g)[group.Name]; isFrozen || !isKnown && !isFirstObservation {
			(*g)[group.Name] = now
		} else if !isKnown {
			(*g)[group.Name] = 0
		}
	}
	if len(*g) > len(state.Directory.Groups) {
		maps.DeleteFunc(*g, func(name string, _ clock.Instant) bool { return directory.FindGroup(state.Directory, name) == nil })
	}
}

// isStarting reports whether group has not yet had the duration of lease for its first renewal.
func (p *planner) isStarting(group *meridianv1.Group, lease *meridianv1.Lease) bool {
	startedAt := p.groupStarts[group.Name]
	return startedAt != 0 && !group.Destroyed && p.now.Sub(startedAt) < clock.FromMilliseconds(lease.Terms.GetDurationMs())
}
