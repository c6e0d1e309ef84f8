# A rejected admin call must stay rejected

## Problem

`namespace delete X` got `NOT_FOUND`. X was then created, and a copy of the call that had waited in a paused voter deleted it. The log
recorded the hashes of successful calls only. Reading the code gave four more paths to the same result:

- The leader rejects some calls before the log: an unknown group, the removal of a needed voter, a transfer to a silent member.
- One copy is rejected, a second succeeds, and the rejection reaches the gateway first.
- A client repeats its request through another gateway, where it is a new call, and the first gateway resumes later.
- A hash is forgotten after 4,096 calls.

## Options

Only the last was built.

| Option | Defect |
|---|---|
| Also record rejected calls in the log | Closes one path, changes the stored format, and cannot cover a disk attestation, which has no log |
| Bind each call to the directory's index | A rejection does not advance the index, and concurrent calls abort each other |
| A ticket between gateway and leader only | Leaves the client's repetition |
| **A single-use ticket in the executing member's memory, which the client carries** | One more round trip per action |

A ticket ends with its first answer, with its term, or after 8 s, so forgetting one is always safe, and nothing new is stored. An earlier
entry rejected a nonce because every election would fail the call. That was too pessimistic: after a linearizable read, the new leader knows
whether the call took effect, and otherwise the client takes a new ticket. The log's hashes now serve only that question.

Membership changes and leadership transfers have no such hash. At first the leader compared the request with the current state, and otherwise answered
that it had no effect. A removal whose answer was lost then ran again after the member had been added back. A ticket now contains the count of membership
changes. If that count has changed, or the request is a transfer, the answer is that the outcome is unknown.

A client of the earlier release still has the third path, and the ticket does nothing while the leader is of that release.

## What failed

The simulated operator canceled each call after 2 s, but a gateway probes for 2.5 s before an attestation. So every simulated attestation had
been a canceled call that took effect later. With tickets none took effect, and three tests failed their liveness check.

## Do random seeds find it?

One fault of the random scenario delays copies of admin calls while the operator deletes a namespace and creates it.

| Source | Seeds with a deleted namespace |
|---|---|
| Unchanged | 0 of 300 |
| A ticket survives its answer | 12 of 400 |
| The client requests no ticket | 3 of 300 |

The last row was 0 at first, because a simulated gateway saw a connection close directly after its last request. It now notices later.

## An executed call was reported as having no effect

An independent model-run test of the operator's tools repeated a call after 4,096 later actions. The state had dropped its hash, so the answer asked for a new ticket.
A ticket now has 12 bits of the log index at its issue. If the hashes are full and 4,096 entries may have followed, the outcome is reported as unknown:
`TestForgottenCallHasAnUnknownOutcome`. Those bits repeat after 4 million entries.

## A used ticket confirmed another action

An independent model-run test of the HTTP API sent a second action with the ticket of a successful one. It got `OK`, with no effect, because the state recorded only the ticket.
The record now covers the request too, once every voter is upgraded: `TestUsedTicketConfirmsNoOtherAction`.
