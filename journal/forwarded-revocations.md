# Nodes store and forward every revocation, and only a local file undoes one

**Problem.** A node announced only its own `revoked.txt`, so that removing the line could undo a mistake. A node that had been down then granted locks to a revoked
certificate, beside a peer that knew of the revocation but lacked the file. An outdated file on the last informed node also erased a revocation at the next restarts.

| Option (reasoned about, not measured) | Objection |
|---|---|
| The list in the global log | A revocation would need a global majority, gateways would apply it only with the directory, and a restore would undo it |
| Forward each node's list with a version, and let its origin withdraw it | An outdated file is still a withdrawal. A stolen node key could also forge an empty list for every origin |
| Forward a set with replicated tombstones | The holder of a revoked key could give one uninformed node the tombstone of its own revocation |
| Forward only lists that `ca.key` has signed | It would prevent injection, but an external authority signs no `revoked.txt`, and edits by hand would not spread |
| **Forward a set that only grows, and undo in each node's own file** | Chosen. No message readmits a certificate, and an undo needs neither a restart nor a working cluster |

**Revoking again.** A reinstatement of the bare number would mask a second revocation on a node with the older file. So the ID of a revocation counts the
reinstatements before it. IDs are compared for equality: with an order, an injected maximum could never be reinstated.

**Injection.** The holder of a node key can now revoke any certificate durably, where a restart used to undo that. It already controls the cluster, and the
result is a rejection, never an admission. IDs are validated, a node keeps at most 100,000, and its own file applies beyond that.

**The wait at a start.** One list was not enough: two uninformed nodes that restarted together admitted clients before the third answered, and a revoked node could be
the first to answer. A node now waits for every peer, until that peer's list, a failed connection attempt, or 1.5 s. A stopped process costs nothing, because its kernel
rejects the connection. A dead machine or a split costs each restarted gateway up to 1.5 s, which overlaps the loading of its stores. Waiting for a majority would have
stopped an isolated region, and two uninformed nodes of three are a majority.

**Changed tests.** `TestListOfARevokedPeerIsNotStored` and `TestRestartedNodeWithdrawsItsEarlierList` asserted withdrawals, which no longer exist.
`TestRevocationReachesANodeWithoutTheFile` now undoes its revocation with a reinstatement.
