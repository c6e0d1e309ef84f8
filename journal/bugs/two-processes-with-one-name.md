# A rebuilt node and its old process gave two holders

An independent model-run test of membership changes rebuilt unreachable nodes, with empty disks, while their old processes still ran. A later split gave two holders and lower tokens in four ways.

| Case | Cause | Fix |
|---|---|---|
| A replica of another region | The old process renewed a lease while the new one confirmed its expiry | A replica reads its group's log before each acknowledgement. It promises every lease again when it recovers |
| A witness | The same | A voter with a foreign store confirms nothing for the leases that name it, until `attest stopped` |
| A replica of the owner | The old process and one other member recovered as a majority | An unproven history needs an answer or an attestation for every node |
| Two replicas of the owner | Every name answered, twice from an old process | A store whose node has rejoined since does not count as an answer. A copy must rejoin through the log, so that a majority of disks records it |

Rejected: making voters read before they acknowledge. That stops a healthy owner that has the witnesses, but no global majority. Also rejected: requiring an attestation
before any empty disk joins, because the loss of one disk would then need an operator to regain redundancy.

A first version answered dry runs without the read. A removed replica then completed their quorum, and the owner kept renewing promises that gave it no lease and blocked the takeover.
The simulator found that. Dry runs now read too.

Costs: one round trip inside a region for each acknowledgement. A region without a leader acknowledges nothing. A rebuilt or moved witness needs one attestation before takeovers can use its confirmation.
The acceptor rules hold once every process, old ones included, runs this release.

Not closed: `spec/duplicates.pml` finds two majorities after two rejoins, if an attested recovery from an old copy of a disk erased the first. Two old machines, with the third name attested, then
see exactly a power failure. See [the limits](recovery-assumptions.md).

Tests: the scenarios `rebuilt-acceptor`, `rebuilt-witness`, `superseded-replica` and `two-superseded-replicas`, each of which fails without its guard; `spec/duplicates.pml` and `spec/successors.pml`.
