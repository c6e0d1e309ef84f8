package quorum

import (
	"testing"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/clock"
)

func TestCommonDeadlineIsTheLatestThatAQuorumSupports(t *testing.T) {
	const instantCount = 4
	terms := &meridianv1.LeaseTerms{Voters: []string{"a", "b", "c"}, RenewalQuorum: 2}
	var choices []DeadlineRange
	for latest := range clock.Instant(instantCount) {
		for earliest := range latest + 1 {
			choices = append(choices, DeadlineRange{earliest, latest})
		}
	}
	for combination := range len(choices) * len(choices) * len(choices) {
		ranges, supporterCounts, expected := map[AcceptorID]DeadlineRange{}, [instantCount]int{}, clock.Instant(0)
		for _, voter := range terms.Voters {
			supported := choices[combination%len(choices)]
			ranges[AcceptorID{Node: voter}], combination = supported, combination/len(choices)
			for deadline := supported.Earliest; deadline <= supported.Latest; deadline++ {
				if supporterCounts[deadline]++; supporterCounts[deadline] >= 2 {
					expected = max(expected, deadline)
				}
			}
		}
		require.Equal(t, expected, GetCommonDeadline(terms, func(id AcceptorID) DeadlineRange { return ranges[id] }), ranges)
	}
}
