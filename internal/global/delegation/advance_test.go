package delegation

import (
	"testing"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

func TestTermsAdvanceOnlyIfTheyCoverThePreviousOnes(t *testing.T) {
	addVoter := func(node string) func(*meridianv1.LeaseTerms) {
		return func(previous *meridianv1.LeaseTerms) { previous.Voters = append(previous.Voters, node) }
	}
	everyNodeButWitness := []string{"a", "b", "c", "d", "e"}
	for name, test := range map[string]struct {
		editPrevious      func(*meridianv1.LeaseTerms)
		unresponsiveNodes []string
		isAdvanced        bool
	}{
		"the removed set has left":     {addVoter("w1"), []string{"d", "e"}, true},
		"the removed set is silent":    {addVoter("d"), []string{"d", "e"}, false},
		"no group has reported":        {addVoter("w1"), everyNodeButWitness, false},
		"a silent group was rebuilt":   {func(previous *meridianv1.LeaseTerms) { previous.Regions[3].Acceptors[0].GroupStartIndex++ }, []string{"d", "e"}, false},
		"the renewal quorum has risen": {func(previous *meridianv1.LeaseTerms) { previous.RenewalQuorum-- }, []string{"d", "e"}, false},
		"the duration has fallen":      {func(previous *meridianv1.LeaseTerms) { previous.DurationMs++ }, []string{"d", "e"}, false},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.stoppedGroups, f.unresponsiveNodes = []string{"d", "e"}, test.unresponsiveNodes
			f.runFor(2 * promiseDuration)
			f.state = f.state.CloneVT()
			f.state.Directory.LongestDurationMs++
			lease := f.findAnyPeerLease("e")
			lease.Epoch, lease.PreviousTerms = lease.Epoch+1, lease.Terms.CloneVT()
			test.editPrevious(lease.PreviousTerms)
			f.runFor(promiseDuration)

			// A voter's predecessor may still renew an earlier epoch, so the lease keeps previous terms.
			next := f.findAnyPeerLease("e")
			require.NotNil(t, next.PreviousTerms)
			require.Equal(t, test.isAdvanced, next.Epoch == lease.Epoch+1)
			require.Equal(t, test.isAdvanced, next.PreviousTerms.EqualVT(next.Terms))
		})
	}
}
