# Residual validity, and TTLs that outlast the lease

**Problem.** No deadline could outlast the owner's lease, so a TTL of a minute needed a delegation duration of a minute, and then every takeover took 75 s.
A move also delayed the takeover of every namespace of its destination, through promises that voters kept only in memory.

**Decision.** The directory records, for each namespace, how long deadlines may outlast the owner's lease. `spec/residual.pml` came first. It has 24 guards, each with a counterexample.

| Question | Options | Choice |
|---|---|---|
| What does a long session get? | Its whole TTL whenever the lease runs; the lease's remainder plus a fixed overrun | The overrun. A takeover then takes 1.22 times the maximum TTL, instead of that plus 18.3 s (calculated: 73 s against 92 s for a minute). A maximum below the duration costs nothing, with no special case |
| Can the overrun be derived from the duration? | Yes; a field | A field. An owner may have any earlier duration, so the value may fall only with a change of owner |
| Who has the namespace during the wait? | A new owner that answers nothing; nobody; nobody, but the last owner may resume | The third. Without resumption, a cut of 20 s stops a namespace for 6 min and ends every holder, which defeats the purpose. It needs no new state in the table: a suspended table has no lease |
| Who measures the wait? | The leader; every voter; every voter, with progress in the log | The third. With timers in memory only, voters that restart more often than the wait never ended it (`reboot-beside-restarting-voters`). Progress is logged only for a long wait, or one that began before or soon after an election |
| What if the voters return to format 4? | Every upgrade makes new `long.` namespaces wait 6.1 min; a mark that only a recovery by this release sets | The mark. Release 0.6.0 ignores it, so the upgrade entry carries the leader's value, and no voter diverges |

**Measured.** On the development cluster, with three cores and one run, a cut-off region's ordinary namespace served again after 19 s, and one with a maximum TTL of 1 min after 75 s.

**Wrong guesses.** The first timer kept only a voter's first observation of a record. After a restart that is the replayed entry, with no progress, so the logged progress was never used.
The gateway reported every session of a namespace without an owner as lost, which would have made a client abandon a release that the resumed table still needed.
The first scenarios of an unconfirmed move had three regions, so the destination had no lease in the split, and two guards could be removed unnoticed. They now have four.

**Costs.** A move adds up to two global entries, which the namespaces of a batch share. A `long.` namespace is unavailable for 6.1 min after each global recovery, and after `init` without `--first-cluster`.

## Renewals until the source learns the outcome

[An earlier entry](waits-across-moves.md) rejected this, because a takeover, a new history, a deletion and a recovery would each have to wait for the source. They now all wait for one record, so that record names the source, and does not end until the source has stopped.

| Option | Outcome |
|---|---|
| Block the expiry only of sessions that hold a lock | Unsafe. A waiter's expiry can be proposed, and its grant logged first. The client then relies on the source's deadline |
| Start the whole residual validity when the source's lease expires | Safe, but it doubled the takeover after a change of policy to `fast`, to 35 s. The expiry now adds only the source's overrun |
| Send each session's age with the confirmation | Not built. It would save the time of the confirmation, under a second, in a dead holder's expiry after a move |
| Apply the rule to `pinned` too | Rejected at first, because a lost source stops expiries until an attestation. [Chosen later](bugs/pinned-source-and-unupgraded-resumption.md). The 3 s rules stay only for upgrades |
| Refuse the next move until the confirmation | Rejected for its start: an operator's second move would fail. The table just does not freeze until then |

The cost is that of the earlier entry: while a split hides the outcome from a running source, the destination expires no inherited session, and confirms no forced release or HTTP close of one.
If the source is lost instead, that lasts until its lease has provably expired.
