package main

func init() {
	// Without these, a group whose disks were rolled back grants beside earlier holders.
	safetyMutations = append(safetyMutations, []mutation{
		{"history-registration", "regional/registration.go", "r.state.Group().GetHistoryId() == r.state.HistoryID()", "true"},
		{"history-proof", "regional/registration.go", "(r.leadership == nil || r.member.IsHistoryProven())", "true"},
		{"history-age", "global/delegation/registration.go", " && registration.HistoryAgeMs > s.Directory.LongestDurationMs", ""},
		{"history-empty-tables", "global/delegation/registration.go", "return t.replaceTables(group.Name)", "return nil"},
	}...)
	// Without these, a namespace stops during a fault, or a flood delays other identities.
	livenessMutations = append(livenessMutations, []mutation{
		{"oracle-relay", "transport/redundancy/relay.go", "return candidates.selectRound(destinationRegion, s.roundCount)", "return nil"},
		{"oracle-remote-directory", "directory/follower.go", "\t\tf.queryRemoteReplicas()\n", ""},
		{"flood-shared-window", "flowcontrol/demand.go", "IsShared: t.sharing.IsShared(now)", "IsShared: false"},
	}...)
}
