package main

// The guards of spec/secondary.pml that the global log applies.
func init() {
	const secondary, delegation = "global/delegation/secondary.go", "global/delegation/"
	unitTestMutations = append(unitTestMutations, []mutation{
		{"SECONDARY_WAITS", secondary, "namespace.ResidualValidity == nil // Guard", "true // Guard"},
		{"SECONDARY_UPGRADED", secondary, "directory.FindLease(group, policyFast) != nil", "true"},
		{"COMPLETION_ID", secondary, " || secondary.Id != report.SecondaryId", ""},
		{"ACTIVATE_COMPLETE", secondary, "if !namespace.Secondary.GetIsComplete() {", "if namespace.Secondary == nil {"},
		{"SECONDARY_OVERRUN", secondary, "\t\t\tt.raiseSecondaryOverrun(namespace)\n", ""},
		{"TRANSFER_ENDS_SECONDARY", delegation + "moves.go", "namespace.Secondary = nil // Guard", "// Guard"},
		{"DELETION_ENDS_SECONDARY", delegation + "namespaces.go", "namespace.Secondary = nil", ""},
		{"HISTORY_ENDS_SECONDARY", delegation + "registration.go", "t.endSecondaries(group.Name)", ""},
		{"REMOVAL_ENDS_SECONDARY", delegation + "groups.go", "t.endSecondaries(name)", ""},
		{"ATTESTATION_ENDS_SECONDARY", delegation + "voters.go", "t.endSecondaries(group.Name)", ""},
		{"RECOVERY_ENDS_SECONDARY", delegation + "recovery.go", "t.endAllSecondaries()", ""},
	}...)
}
