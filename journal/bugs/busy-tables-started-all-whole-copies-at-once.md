# Busy `fast` tables started all their whole copies in one step

**Found by** an independent model-run test with 9,000 busy namespaces on processes. Its grants fell by 65% for seconds after new secondaries were assigned, and once the owner lost its lease.

**Cause.** A table with a delayed output was exempt from the limit of 64 whole copies in a tick. After the loss of a secondary, every busy table has one. Those outputs did not even need
the new copy, but were released only after it had started. So one step captured every table, and started a goroutine for each.

**Fix.** The outputs are released first, and the copies that an output still waits for have a limit of their own, 512 in a tick.

**Tests.** `TestOutputsThatAReplacementReleasesHastenNoWholeCopy` and `TestWholeCopiesOfBusyTablesStartAtABoundedRate`. Before, one step started 4,000 copies in both.

**What this does not explain.** With 7,000 namespaces and 18 servers on 3 CPUs, the owner's leader spent 0.28 s of the 5 s around a replacement on its copies. The cluster and its load used 2.4 of those CPUs without any fault,
and grants fell as far after a mere restart of another region. At a third of the load, a planned replacement of all 7,000 secondaries lowered the grants by about half for 1.7 s.
