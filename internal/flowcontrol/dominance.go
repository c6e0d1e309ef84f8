package flowcontrol

import (
	"maps"
	"slices"
	"time"

	"github.com/cinderholt/meridian/internal/actor"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
)

const (
	maxDominantCount = 8
	// An identity is dominant if it sends at least 1/dominanceDivisor of the sparse writes of the busiest one.
	dominanceDivisor = 4
	// The sizes of a dominanceTracker decay with a time constant of sizeDecayTickCount ticks.
	sizeDecayTickCount = 8
	// Sparse writes saturate a leader if they take minSaturatingApplyTime in each tick, and
	// maxSparseApplyTime of them remain unapplied in every tick of maxQueueDelay.
	minSaturatingApplyTime = actor.TickInterval / 3
	maxSparseApplyTime     = 2 * entryApplyTime
	// A group completes fewer bulk writes than sparse ones, so its queue may outlast its overload. maxDominanceDuration ends that.
	maxDominanceDuration = 30 * time.Second
)

// IdentitySet has distinct identities, followed by zeros. It is an array so that a Demand is comparable.
type IdentitySet [maxDominantCount]protocol.IdentityID

// NewIdentitySet returns the result of EncodeIDs as a set. It ignores the ids that do not fit.
func NewIdentitySet(ids []uint64) (set IdentitySet) {
	for _, id := range ids {
		set.addIdentity(protocol.IdentityID(id))
	}
	return set
}

// EncodeIDs returns the members of s for a message.
func (s *IdentitySet) EncodeIDs() (ids []uint64) {
	for _, identity := range s {
		if identity != 0 {
			ids = append(ids, uint64(identity))
		}
	}
	return ids
}

func (s *IdentitySet) hasIdentity(identity protocol.IdentityID) bool {
	return s[0] != 0 && identity != 0 && slices.Contains(s[:], identity)
}

func (s *IdentitySet) addIdentity(identity protocol.IdentityID) {
	if index := slices.Index(s[:], 0); index >= 0 && !s.hasIdentity(identity) {
		s[index] = identity
	}
}

// dominanceTracker finds the identities whose many ordinary connections overload a leader. No gateway can, because
// each of those connections stays within its allowance (journal/overload-isolation.md). The zero value is ready.
type dominanceTracker struct {
	// sparseSizes sums each identity's sparse writes from the leader's region, with exponential decay.
	sparseSizes map[protocol.IdentityID]int
	// unsaturatedAt is the last tick at which sparse writes did not saturate the leader.
	unsaturatedAt clock.Instant
	dominant      IdentitySet
	// dominant is not empty since dominantSince.
	dominantSince clock.Instant
	// shortQueueTime is by how much the ticks with a short queue have lately outnumbered the others. Any busy group has some of those.
	shortQueueTime time.Duration
}

func (t *dominanceTracker) addSparseWrites(identity protocol.IdentityID, size int) {
	if t.sparseSizes == nil {
		t.sparseSizes = map[protocol.IdentityID]int{}
	}
	t.sparseSizes[identity] += size
}

// recordQueue must be called every actor.TickInterval.
func (t *dominanceTracker) recordQueue(sizes QueueSizes, meter *ApplyMeter, now clock.Instant) {
	totalSize := 0
	for identity, size := range t.sparseSizes {
		if totalSize += size; size < sizeDecayTickCount {
			delete(t.sparseSizes, identity)
		} else {
			t.sparseSizes[identity] = size - size/sizeDecayTickCount
		}
	}
	unappliedSize := sizes.Pending + sizes.Unapplied
	if unappliedSize+sizes.Local > meter.GetEntrySize() {
		t.shortQueueTime = max(t.shortQueueTime-actor.TickInterval, 0)
	} else {
		t.shortQueueTime += actor.TickInterval
	}
	if t.shortQueueTime >= overloadTimeout || now.Sub(t.dominantSince) >= maxDominanceDuration {
		t.dominant = IdentitySet{}
	}
	if unappliedSize < meter.getSize(maxSparseApplyTime) || totalSize/sizeDecayTickCount < meter.getSize(minSaturatingApplyTime) {
		t.unsaturatedAt = now
	} else if now.Sub(t.unsaturatedAt) >= maxQueueDelay {
		t.selectDominantIdentities(now)
	}
}

// selectDominantIdentities selects none if all are equally busy, because no write would then overtake theirs.
func (t *dominanceTracker) selectDominantIdentities(now clock.Instant) {
	minSize := slices.Max(slices.AppendSeq([]int{0}, maps.Values(t.sparseSizes))) / dominanceDivisor
	busiest := slices.DeleteFunc(slices.Sorted(maps.Keys(t.sparseSizes)), func(identity protocol.IdentityID) bool { return t.sparseSizes[identity] < minSize })
	if len(busiest) == len(t.sparseSizes) || len(busiest) > maxDominantCount {
		return
	}
	if t.dominant == (IdentitySet{}) {
		t.dominantSince = now
	}
	for _, identity := range busiest {
		t.dominant.addIdentity(identity)
	}
	t.unsaturatedAt, t.shortQueueTime = now, 0
}
