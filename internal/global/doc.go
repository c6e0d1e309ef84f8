// Package global is the voter role: a member of the global consensus group. It
// connects the rules of package delegation to the replicated log and the network.
//
// Every voter applies the log (statemachine.go), sends the resulting directory to other
// nodes (publish.go), and hosts an acceptor (leases.go). The leader passes the acceptors'
// reports to a delegation.Coordinator, and proposes its commands (leader.go).
//
// Package delegation has the safety argument, which assumes that the log has lost no committed
// entry. A voter that cannot prove that acknowledges no renewal, and its log changes no owner,
// until the regional groups have reported what they applied (recovery.go).
// See docs/design/recovery-safety.md.
package global
