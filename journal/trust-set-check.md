# An independent check of the trust set and the wait for revocations

This is an independent model-run check, on real processes. Times are from one loaded machine.

## Availability

Each restart followed a SIGKILL. No holder lost its lock.

| Restarted | Count | Serves after |
|---|---|---|
| A one-node cluster | 3 | 0.12 s |
| A sole replica whose only peer is down | 3 | 1.5 s |
| All three nodes of a cluster | 3 | 0.16 s |
| A gateway beside three peers of 0.6.0, followed by their rolling upgrade | 3 | 0.12 s |
| A gateway or a replica, during a split, under load | 3 | 0.06 s |
| A whole region, during a split, under load | 2 | 0.65 s |

A region that restarted while cut off from all others gave its `status`. A node without any peer gives no `status` and no metrics.

- It also failed `/healthz` at its HTTP address, for which the manual advises a restart. That path is now exempt (`TestNodeWithoutAPeerPassesOnlyItsLivenessCheck`). The kubelet's probe address was not affected.
- It raises `MeridianNodeDown`, whose summary advised only a restart or a replacement. It now names this cause.
- The runbook starts with `status`, but its remedies need a running majority. It now says to start a second node. `init --first-cluster` succeeded beside such a node.

## Rejection

- Of 16 combinations of intermediates, cross-signed chains and listed serial numbers, 14 behaved as documented, over HTTP and the native protocol. The other two
  rejected a valid certificate, because a cross-signed copy of a root counts as that root's issuer. A fix must change every verifier, so it is a known issue.
- Two uninformed nodes restarted together five times beside an informed one, and accepted 1 of 1,136 requests with the revoked certificate.
  With the informed node paused, they granted it a lock, and rejected it 11 ms after that node resumed.
- curl with `revoked.crl` rejected a revoked node and accepted a valid one. It also accepted a valid one with an updated authority of 0.6.0.

## The open cases

| Case | Does a fix exist? |
|---|---|
| The first peer lacks the file | Yes, if a reachable node knows of the revocation: replicate the list with an explicit undo, and await a majority's. It is a known issue |
| A sole voter or replica that reaches no peer | Not without giving up service during a split. The guarantees now state it |
| A pod mounts its release's keys | Yes: a workload and a Secret for each node, with a migration of peer addresses. It is a known issue |
| A caller loads no CRL | No: only the caller verifies the server. Short-lived certificates would only bound it. The guarantees now state it |

## Changed tests

These verdicts come from reading the changes.

| Test | Verdict |
|---|---|
| `TestRevokedAgentEndsTheWaitsOfItsClients` | Its assertions are unchanged, but it now covers only calls that do not wait for availability, as the new rule requires. No test in that file shows that the other calls resume through an agent |
| TypeScript's deleted `revocations.test.ts` | Acceptable. Two assertions concerned the exemption of authorities in the CA file, which is gone. `RevokedIntermediateOfCAFile` and the issuer scenario cover the rest, with real handshakes |
| The pod harness | As strict. It runs the init containers that it used to forbid. Its key check covers only the server's container, so `TestHelmPodMountsNoKeyOfAnotherNode` covers the pod |
| `TestHelmExplicitMarkerPathNeedsNoAccessToTheNamespace` | Narrower: it now sets `serviceAccount`, because a default installation needs the right to create a ClusterRole |
