package main

func init() {
	const tickets = "consensus/replication/tickets.go"
	safetyMutations = append(safetyMutations, []mutation{
		{"ticket-single-use", tickets, "delete(m.tickets, call.Ticket)", "issued.isProposed = false"},
	}...)
	unitTestMutations = append(unitTestMutations, []mutation{
		{"ticket-at-client", "client/clientcore/admin.go", "action.admin.Ticket = true, 0", "action.admin.Ticket = false, 0"},
		{"ticket-term", tickets, "issued.term != m.Term() ||", ""},
		{"ticket-lifetime", tickets, "m.environment.Now() >= issued.expiresAt", "false"},
		{"ticket-proposed", tickets, "return !issued.isProposed", "return true"},
		{"ticket-unknown-outcome", "consensus/replication/admin.go", "case mayHaveActed:", "case mayHaveActed && false:"},
		{"ticket-request", tickets, "!issued.call.Request.EqualVT(call.Request)", "false"},
		{"MOVE_UNKNOWN_OUTCOME", "client/clientcore/query.go", " && q.sendCount > 1 {", " && false {"},
		{"MOVE_RETRANSMISSION_REPORTED", "gateway/routing/group.go", "g.router.retryElectionMoves(batch.message)", ""},
		{"AUDIT_SHARES", "gateway/access/audit_share.go", "size <= limit/2 {", "true {"},
		{"admin-unknown-outcome", "client/clientcore/admin.go", "a.sendCount > 1", "false"},
		{"deletion-outcome", "gateway/routing/admin.go", "case call.isAbortableDeletion(reply.Response):", "case false:"},
		{"init-tokens-ahead", "cli/init.go", "if !hasTokenFloor && ", "if false && "},
		{"token-required", "protocol/validate.go", "if token < 1 {", "if token < 0 {"},
		{"reused-process-id", "cli/supervisor/descendants_linux.go", "scanner.forgetUnrelated()", ""},
		{"incomplete-proc", "cli/supervisor/descendants_linux.go", "!isProcComplete()", "false"},
	}...)
}
