// Package regional is the actor of a regional group's replica. It connects the
// lock state machine to replication, gateways, the voters and other groups.
//
// The leader joins the gateways' write batches into log entries, and answers reads and
// renewals after it has confirmed its leadership (batches.go, leadership.go). It also logs each
// new directory (view.go), renews the group's delegation leases (leases.go), and sends the
// tables of namespaces that move (moves.go). Every replica hosts an acceptor (acceptor.go).
//
// Safety: a replica gives a client a validity only within the result of getLeaseRemainder,
// which is positive only if both of these hold:
//
//   - The applied directory has registered this log and its history (registration.go,
//     history.go). So the tables lack no grant that is still valid.
//   - A renewal quorum has promised the applied lease for that long, or the lease is pinned
//     and not revoked. So no other group can take the namespace over in that time.
//
// One log entry applies a directory's lease epochs and its namespaces, so a new epoch never
// covers a namespace that the group has lost. See docs/design/takeover-safety.md.
package regional
