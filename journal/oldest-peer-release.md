# Peers before 0.6.0 are rejected

**Problem.** The code for mixed clusters with 0.5.0 had six known issues, two of them wrong answers. Without that code, such a peer must not connect:
its leader would ignore the deadlines of a moved table, and the nodes that a file omits. But the hello of a voter or replica is the same in 0.5.0 and 0.6.0, and 0.6.0 must stay a peer.

| Option | Result |
|---|---|
| A new version in the preface | 0.6.0 rejects it, too |
| The format version in a peer's reports | A peer at the latest format sends none, and gateways never do |
| A `DriftQuery`, which only 0.6.0 answers | Only silence marks 0.5.0, and the connection must carry messages before the verdict |
| **A hello whose `gateway_only` has the wrong type** | Chosen. 0.6.0 names that field in its rejection, and 0.5.0 does not know it |

Later releases put a prefix in their process ID, which 0.6.0 treats as opaque text, so they need no probe. The verdict is kept for each process.

**Checked** with binaries of both releases and TLS. Both sides of a link to 0.5.0 log the cause, and 0.6.0 elects its leaders as before. `TestHandshakeNeedsRelease6` imitates their answers.

**Cost.** The first connection to each process of 0.6.0 takes three more round trips, and that process logs one rejected connection, with `gateway_only` in its error.
A node accepts such a peer only if it can also dial it.

**Relays.** A rejected node turns to a relay, and one of 0.6.0 would forward for it. So the verdict also stops relayed messages. A node that was never reached directly has no verdict.
