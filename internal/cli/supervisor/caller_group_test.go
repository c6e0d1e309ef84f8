package supervisor

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCommandMembersAreFoundWithoutAdoption(t *testing.T) {
	const shell, watchdog = 5, 20
	parentsByID := map[int]int{
		10: 1, 11: 10, 12: 11, // An orphaned script, its pager, and a later child of that.
		13: shell,            // A later part of the pipeline.
		21: watchdog, 22: 21, // The command and its child.
		23: 1, 24: 23, // An orphan and its child.
	}
	members := map[int]process{}
	for id, parent := range parentsByID {
		members[id] = process{parent: parent}
	}
	require.ElementsMatch(t, []int{21, 22, 23, 24}, callerGroup{ID: 10, EarlierMembers: []int{10, 11}}.selectCommandMembers(members, watchdog))
}
