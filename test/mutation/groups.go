package main

func init() {
	unitTestMutations = append(unitTestMutations, []mutation{
		{"sender-group", "actor/address.go", "cmp.Or(envelope.FromGroup, node.Group)", "node.Group"},
		{"recipient-group", "actor/address.go", "cmp.Or(envelope.ToGroup, node.Group)", "node.Group"},
		{"acceptor-per-machine", "global/delegation/acceptors.go", "!sharesNode(group, groups)", "true"},
		{"balance-within-region", "global/delegation/moves.go", " && destination.Region == owner.Region", ""},
		{"balance-keeps-home", "global/delegation/plan_balance.go", "namespace.HomeGroup == namespace.Group", "true"},
		{"load-after-upgrade", "global/delegation/plan_balance.go", "state.Version >= sharedNodeVersion", "true"},
	}...)
}
