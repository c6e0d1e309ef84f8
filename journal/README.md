<!-- Generated by `make indexes`. -->
# Journal

Each entry records one design decision: the problem, the options with their measurements, and what failed. An entry
describes the code of its time, in the vocabulary of its time, and a later entry may replace its decision. The
[architecture](../docs/design/architecture.md) describes the current design. [Single bugs](bugs/README.md) have their own list.

- [Groups that did not recover from a restore](abandoned-memberships.md)
- [One thread per role, with all I/O outside](actors.md)
- [A rejected admin call must stay rejected](admin-tickets.md)
- [Coalescing at the host agent](agent-coalescing.md)
- [Append responses on the data lane](append-response-lane.md)
- [A leader that reads its mailbox during a flood](apply-slices.md)
- [The asyncio elector separates a term's work from its cleanup](asyncio-terms.md)
- [Open issues of the clients: what was tried](attempts-clients.md)
- [Open issues of the `fast` policy: what was tried](attempts-fast.md)
- [Attempts at the open issues of the fences](attempts-fences.md)
- [Attempts at the open issues of flow control](attempts-flow.md)
- [Attempts at the open issues of the history](attempts-history.md)
- [Known issues of recovery that stay open](attempts-recovery.md)
- [Attempts at open issues of sessions and waiters](attempts-sessions.md)
- [Election sets with bad instances](bad-electors.md)
- [Baseline](baseline.md)
- [Pacing batches, and the distance to the null pipeline](batch-pacing.md)
- [Requests that need a newer server](capabilities.md)
- [Rotating certificates without a restart](certificate-rotation.md)
- [A cheaper apply](cheaper-apply.md)
- [One set of conformance scenarios for every client](client-conformance.md)
- [The client is a state machine plus a thin driver](client-core-and-driver.md)
- [The cost of renewals and sparse requests, and the tail at peak](client-cost-and-tail.md)
- [Datagrams between clients and gateways](client-datagrams.md)
- [Client metrics and traces](client-telemetry.md)
- [What the client does when an outcome is unknown](client-uncertain-outcomes.md)
- [Ending a command before its lock's deadline](command-supervision.md)
- [Shortening the commit cycle](commit-cycle.md)
- [Finding the most contended lock](contended-locks.md)
- [What the safety fixes cost on the main job](cost-of-the-safety-fixes.md)
- [A request that only queues starts no log write](deferred-waiters.md)
- [Delayed calls and floods](delayed-calls-and-floods.md)
- [Checking the delegation rules](delegation-checks.md)
- [The dev cluster and its WAN emulator](dev-cluster.md)
- [Direct log writes, and a check that cost a disk write](direct-log-writes.md)
- [Disjoint token ranges](disjoint-token-ranges.md)
- [Proving that a disk is current](disk-marker.md)
- [Taking the apply and a hop out of the commit cycle](early-replies.md)
- [Election sets](election-sets.md)
- [End-to-end findings](end-to-end-findings.md)
- [Event loops with their own threads: built and rejected](event-loops.md)
- [Expected failures that match their cause](expected-failures-by-cause.md)
- [Expiry across leader changes](expiry-across-terms.md)
- [The slowest acquire after a server fails](failover-time.md)
- [The waits of a failover](failover-waits.md)
- [The fast policy](fast-policy.md)
- [Fences for shared locks and permits](fences-for-modes.md)
- [The fencing quorum](fencing-quorum.md)
- [Figures before 0.7.0](figures-before-0-7-0.md)
- [The figures before they became one table](figures-before-one-table.md)
- [The figures of 0.7.0](figures-of-0-7-0.md)
- [`init --first-cluster` omits the wait, and looks for an earlier cluster](first-cluster.md)
- [The fleet against 578a659, on an otherwise idle cluster](fleet-series.md)
- [One flow controller](flow-control.md)
- [Fixtures of released formats](format-fixtures.md)
- [Nodes store and forward every revocation, and only a local file undoes one](forwarded-revocations.md)
- [Emptying a gateway that stalls](gateway-lag.md)
- [State per batch in the gateway's router](gateway-router.md)
- [Client sockets at the gateway](gateway-sockets.md)
- [Recovering the global log without the operator's memory](global-log-recovery.md)
- [The global state machine](global-state-machine.md)
- [A history of grants that costs the loop one append](grant-history.md)
- [Growing to ten times the peak under load](growth-under-load.md)
- [The history checker](history-checker.md)
- [Holders in a second lost region](holders-in-a-second-lost-region.md)
- [The host agent](host-agent.md)
- [gRPC and HTTP/JSON over a protocol that assumes a stateful client](http-adapter.md)
- [Planning only what has changed, and waves of crashes](incremental-planner.md)
- [An independent check of the electors, the fences and `status`](independent-check-of-clients-and-fences.md)
- [An independent check of the promises](independent-check.md)
- [An independent model-run check of `init`, second logs and token ranges](init-and-token-ranges-check.md)
- [The Java and Python clients](java-and-python-clients.md)
- [Adapters for Java's Lock, Spring Integration and ShedLock](jvm-adapters.md)
- [A lock for client-go's leader election](kubernetes-lock.md)
- [Machine IDs and keys in a pod](kubernetes-machine-ids.md)
- [Packaging: Kubernetes, systemd and the test server](kubernetes.md)
- [Choosing a leader under load](leader-choice.md)
- [What a replica's thread should not do](leader-thread.md)
- [Lease acceptors](lease-acceptors.md)
- [The cost of an idle cluster and of light traffic](light-load.md)
- [Known issues that became limits of the fault model](limits-without-a-fix.md)
- [A load generator that checks every run](load-generator.md)
- [An independent check of the rebuilt lock table](lock-table-independent-check.md)
- [Rebuilding the lock table as format 6](lock-table-rebuild.md)
- [The lock table](lock-table.md)
- [A group that is initialized twice](log-registration.md)
- [Loopback figures against 578a659](loopback-comparison.md)
- [A loss goes to listeners on one thread](loss-listeners.md)
- [Slow and lossy links between regions](lossy-links.md)
- [Recovery by a majority](majority-recovery.md)
- [Letting the operator choose when an upgrade becomes irreversible](manual-upgrades.md)
- [65,536 namespaces](many-namespaces.md)
- [Mass expiry: probes, reclaim rate, elections first](mass-expiry.md)
- [Metrics without a cost per request](metrics-from-status.md)
- [`meridian lock --min-hold` leaves the hold to the service](minimum-hold-in-clients.md)
- [Nodes with different max_clock_drift](mixed-clock-drift.md)
- [Monitoring that reports outages](monitoring.md)
- [Moves: unfreezing, and many at once](move-unfreeze-and-batches.md)
- [Six mutations are detected by unit tests](mutations-without-a-scenario.md)
- [Fencing MySQL and logs](mysql-and-log-fences.md)
- [One command that replaces a machine](node-replace.md)
- [The gRPC and HTTP adapter only answers offers](offers-in-the-adapter.md)
- [Peers before 0.6.0 are rejected](oldest-peer-release.md)
- [One way to start a cluster](one-bootstrap.md)
- [One mutual exclusion checker, and one benchmark harness](one-checker-and-harness.md)
- [`status` reports a blocked recovery once](one-entry-for-a-blocked-recovery.md)
- [The paths other than acquire and release](other-paths.md)
- [Throughput and isolation in an overloaded group](overload-isolation.md)
- [Overload: refuse in the client](overload.md)
- [Why overloaded benchmarks lost grants](overloaded-benchmarks.md)
- [Reading datagrams when a batch is due: built and rejected](paced-datagram-reads.md)
- [Moves that do not disturb their neighbors](paced-moves.md)
- [Reading datagrams once for each batch, and what limits the sparse path](paced-reads.md)
- [Packets in an overloaded region](packets-in-overload.md)
- [The leader's passes in a mass expiry](passes-in-a-mass-expiry.md)
- [Liveness and relaying on peer links](peer-link-liveness.md)
- [The write path between nodes](peer-write-path.md)
- [The CPU of a pipelined operation](pipelined-throughput.md)
- [The PostgreSQL fence uses one fixed table](postgres-fence-fixed-table.md)
- [Fencing in PostgreSQL](postgres-fencing.md)
- [The Raft driver](raft-driver.md)
- [Random seeds before the release](random-seeds-before-the-release.md)
- [Renewals and releases are exempt from the rate limit](rate-limit-exemption.md)
- [Reconnect storms](reconnect-storms.md)
- [Recovering by recorded machines](recorded-machines.md)
- [An independent check of recovery by recorded machines](recovery-check.md)
- [Which recoveries are impossible](recovery-limits.md)
- [Fencing in Redis and Valkey](redis-fence.md)
- [A rejoin keeps the member ID](rejoin-without-new-id.md)
- [The independent check of 0.7.0](release-check-0-7-0.md)
- [Releases and local clients under remote overload](releases-in-overload.md)
- [Release numbers](releases.md)
- [The wrong answers and security faults that remain](remaining-safety-issues.md)
- [The cost of renewals and of many namespaces](renewal-cost.md)
- [Renewals in an overloaded group](renewals-in-overload.md)
- [A replaced store gives way, and an earlier log stops nobody](replaced-stores.md)
- [Residual validity, and TTLs that outlast the lease](residual-validity.md)
- [Two restores that gave two holders](restored-markers-and-memberships.md)
- [Which recovery issues became limits](review-of-recovery-limits.md)
- [Fencing an S3-compatible store](s3-fence.md)
- [Safety review of the servers and the client core](safety-review.md)
- [Scenarios, and what they changed in renewals, planned stops and moves](scenarios.md)
- [A node counts the voters of its own file before it follows a log](second-global-log.md)
- [Assigning and activating secondaries](secondary-assignment.md)
- [Copying remote sessions to a secondary](secondary-copy.md)
- [Two scenarios fail in seeds that the suite does not run](seeds-beyond-the-suite.md)
- [The segment log](segment-log.md)
- [Runs on separate machines](separate-machines.md)
- [A server's memory](server-memory.md)
- [Fencing HTTP and gRPC services](service-fence.md)
- [Sessions attach to a namespace, and request IDs only rise](sessions-per-namespace.md)
- [Several groups per server, and placement by load](several-groups-per-server.md)
- [One connection for both directions](shared-connections.md)
- [Shared locks and permits](shared-locks-and-permits.md)
- [Checking availability during faults, and safety under operator mistakes](simulated-outages-and-mistakes.md)
- [Bugs that the simulator found](simulator-findings.md)
- [The simulator and its mutation run](simulator.md)
- [Where a sparse acquire's time goes](sparse-path.md)
- [The speed changes against 0.7.0 and the baseline](speed-against-0-7-0.md)
- [Revocations that commit late](stale-revocations.md)
- [A standard CRL for gRPC and HTTP callers](standard-crl.md)
- [Standby connections](standby-connections.md)
- [Listings and takeovers on the status page](status-page-listings.md)
- [Host affinity, steering and leader placement](steering.md)
- [Snapshots and moves in bounded memory](streamed-snapshots.md)
- [The tail at high rates](tail-latency.md)
- [`fast-takeover` at full size](takeover-at-full-size.md)
- [Takeovers during maintenance](takeover-during-maintenance.md)
- [One meaning each for "fence" and "history"](terms-of-recovery.md)
- [Test tiers, and suites in lanes](test-lanes.md)
- [A test that forbids elections, on a busy machine](tests-on-busy-machines.md)
- [Where the time goes after the safety fixes](time-after-the-safety-fixes.md)
- [Where the time goes after the speed changes](time-after-the-speed-changes.md)
- [The timer slack of Go's threads](timer-slack.md)
- [An independent check of the trust set and the wait for revocations](trust-set-check.md)
- [One trust set, and no request before a peer's revocation list](trust-set.md)
- [Policies in a cluster that grows](two-regions.md)
- [The TypeScript client's clock and callbacks](typescript-client.md)
- [The PostgreSQL fence for TypeScript](typescript-postgres-fence.md)
- [A regional log that may have lost commits](unproven-history.md)
- [Replacing the private vocabulary](vocabulary.md)
- [Frozen waiters, and remote waiters that time out](waiter-liveness.md)
- [Calls wait for an owner without polling](waiting-for-an-owner.md)
- [Waits that a move restarted or could not serve](waits-across-moves.md)
- [Watches](watches.md)
- [Where the time goes at full size](where-the-time-goes.md)
- [A log window from the leader's speed](window-by-service-time.md)
- [Flow control that uses an idle leader](work-conserving-flow-control.md)
- [A ReplicaSet and a Secret for each node](workload-per-node.md)
- [Making the write path fast](write-path-speed.md)
- [Sparse writes overtake bulk ones at the leader](write-queue.md)
