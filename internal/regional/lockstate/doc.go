// Package lockstate is the state machine of a regional group: one table of
// sessions, locks and queues for each namespace that the group owns.
//
// It does no I/O and reads no clock. State.Apply executes a log entry on every
// replica, and State.AnswerReads executes reads and renewals on the leader. A table
// has two layers:
//
//   - The replicated state is a function of the log alone. Package lockstore has its records, and package
//     locktable its rules, or package legacytable before the upgrade to format 6 (rules.go).
//   - The type Table adds what one replica knows locally, such as the time of each renewal. That affects only
//     responses, and the commands that the leader proposes. Expiry and suspension are such commands (timeouts.go).
//
// Safety: no client's deadline for a grant is later than the entry that frees the lock,
// unless that entry is the client's own release, or reports the exit of its process.
//
//   - A response's validity is at most the session's TTL and the group's remaining lease.
//     Without a lease, an error replaces the response (state.go).
//   - The leader proposes an expiry only a TTL plus drift after the last renewal, and
//     acknowledges no renewal afterwards. A new leader assumes the latest renewal that its
//     predecessors can have acknowledged (renewals.go).
//   - A frozen table executes nothing, so a move's copy stays complete (freeze.go). The
//     destination gives each imported session a full TTL (ownership.go).
//   - An offer is withdrawn with no wait, because it has no token (probes.go).
//
// Each token is the table's next revision, which never decreases and stays in the range
// that the directory assigned. A command whose request ID is not above its session's last
// has no effect, so a delayed copy cannot repeat a grant.
//
// docs/design/session-safety.md has the whole argument.
package lockstate
