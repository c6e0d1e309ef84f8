// Package recovery decides when a starting member of a Raft group may take part in
// it. It is a pure state machine: each input comes with a description of the
// member, and returns the actions that the member must perform.
//
// Raft assumes that a member remembers its votes and the entries that it
// acknowledged. A disk restored from an image breaks that, and looks valid. So
// a starting member is inactive until one of two things happens.
//
//  1. Every other member answers two consecutive rounds of queries (rounds.go).
//  2. The group commits, without this member, an entry that names a request made
//     after the start (rejoin.go).
//
// Either way, the member adopts a term in which it will not vote, and a vote floor:
// a log position that it treats as its own when it votes or campaigns.
//
// Invariant: recovery changes neither a member's ID nor the set of voters. So a
// member with an intact disk can use either rule, or an attestation, however far
// the other rule had progressed when the leader was lost.
package recovery
