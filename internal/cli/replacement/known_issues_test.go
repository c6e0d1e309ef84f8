package replacement

import (
	"testing"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/testutil/knownissuetest"
)

// The lease of a lost group keeps its previous terms while a second region is down. No namespace uses it.
func TestReplacementFinishesWithTwoRegionsDown(t *testing.T) {
	v, planner := newView([]string{"a", "b", newNode, oldNode}), &Planner{OldNode: oldNode, NewNode: newNode}
	step, err := planner.PlanStep(v)
	require.NoError(t, err)
	require.Equal(t, RemoveMember, step.Action)

	oldTerms := &meridianv1.LeaseTerms{Regions: []*meridianv1.AcceptorSet{{Acceptors: []*meridianv1.Acceptor{{Node: oldNode, Group: group}}}}}
	v.Directory.Groups = append(v.Directory.Groups, &meridianv1.Group{Name: "lost", Leases: []*meridianv1.Lease{{PreviousTerms: oldTerms}}})
	step, err = planner.PlanStep(v)
	require.NoError(t, err)
	knownissuetest.ExpectFailure(t, knownissuetest.Check(step.Action == RemoveMember, "the command waits for %s", step.Awaited), "the leases to include node new")
}
