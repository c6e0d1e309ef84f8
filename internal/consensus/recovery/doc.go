// Package recovery decides when a starting member of a Raft group may take part in
// it, and whether the group can prove that it has lost no committed entry. It is a
// pure state machine: each input comes with a description of the member, and returns
// the actions that the member must perform. spec/recovery.pml and spec/history.pml
// model it, and a comment "Guard NAME" marks the code of each guard there.
//
// Raft assumes that a member remembers its votes and the entries that it
// acknowledged. A disk restored from an image breaks that, and looks valid. So
// a starting member is inactive until one of four rules applies.
//
//  1. Its disk has reached its marker, and a majority knows of no later incarnation
//     of its node (incarnations.go). The marker is in memory that outlives the process
//     and is in no disk image. So the member has forgotten nothing.
//  2. Every other member answers two consecutive rounds of queries (rounds.go).
//  3. The group commits, without this member, an entry that names a request made
//     after the start (rejoin.go).
//  4. A majority has no leader, and the other members are attested as stopped (majority.go), or the other
//     tier vouches for the machines of that majority (machines.go).
//
// By rules 2 and 3, the member adopts a term in which it will not vote, and a
// vote floor: a log position that it treats as its own when it votes or campaigns.
// They cover whatever it forgot, provided that each majority has a member that
// remembers. If rule 2 cannot show that, and after rule 4, the group resumes with an
// unproven history (history.go), provided that no other history can serve (attestation.go).
//
// Safety: a leader whose history is proven has every committed entry, or its state
// machine has handled their loss.
//
// The majority that handles a loss has left every earlier timeline on disk. A member of
// it that forgets so also loses its marker, and regains a proof only from a majority that
// has one. So no earlier timeline has a proven majority again.
//
// Invariant: recovery changes neither a member's ID nor the set of voters. So a
// member with an intact disk can use any rule, however far another one had
// progressed when the leader was lost.
package recovery
