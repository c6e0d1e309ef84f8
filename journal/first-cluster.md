# `init --first-cluster` omits the wait, and looks for an earlier cluster

**Problem.** A new cluster waited 73 s for the grants of a predecessor that usually does not exist. Only a cluster called `dev` could omit that.

**Risk.** The flag ends up in provisioning scripts, which later run on the replacement of a lost machine, or on every machine after a disaster.

| Check | Covers |
|---|---|
| The node's stores and token markers | A repeated `init`, and erased disks without a reboot |
| A question to each running node | A replaced machine in a running cluster, and a partly erased one |
| The first round of recovery, which needs every replica | Nodes that were stopped or cut off during `init`. A reported token limit restores the wait |
| Unlisted nodes that connect during that round | An earlier cluster with other members. A first cluster used to ignore them |

Nothing detects a cluster whose machines were all erased and rebooted within the validity of its last grants. That is what the operator states.

**The question is a hello.** `init` has no transport, and a node without a directory answers no directory query, so that query would need a fixed wait.
A hello is answered at once, and a refused connection costs nothing. A node of 0.6.0 ignores the new field and accepts the hello, which counts as an earlier cluster.

**Late evidence restores the wait instead of stopping the voters.** The result is then exactly that of a plain `init`, which is safe, and needs no operator.

**Measured.** Three replicas and a voter on loopback granted 0.9 s after the last start. That was too soon for a distant unlisted node to connect,
so the first round now [lasts for 2 s](init-and-token-ranges-check.md). `first-cluster-beside-earlier-replica` and `first-cluster-beside-unlisted-replica` cover the last two checks.
