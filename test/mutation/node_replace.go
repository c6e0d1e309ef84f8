package main

// The guards with which `node replace` keeps a group's fault tolerance.
func init() {
	const members = "cli/replacement/members.go"
	unitTestMutations = append(unitTestMutations, []mutation{
		{"REPLACE_BOTH_VIEWS", members, "slices.Contains(leader.UnresponsiveVoters, p.OldNode) && !v.isAnswering(p.OldNode)", "!v.isAnswering(p.OldNode)"},
		{"REPLACE_NO_SHRINK", members, "hasOldVote && isOdd && !slices.Contains(p.joinedGroups, group)", "false"},
		{"REPLACE_NEEDS_VOTERS", members, " || isOdd && len(leader.UnresponsiveVoters) > 0", ""},
		{"replace-removes-a-stopped-node-first", members, "case isOldDown ||", "case isOldDown && hasNewVote ||"},
	}...)
}
