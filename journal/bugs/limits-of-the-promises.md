# Where Meridian promises less than its requirements

An independent model-run comparison of the requirements with the documents found twelve gaps. These are arguments, not proofs by a model checker.
"Open" means that a fix is possible and was not made.

| Requirement | Gap | Verdict |
|---|---|---|
| The owner keeps serving in a partition | By default, an isolated owner stops within 15 s. `pinned` has no time bound | No fix. The others cannot tell an isolated region from a destroyed one. If it serves for ever, its delegation never provably expires, and nothing is taken over. The policy chooses between the two requirements |
| A cut stops no healthy region | A split just after a move's ownership release freezes the namespace | No fix for a move that keeps its locks: the source cannot know whether its last message arrived |
| | On a side of two regions, one's failure stops both | No fix: the survivor is an isolated owner |
| | A rebooted group needs a global majority. After a cluster-wide power failure, a missing node stops all | No fix while a reboot cannot be told from a [restore of images](recovery-assumptions.md) |
| No two live grants share a token | Tokens of different namespaces can be equal. A multi-lock acquisition, which is one grant, has one token | **Open** for namespaces. Disjoint ranges would fix it, but would divide the tokens that a restore derives from the wall clock among them |
| Tokens always rise | After a restore or a cluster-wide power failure, that depends on wall clocks | No fix. If every disk may be old, only the clock or the operator's `--token-floor` knows of later tokens |
| A stale holder cannot write | A fence accepts it until its successor arrives | No fix by tokens alone: the resource has no other evidence, and that write precedes all of the successor's. A validation can expire before the write commits |
| | TypeScript has no fence library | No gap: its grants carry the token that the requirements ask for, and a resource can compare it without a library |
| Never two holders | Clocks that omit a freeze; false attestations; a serving majority that nothing reachable lists | [No fix](recovery-assumptions.md) for the first two. The third is **open**: the only known rule needs an operator at every first start and power failure. Disk copies in containers are now covered |
| Grants survive any minority's failure | One of three is down and another reboots; any power failure; a takeover | These fail a majority. [No fix](recovery-assumptions.md) for reboots. Keeping grants in a takeover needs a remote write for each, and their deadlines have passed by then |
| | A restart of all processes keeps locks only within 15 s | No gap. That time is the delegation duration, at most 20 s, and so is the longest validity of a response. No renewal succeeds during the stop, so every holder and waiter has passed its deadline, up to clock drift |
| A cut-off holder is told in time | gRPC and HTTP holders compute their deadlines. A paused holder learns when it resumes | No fix. No message reaches a cut-off holder, and a paused one runs no code |
| Reads are linearizable | Later watch states can be 9 s late | No fix for lateness itself: a pushed state can be outdated on arrival. Gets are linearizable |
| | A listing is no snapshot | No gap: the required order is per lock, and each page has it |
| Handover is bounded | Automatic takeover needs a global majority and, by default, every other region | No fix. An `any-peer` owner may be renewing through the silent region, so expiry is unproven. `majority` needs fewer, and stops the smaller side of a split |
| The stated scale and slow links | Scale and mass expiry are measured, not guaranteed. Hiding a slow link needs UDP and spare CPU. A namespace has one thread | No bound holds on arbitrary hardware. [Slow links without copies](slow-links-without-copies.md) are **open**. One thread is no gap: the requirements put no load on a single namespace |
| Witnesses are lightweight | They keep the whole global log | No gap in safety: a voter without the entries could not restore those that only it and a lost region had. The log holds no locks |

## Pages that contradicted each other

The same comparison found twelve contradictions. The behavior is from the code and its existing tests, unless a run is named.

| Subject | Behavior | Corrected |
|---|---|---|
| Forced release with token 0 | Rejected | `wire.proto`, and the audit example |
| `init` for an added group | Not needed; `init --replica-only` is allowed | Command line, deployment and Kubernetes pages |
| Tickets | Every changing action needs one | A [bug](rejected-calls-act-later.md), fixed |
| `attest disk-current` | A narrower `attest stopped`. A false one can give two holders | With the [rules for silent nodes](silent-nodes-in-recovery.md) |
| A revoked election | It passes on after every reported deadline. A run with a shutdown passed it on 12 s early before the second fix, and at the deadline after it | Two bugs, [both](rejected-election-calls-take-effect.md) [fixed](shutdown-frees-revoked-election.md) |
| A dead holder | Its grants end within one TTL, and its locks are free after 1.22 | Glossary and agent pages |
| Reboots that lose locks | Half of the machines, which is a majority unless their number is even | Runbook, deployment and Kubernetes pages |
| A power failure with machines down | Nothing serves until they return or are attested, and each group needs a majority | The README. The stronger promise is a known issue |
| An absent successor | Go's `ResignTo` checks first and keeps leading. A release with a successor releases anyway | Nothing: each page is right for its call |
| The renewal interval | TTL/5, and at most 4 s, since no response is valid beyond 20 s | `service.proto` |
| `Client.Close` | It frees no election whose callback still runs, which would allow two leaders | The Go page |
| A blocked takeover | It has the five causes that `status` names | The runbook |
