package delegation

// A new table waits out the minimum holds that an earlier namespace with its name may have left. The directory lists
// few tombstones, so the state keeps a hash of each pruned name until every such hold has ended.
//
// Invariant: a name that has no tombstone, and that State.pruned_names does not cover, has no minimum hold from this log.

import (
	"hash/fnv"
	"slices"
	"time"

	"github.com/cinderholt/meridian/internal/protocol"
)

const (
	// prunedNamesVersion is the first global format version with State.pruned_names and Namespace.initial_epoch.
	prunedNamesVersion = 6
	// pruningPeriod is the unit in which leaders measure the age of a pruned name. A new leader repeats the current one.
	pruningPeriod = time.Hour
	// retainedPeriodCount excludes the period in which a name was pruned, because that may end at once.
	retainedPeriodCount = uint64(protocol.MaxMinHold / pruningPeriod)
	// maxPrunedNameCount bounds the state, which each command copies.
	maxPrunedNameCount = 1 << 16
)

func hashName(name string) uint64 {
	hash := fnv.New64a()
	hash.Write([]byte(name))
	return hash.Sum64()
}

// mayHavePrunedName reports whether a namespace called name, which has no tombstone, may have left a minimum hold.
func (s *State) mayHavePrunedName(name string) bool {
	hash := hashName(name)
	return s.Version < prunedNamesVersion || slices.ContainsFunc(s.PrunedNames, func(names *PrunedNames) bool {
		_, isFound := slices.BinarySearch(names.Hashes, hash)
		return isFound || names.IsIncomplete
	})
}

// editPrunedNames returns the entry of the current period.
func (t *transition) editPrunedNames() *PrunedNames {
	if len(t.PrunedNames) == 0 || t.PrunedNames[len(t.PrunedNames)-1].Period != t.PruningPeriod {
		t.PrunedNames = append(t.PrunedNames, &PrunedNames{Period: t.PruningPeriod})
	}
	return t.PrunedNames[len(t.PrunedNames)-1]
}

func (t *transition) recordPrunedName(name string) {
	if t.Version < prunedNamesVersion {
		return
	}
	latest, hash, nameCount := t.editPrunedNames(), hashName(name), 0
	for _, names := range t.PrunedNames {
		nameCount += len(names.Hashes)
	}
	switch index, isFound := slices.BinarySearch(latest.Hashes, hash); {
	case isFound:
	case nameCount < maxPrunedNameCount:
		latest.Hashes = slices.Insert(latest.Hashes, index, hash)
	default:
		latest.IsIncomplete = true
	}
}

// recordEarlierPruning follows the upgrade from a format that has kept no pruned names.
func (t *transition) recordEarlierPruning() {
	if t.NamespaceEpochFloor > 0 {
		t.editPrunedNames().IsIncomplete = true
	}
}

func (p *planner) planPruningPeriod() {
	if len(p.state.PrunedNames) > 0 {
		p.pruningPeriods.observeKey(p.state.PruningPeriod, p.now)
	}
	p.pruningPeriods.finishRound()
	if p.pruningPeriods.hasHeld(p.state.PruningPeriod, p.timing.MaxClockDrift.AddMargin(pruningPeriod), p.now) {
		p.addCommand(&Command_EndPruningPeriod{p.state.PruningPeriod})
	}
}

func (t *transition) endPruningPeriod(period uint64) *Rejection {
	if period != t.PruningPeriod {
		return rejectPrecondition("the pruning period is %d, expected %d", t.PruningPeriod, period)
	}
	t.PruningPeriod++
	t.PrunedNames = slices.DeleteFunc(t.PrunedNames, func(names *PrunedNames) bool { return t.PruningPeriod-names.Period > retainedPeriodCount })
	return nil
}
