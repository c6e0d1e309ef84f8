package main

// Without these, an elector would give up an election whose work still runs.
func init() {
	unitTestMutations = append(unitTestMutations, []mutation{
		{"elector-close-after-work", "client/clientcore/elector.go", "e.state == electorStopping && e.workCount == 0", "e.state == electorStopping"},
		{"elector-withdraws-no-work", "client/clientcore/elector.go", "!isAssigned[index] && !c.isWorking", "!isAssigned[index]"},
		{"core-close-spares-electors", "client/clientcore/close.go", "return a.session == e.session", "return false"},
	}...)
}
