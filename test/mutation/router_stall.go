package main

// Without these, clients would stay at a gateway whose router hangs.
func init() {
	unitTestMutations = append(unitTestMutations, []mutation{
		{"stall-pauses-reads", "gateway/client.go", "now.Sub(c.gateway.startedAt)); resumed != nil", "0); resumed != nil"},
		{"stall-pauses-new-connections", "gateway/connection.go", "g.stalls.getPause(time.Since(g.startedAt))", "nil"},
	}...)
}
