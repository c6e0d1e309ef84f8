package replacement

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/observability/clusterstatus"
)

const oldNode, newNode, group = "old", "new", "g"

// newView has the tables of voters and of both nodes. Those in down answer neither the gateway nor the leader.
func newView(voters []string, down ...string) *View {
	leader := &meridianv1.ConsensusStatus{Voters: voters}
	v := &View{
		Topology:  &clusterstatus.Topology{Gateway: "a"},
		Directory: &meridianv1.Directory{Groups: []*meridianv1.Group{{Name: group, Members: &meridianv1.GroupMembers{Nodes: voters}}}},
		Leaders:   map[string]*meridianv1.ConsensusStatus{group: leader},
	}
	for _, name := range slices.Compact(slices.Sorted(slices.Values(append([]string{oldNode, newNode}, voters...)))) {
		v.Nodes = append(v.Nodes, &meridianv1.NodeDescription{Node: name, Group: group, Roles: []meridianv1.Role{meridianv1.Role_ROLE_REPLICA}})
		if !slices.Contains(down, name) {
			v.AnsweringNodes = append(v.AnsweringNodes, name)
		} else if slices.Contains(voters, name) {
			leader.UnresponsiveVoters = append(leader.UnresponsiveVoters, name)
		}
	}
	return v
}

func omitNodes(nodes []string, omitted ...string) []string {
	return slices.DeleteFunc(slices.Clone(nodes), func(node string) bool { return slices.Contains(omitted, node) })
}

// getTolerance returns the number of further failures that the group survives.
func getTolerance(voters, down []string) int {
	return len(omitNodes(voters, down...)) - len(voters)/2 - 1
}

// The planner has no other state than joinedGroups, so this covers every interruption and every order of failures.
func TestNoStepLowersTheFaultTolerance(t *testing.T) {
	for size := 1; size <= 6; size++ {
		others := []string{"a", "b", "c", "d", "e"}[:size-1]
		nodes := slices.Concat(others, []string{oldNode, newNode})
		for _, absent := range [][]string{{newNode}, {}, {oldNode}, {oldNode, newNode}} {
			for downMask := range 1 << len(nodes) {
				var down []string
				for index, node := range nodes {
					if downMask>>index&1 == 1 {
						down = append(down, node)
					}
				}
				if voters := omitNodes(nodes, absent...); getTolerance(voters, down) >= 0 {
					checkNextStep(t, size, voters, down, false)
					checkNextStep(t, size, voters, down, true)
				}
			}
		}
	}
}

func checkNextStep(t *testing.T, originalSize int, voters, down []string, isResumed bool) {
	p, state := &Planner{OldNode: oldNode, NewNode: newNode}, fmt.Sprintf("voters %v, down %v, resumed %t", voters, down, isResumed)
	if !isResumed {
		p.joinedGroups = []string{group}
	}
	step, err := p.PlanStep(newView(voters, down...))
	if err != nil {
		require.True(t, isResumed && originalSize%2 == 0, "%s: %v", state, err)
		return
	}
	isDown := func(node string) bool { return slices.Contains(down, node) }
	switch before := getTolerance(voters, down); step.Action {
	case AddMember:
		require.False(t, isDown(newNode), state)
		require.False(t, isDown(oldNode) && slices.Contains(voters, oldNode), "the failure of the new node must cost nothing that it did not before: %s", state)
		require.GreaterOrEqual(t, getTolerance(append(voters, newNode), down), before, state)
	case RemoveMember:
		require.False(t, isDown(newNode), state)
		require.GreaterOrEqual(t, getTolerance(omitNodes(voters, oldNode), down), min(before, (originalSize-1)/2), state)
	case StopOldNode, ForgetOldNode:
		require.True(t, slices.Contains(voters, newNode) && !slices.Contains(voters, oldNode), state)
	default:
		require.NotEmpty(t, down, "%s: no progress, but %+v", state, step)
	}
}

func newFile(names ...string) *config.Config {
	file := &config.Config{}
	for _, name := range names {
		file.Nodes = append(file.Nodes, config.Node{Name: name, Group: group})
	}
	return file
}

func TestPlanStep(t *testing.T) {
	before, during, after := []string{"a", "b", oldNode}, []string{"a", "b", newNode, oldNode}, []string{"a", "b", newNode}
	deleteTable := func(v *View, name string) {
		v.Nodes = slices.DeleteFunc(v.Nodes, func(node *meridianv1.NodeDescription) bool { return node.Node == name })
	}
	oldTerms := &meridianv1.LeaseTerms{Regions: []*meridianv1.AcceptorSet{{Acceptors: []*meridianv1.Acceptor{{Node: oldNode, Group: group}}}}}
	for name, test := range map[string]struct {
		view          *View
		change        func(*View)
		expected      Action
		expectedError string
	}{
		"no table":           {view: newView(before), change: func(v *View) { v.File = newFile(before...) }, expected: AddTable},
		"no reload":          {view: newView(before), change: func(v *View) { deleteTable(v, newNode) }, expected: AnnounceNewNode},
		"partial reload":     {view: newView(before), change: func(v *View) { v.DifferingNodes = []string{"b"} }, expected: AnnounceNewNode},
		"new node is down":   {view: newView(before, newNode, oldNode), expected: StartNewNode},
		"no leader yet":      {view: newView(before, newNode, oldNode), change: func(v *View) { clear(v.Leaders) }, expected: StartNewNode},
		"no leader":          {view: newView(before, oldNode), change: func(v *View) { clear(v.Leaders) }, expected: Wait},
		"old node is down":   {view: newView(before, oldNode), expected: RemoveMember},
		"gateway is cut":     {view: newView(before), change: func(v *View) { v.AnsweringNodes = after }, expected: AddMember},
		"leader is cut":      {view: newView(before), change: func(v *View) { v.Leaders[group].UnresponsiveVoters = []string{oldNode} }, expected: AddMember},
		"new node is cut":    {view: newView(during), change: func(v *View) { v.Leaders[group].UnresponsiveVoters = []string{newNode} }, expected: Wait},
		"vote is unrecorded": {view: newView(during), change: func(v *View) { v.Directory.Groups[0].Members.Nodes = before }, expected: Wait},
		"terms are changing": {view: newView(during), expected: Wait, change: func(v *View) {
			v.Directory.Groups[0].Leases = []*meridianv1.Lease{{PreviousTerms: oldTerms}}
		}},
		"terms name the old node": {view: newView(after), expected: Wait, change: func(v *View) {
			v.Directory.Groups[0].Leases, v.Directory.Namespaces = []*meridianv1.Lease{{Terms: oldTerms}}, []*meridianv1.Namespace{{Group: group}}
		}},
		"old node has stopped": {view: newView(after, oldNode), change: func(v *View) { v.File = newFile(during...) }, expected: DeleteTable},
		"table is deleted":     {view: newView(after, oldNode), change: func(v *View) { v.File = newFile(after...) }, expected: ForgetOldNode},
		"partial last reload":  {view: newView(after, oldNode), change: func(v *View) { v.DifferingNodes = []string{"b"} }, expected: ForgetOldNode},
		"done":                 {view: newView(after), change: func(v *View) { deleteTable(v, oldNode) }, expected: Finish},

		"new node is a member": {view: newView([]string{"a", newNode, oldNode}), expectedError: "would shrink to 2 members"},
		"unknown old node":     {view: newView([]string{"a", "b", "c"}), change: func(v *View) { deleteTable(v, oldNode) }, expectedError: `no node "old"`},
		"table deleted early":  {view: newView(before), change: func(v *View) { v.File = newFile(after...) }, expectedError: "still a member"},
		"outdated file":        {view: newView(before), change: func(v *View) { v.File = newFile("a", oldNode) }, expectedError: "lists node b"},
		"other region":         {view: newView(before), change: func(v *View) { v.FindNode(newNode).Region = "x" }, expectedError: "must have the region"},
		"unlisted role of voter": {view: newView(before), expectedError: "must have the region", change: func(v *View) {
			v.Directory.Voters = []*meridianv1.Voter{{Node: oldNode}}
		}},
		"other role in the file": {view: newView(before), expectedError: "must have the region", change: func(v *View) {
			v.File = newFile(during...)
			v.File.FindNode(newNode).Voter = true
		}},
	} {
		t.Run(name, func(t *testing.T) {
			if test.change != nil {
				test.change(test.view)
			}
			step, err := (&Planner{OldNode: oldNode, NewNode: newNode}).PlanStep(test.view)
			if test.expectedError != "" {
				require.ErrorContains(t, err, test.expectedError)
				return
			}
			require.NoError(t, err)
			require.Equal(t, test.expected, step.Action, step.Awaited)
		})
	}
}
