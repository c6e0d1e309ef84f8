// Package fencetest compares a fence with the rule that it implements, on random and exhaustive histories of one lock.
package fencetest

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/fence"
)

const stepCount = 40

// firstTokens has a real token, whose neighbors round to the same double, and one that gains a digit.
var firstTokens = []int64{1799544679595577842, 95}

// modes has each kind of mode, and numbers of permits that rise and fall.
var modes = []fence.Claim{{}, {Shared: true}, {Permits: 1}, {Permits: 2}, {Permits: 3}}

// claimKinds has an exclusive grant, a reader, two slots, and a permit of another number.
var claimKinds = []fence.Claim{{}, {Shared: true}, {Permits: 2}, {Permits: 2, Slot: 1}, {Permits: 1}}

// CheckHistories runs historyCount histories of grants, expiries and operations, each on a new lock. runOperation
// presents a claim to the fence. It must accept the claim unless it has accepted a later conflicting one.
//
// In every fourth history, some holders present only their token. The fence may then reject more claims, but no fewer.
func CheckHistories(t *testing.T, historyCount int, runOperation func(lock string, claim fence.Claim) error) {
	t.Helper()
	for seed := range historyCount {
		h := history{random: rand.New(rand.NewPCG(uint64(seed), 0)), lastToken: firstTokens[seed%len(firstTokens)]}
		lock, omitsModes := fmt.Sprintf("history/%d", seed), seed%4 == 3
		for range stepCount {
			h.changeHolders()
			// Most operations are of recent grants, whose outcome depends on the most marks.
			claim := h.granted[max(0, len(h.granted)-1-int(2*h.random.ExpFloat64()))]
			presented := claim
			if omitsModes && h.random.IntN(3) == 0 {
				presented = fence.Claim{Token: claim.Token}
			}
			isSuperseded := hasSuccessor(claim, h.accepted)
			require.False(t, isSuperseded && slices.Contains(h.valid, claim), "the rule rejects a valid holder")
			err := runOperation(lock, presented)
			if isSuperseded || omitsModes && err != nil {
				require.ErrorIs(t, err, fence.ErrStaleToken, "seed %d: %+v after %+v", seed, claim, h.accepted)
				continue
			}
			require.NoError(t, err, "seed %d: %+v after %+v", seed, claim, h.accepted)
			h.accepted = append(h.accepted, claim)
		}
	}
}

// CheckAllOrders presents every sequence of grantCount grants to the fence, in every order, each on a new lock.
func CheckAllOrders(t *testing.T, grantCount int, runOperation func(lock string, claim fence.Claim) error) {
	t.Helper()
	for index, claims := range listSequences(grantCount, nil) {
		var accepted []fence.Claim
		for _, claim := range claims {
			err := runOperation(fmt.Sprintf("order/%d", index), claim)
			if hasSuccessor(claim, accepted) {
				require.ErrorIs(t, err, fence.ErrStaleToken, "%+v after %+v", claim, accepted)
			} else {
				require.NoError(t, err, "%+v after %+v", claim, accepted)
				accepted = append(accepted, claim)
			}
		}
	}
}

// listSequences extends prefix in every way to length claims, whose tokens are a permutation of 1 to length.
func listSequences(length int, prefix []fence.Claim) (sequences [][]fence.Claim) {
	if len(prefix) == length {
		return [][]fence.Claim{prefix}
	}
	for _, claim := range claimKinds {
		for claim.Token = 1; claim.Token <= int64(length); claim.Token++ {
			if !slices.ContainsFunc(prefix, func(other fence.Claim) bool { return other.Token == claim.Token }) {
				sequences = append(sequences, listSequences(length, append(slices.Clip(prefix), claim))...)
			}
		}
	}
	return sequences
}

func hasSuccessor(claim fence.Claim, accepted []fence.Claim) bool {
	return slices.ContainsFunc(accepted, func(other fence.Claim) bool { return other.Token > claim.Token && areInConflict(claim, other) })
}

type history struct {
	random                   *rand.Rand
	lastToken                int64
	mode                     fence.Claim
	granted, valid, accepted []fence.Claim
}

// changeHolders ends some grants, and attempts one as the service would. The first call always grants.
func (h *history) changeHolders() {
	h.valid = slices.DeleteFunc(h.valid, func(fence.Claim) bool { return h.random.IntN(3) == 0 })
	if len(h.valid) == 0 && h.random.IntN(3) > 0 {
		h.mode = modes[h.random.IntN(len(modes))]
	}
	claim := h.mode
	claim.Token, claim.Slot = h.lastToken+1, h.random.IntN(max(claim.Permits, 1))
	if !slices.ContainsFunc(h.valid, func(holder fence.Claim) bool { return areInConflict(claim, holder) }) {
		h.lastToken, h.granted, h.valid = claim.Token, append(h.granted, claim), append(h.valid, claim)
	}
}

func areInConflict(a, b fence.Claim) bool {
	areReaders := a.Shared && b.Shared
	areDistinctPermits := a.Permits > 0 && a.Permits == b.Permits && a.Slot != b.Slot
	return !areReaders && !areDistinctPermits
}

// InvalidClaims are the modes that no grant has.
var InvalidClaims = []fence.Claim{
	{Token: 1, Shared: true, Permits: 2}, {Token: 1, Permits: -1}, {Token: 1, Permits: 10_001}, {Token: 1, Slot: 1},
	{Token: 1, Shared: true, Slot: 1}, {Token: 1, Permits: 2, Slot: 2}, {Token: 1, Permits: 2, Slot: -1}, {Shared: true},
}

// Pair is two claims of one lock.
type Pair struct {
	Earlier, Later fence.Claim
	// IsConflict reports whether the operations of the claims must not overlap.
	IsConflict bool
}

// ListPairs returns every combination of two kinds of claim.
func ListPairs() (pairs []Pair) {
	for _, earlier := range claimKinds {
		for _, later := range claimKinds {
			earlier.Token, later.Token = 10, 20
			pairs = append(pairs, Pair{earlier, later, areInConflict(earlier, later)})
		}
	}
	return pairs
}
