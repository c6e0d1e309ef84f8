# The wrong answers and security faults that remain

A model-run review went through the open issues that can give two holders, a wrong answer or lost data, and through such notes in this journal that had no page.

## Known issues that stay

| Issue | What was tried, or why nothing was |
|---|---|
| Java's thousands of `onEnd` stages | A prototype pool started its threads ahead. 7,000 blocking stages then began in 0.74 to 0.94 s instead of 1.9 to 3.3 s (three runs each, at a load of 50), but the idle threads took 200 MiB. The client cannot tell whether a stage will block, so a program with harmless stages would get them too, and could reach its thread limit. That only triples the count that is on time. Starting them when a renewal is late gains about 1 s, and loads the process when it must renew |
| A paused conversion's gap | [Fixed for the time after the upgrade has finished](bugs/paused-conversion-deleted-new-records.md). Before that, new records need space that only the old file has, and that must stay whole for a rollback |
| A rollback's gap | Not built. Release 0.7.0 reads only bbolt, so a manual upgrade would have to write both files, with the library whose memory map [stopped servers](../docs/design/grant-history.md#the-archive). Writing it only at a stop avoids that, but gigabytes of records would outlast the marker, and each restart would count as a reboot |
| A store that loses its marks | Not built. The fence would have to ask the cluster, and has no client |
| Clones, and restores without records | They equal a power failure, as [the design](../docs/design/recovery-safety.md#limits) shows |
| Locks lost after reboots | [Reclaiming](bugs/locks-dropped-after-reboots.md) is unsafe for a silent replica, and not built for pods |
| The previous release's rules during an upgrade | Its replicas apply the same log, so the rules cannot change earlier |

Two [former limits](limits-without-a-fix.md) are known issues again, because they give two workers at default settings, and fixes exist at a price: three killed supervisors, and Java's interruptions at the thread limit.

## Notes that get no page

| Note | Why |
|---|---|
| A false attestation, `init --destroyed` or `init --first-cluster`, about nodes that are cut off or do not answer in time | The true statement has the same inputs, and must let the cluster serve |
| An attested recovery from an old copy of a disk | A majority is rolled back in disk and memory, against an assumption. Only the model has shown it |
| A restore with wall clocks that are far behind, and no record of the tokens | No input tells the lost range |
| A frozen virtual machine whose clock omits the pause | The guest cannot observe it |
| Rolled-back disks that release 0.6.0 starts | That code is released |
| A holder that never checks its lock, as with tooz | No library can preempt a thread |
| A slow reader of a gRPC or HTTP watch | [Delivered bytes cannot be recalled](bugs/late-watches-not-stale.md) |
| A node that missed a revocation, and reaches no informed peer | It must serve in a split |
| A gRPC or HTTP caller without a current CRL | Only the caller verifies the server |
| A node key can revoke certificates, and a relay can read messages | Nodes trust each other completely |
| A flood at a gateway's UDP port | The kernel drops the datagrams. Other clients lose 100 ms, and no lock |
| Renewals, releases and closes are exempt from rate limits | Limiting them would end locks. Flow control still applies |
| Relayed messages of a node of 0.5.0 that was never reached directly | It has a node key, and an upgrade from that release is unsupported |

The others are fixed: the memory of large frames and HTTP calls, a foreign owner of the PostgreSQL fence's schema, and [a filled audit log](bugs/one-identity-filled-the-audit-log.md).
