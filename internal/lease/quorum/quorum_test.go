package quorum

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/clock"
)

// newTerms has one witness, and a region of each size.
func newTerms(renewalQuorum uint32, regionSizes ...int) *meridianv1.LeaseTerms {
	terms := &meridianv1.LeaseTerms{RenewalQuorum: renewalQuorum, Voters: []string{"witness"}}
	for regionIndex, size := range regionSizes {
		set := &meridianv1.AcceptorSet{}
		for i := range size {
			set.Acceptors = append(set.Acceptors, &meridianv1.Acceptor{Node: fmt.Sprint(regionIndex, "-", i), Group: fmt.Sprint(regionIndex)})
		}
		terms.Regions = append(terms.Regions, set)
	}
	return terms
}

// A subset must prove expiry exactly if the other acceptors cannot renew.
func TestEverySubsetProvesExpiryOrLeavesAQuorum(t *testing.T) {
	for renewalQuorum := uint32(1); renewalQuorum <= 4; renewalQuorum++ {
		terms := newTerms(renewalQuorum, 2, 3, 5)
		acceptors := ListAcceptors(terms)
		for subset := range 1 << len(acceptors) {
			getBit := func(id AcceptorID) int { return subset >> slices.Index(acceptors, id) & 1 }
			provesExpiry := IntersectsEveryQuorum(terms, func(id AcceptorID) bool { return getBit(id) == 1 })
			othersRenew := GetQuorumInstant(terms, func(id AcceptorID) clock.Instant { return clock.Instant(1 - getBit(id)) }) > 0
			require.NotEqual(t, provesExpiry, othersRenew, "renewal quorum %d, subset %b", renewalQuorum, subset)
		}
	}
}

func TestQuorumInstantIsThatOfTheSlowestNeededAcceptor(t *testing.T) {
	instants := map[string]clock.Instant{"0-0": 9, "0-1": 8, "1-0": 7, "1-1": 5, "1-2": 4, "witness": 3}
	require.EqualValues(t, 5, GetQuorumInstant(newTerms(2, 3, 3), func(id AcceptorID) clock.Instant { return instants[id.Node] }))
}
