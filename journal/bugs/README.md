<!-- Generated by `make indexes`. -->
# Journal of bugs

Each entry records one bug: how it showed, its cause, and the fixes that were tried. The
[known issues](../../docs/known-issues/README.md) list those that are still open.

- [A session that was left to expire lost its release on exit](abandoned-sessions-were-unbound.md)
- [Reports of abandoned calls skipped live waiters](abandonment-skipped-live-waiters.md)
- [A move that its destination had stalled blamed the global leader](aborted-move-named-the-wrong-cause.md)
- [Voters that had not joined endorsed a second global log](abstentions-endorsed-a-second-log.md)
- [Restarts elsewhere stopped a healthy region](acceptors-after-restarts.md)
- [A namespace was deleted without a `requested` audit line](action-audited-as-prepared.md)
- [An activation lowered the recorded renewals](activation-lowered-recorded-renewals.md)
- [Two workers when an adapter's process shuts down](adapters-at-shutdown.md)
- [Adapters broke their frameworks' contracts](adapters-broke-their-frameworks-contracts.md)
- [The advice for a group with two leaders did not end the outage](advice-for-two-leaders.md)
- [SIGHUP ended the host agent](agent-exited-on-sighup.md)
- [One process's listings cost its neighbor behind the agent its locks](agent-neighbor-delayed-renewals.md)
- [Behind the agent, a busy watcher lost its own locks](agent-queued-every-watch-state.md)
- [A dead waiter got a lock 1.25 s after it was last heard](answered-probe-gave-another-lock.md)
- [A task from a callback of the event loop outlived its term](asyncio-callback-tasks-outlived-their-term.md)
- [An asyncio task could outlive its term](asyncio-tasks-outlived-their-term.md)
- [`attest stopped` failed while a witness ran 0.5.0](attestation-beside-an-old-witness.md)
- [A rejected attestation advised a useless repetition](attestation-during-an-upgrade.md)
- [An attestation expired between two rounds](attestation-expired-between-rounds.md)
- [An administrator of one namespace could fill the data volume](audit-log-fills-the-volume.md)
- [A backup or a restore silently changed the directory](backup-and-restore-changed-the-directory.md)
- [The simulator's balance check rejected an operator's moves](balance-check-and-moved-elections.md)
- [A `fast` move that could not start its copy ended the secondary](blocked-fast-move-ended-the-secondary.md)
- [Log readers that stall or exit](blocked-service-logs.md)
- [A bounded scan could postpone expiries indefinitely](bounded-scan-postponed-expiries.md)
- [Busy `fast` tables started all their whole copies in one step](busy-tables-started-all-whole-copies-at-once.md)
- [Calls to a frozen namespace never returned](calls-to-a-frozen-namespace.md)
- [Calls hung while a restored group lacked their table](calls-to-a-missing-table.md)
- [A cancellation that omitted locks left them held](cancel-with-one-name.md)
- [`CANCELED` meant both an ended acquisition and a reset stream](canceled-has-two-meanings.md)
- [A session that canceled overlapping permits starved a writer](canceled-permits-starved-a-writer.md)
- [A restart of the host agent ended its clients' electors](changed-identity-ended-electors.md)
- [A changed repetition of an acquisition stopped its group](changed-repetition-stopped-a-group.md)
- [The chart's markers broke restricted namespaces and upgrades](chart-default-and-marker-upgrade.md)
- [The chart ignored an empty backup file](chart-ignored-an-empty-backup.md)
- [The chart failed for a role that could not get its namespace](chart-needed-the-namespace.md)
- [Clients accepted revoked gateways](clients-forget-revocations.md)
- [Three clients compared only a gateway's own serial number](clients-ignore-revocation-issuers.md)
- [Two tombstones with one key made replicas diverge](colliding-tombstones-diverged-replicas.md)
- [A command that sends SIGINT to its own process group interrupts the calling script](command-interrupts-its-calling-script.md)
- [The command of `meridian lock` worked under the next grant](command-kill-depends-on-nothing.md)
- [An oversized compressed request got a retryable error](compressed-request-limit.md)
- [A conversion in place freed pages that it read again](conversion-freed-a-needed-page.md)
- [A frozen namespace did not renew HTTP sessions from 0.6.0](converted-http-sessions-lost-in-a-move.md)
- [The traffic to a secondary grew with queues and namespaces](copy-traffic-grew-with-queues-and-namespaces.md)
- [Corrupt snapshots in transfers](corrupt-snapshot-transfers.md)
- [A leader change hid a crashed election set](crashed-set-forgotten.md)
- [The elections of crashed instances counted toward a set's limits](crashed-set-rejects-new-instances.md)
- [Creating and deleting namespaces moved the tokens ahead of the wall clock](creations-outran-the-token-clock.md)
- [Revoking a cross-signed copy of a root also revoked that root](cross-signed-root.md)
- [A cut-off gateway kept its clients until they lost their locks](cut-off-gateway-kept-its-clients.md)
- [The write that found a damaged page was dropped](damage-dropped-the-write-in-progress.md)
- [`init` accepted a damaged or foreign backup](damaged-backup.md)
- [A damaged store of another member](damaged-foreign-store.md)
- [One damaged page deleted all histories of a replica](damaged-page-deleted-a-history-file.md)
- [A damaged root page hid a replica's whole history](damaged-root-page-hid-a-history.md)
- [A cut link while the best relays are down](dead-relay-candidates.md)
- [Dead and abandoned waiters blocked locks](dead-waiters-block-locks.md)
- [Delay spikes reorder live waiters](delay-spikes-reorder-waiters.md)
- [A waiter's delayed request got a grant after its session had ended](delayed-repetition-got-a-second-grant.md)
- [After a stalled secondary, the history omitted a held grant without a gap](deleted-spill-hid-a-held-grant.md)
- [Store files that are deleted under a running node](deleted-store-files.md)
- [Wrong outcomes of `namespace delete`](deletion-outcomes.md)
- [`init --destroyed` accepted a node that was running](destroyed-nodes-were-not-contacted.md)
- [A direct write could go unsynced](direct-writes-without-a-sync.md)
- [A task that `asyncio.Task` built outlived its term](directly-built-tasks-outlived-their-term.md)
- [The disconnections of many sessions shared one step](disconnections-shared-one-step.md)
- [A distant HTTP waiter with calls at two gateways is skipped](distant-waiter-at-two-gateways.md)
- [A dominant identity starved its own clients in other regions](dominant-identity-starved-its-remote-clients.md)
- [Node status named an unreadable namespace](dominant-namespace-disclosed.md)
- [A recovery never ends after a downgrade of every voter (open)](downgrade-during-a-recovery.md)
- [A dropped list of changes delayed all local calls](dropped-list-delayed-all-local-calls.md)
- [One duplicate hardware ID gave two holders](duplicate-hardware-id.md)
- [The answer to an earlier request finished the standby probe](earlier-answer-finished-the-probe.md)
- [A history from release 0.7.0 accepted another cluster's cursor](earlier-history-accepted-a-foreign-cursor.md)
- [ABANDON_SESSION could shorten a holder's time to stop](early-abandonment.md)
- [A leader applied an entry without its data](early-apply-of-no-data.md)
- [Membership commands succeeded too early](early-membership-success.md)
- [`meridian elect` won each term and gave it up, if its stop timeout exceeded the lease](elect-accepted-a-stop-timeout-above-the-lease.md)
- [`meridian elect --ttl 1s` lost a distant term at once](elect-lost-a-short-term-at-once.md)
- [`meridian elect` resigned before its terminal had ended](elect-resigned-before-its-terminal-ended.md)
- [`meridian elect` resigned before its reader had seen the end of stdout](elect-resigned-before-the-end-of-stdout.md)
- [`meridian elect` kept its election when its output was blocked or closed](elect-with-broken-output.md)
- [Every member sent its list of elections to each slow new leader](election-list-uploads.md)
- [After a namespace move, a live election set had "no members"](election-move-rejected-after-a-namespace-move.md)
- [Dead or abandoned work kept its election](elections-held-by-dead-work.md)
- [Empty events kept a client on a slow uplink until its lock expired](empty-events-delayed-a-failover.md)
- [Races in the end-to-end tests](end-to-end-test-races.md)
- [One ended session made a call's other renewals wait for the disks](ended-session-blocked-other-renewals.md)
- [A closed or expired session took its lock again](ended-sessions-revive.md)
- [Copies on machines with the original's hardware ID give two holders](equal-hardware-ids.md)
- [A history omitted a holder whose start was estimated](estimated-start-left-its-gap.md)
- [A session that was reported as expired was alive again](expired-session-revives.md)
- [A wave of expiries let a dead waiter get locks](expiry-wave-granted-to-a-dead-waiter.md)
- [A failed acquisition left its minimum hold](failed-acquisition-left-its-hold.md)
- [A client stayed on a cut-off gateway after two failed redirects](failed-redirects-were-repeated-too-late.md)
- [A stopping gateway failed calls whose writes were applied later](failed-write-applied-after-a-shutdown.md)
- [One false attestation gives two holders during a global recovery](false-attestation-in-a-recovery.md)
- [False gaps made clients repeat all of their waiters](false-gaps-repeated-all-waiters.md)
- [`lock` warned of a process that had not survived SIGKILL](false-sigkill-warning.md)
- [Behind a load balancer, a cut-off gateway ended `fast` holders](fast-holders-behind-a-load-balancer.md)
- [A `fast` move over a slow link ended local holders](fast-move-over-a-slow-link-ended-holders.md)
- [A `fast` takeover repeated the wait of a recent move](fast-takeover-repeated-the-wait-of-a-move.md)
- [The `fast` policy ended remote holders after a change of the policy or the lease](fast-validities-did-not-follow-the-lease.md)
- [A remote fast session outlasted the wait of a global recovery](fast-validity-outlasted-a-recovery.md)
- [The fence ignored a table that had marks](fence-ignored-a-table-with-marks.md)
- [The Go fence failed for a role without PL/pgSQL](fence-needed-plpgsql.md)
- [A role with no right on the fence stopped all fenced writes](fence-stopped-by-another-role.md)
- [The fences failed on ordinary PostgreSQL set-ups](fences-on-ordinary-postgres-setups.md)
- [A flood on many ordinary connections delayed every identity](flood-on-ordinary-connections.md)
- [A flood of sessions displaced other identities' tombstones](floods-displaced-tombstones.md)
- [Floods outside flow control ended other identities' locks](floods-outside-flow-control.md)
- [A forced release denied its own effect](forced-release-denied-its-effect.md)
- [A forced release was mistaken for a repetition](forced-release-mistaken-for-a-repetition.md)
- [A forced release after a move reported "not held"](forced-release-reported-not-held.md)
- [A history accepted the cursor of another](foreign-history-cursor.md)
- [A recovery forgot an unlisted node](forgotten-unlisted-nodes.md)
- [Replicas with their first images proved an outdated log](founders-proved-an-outdated-image.md)
- [A takeover's gap started at the last grant](gap-started-at-the-last-grant.md)
- [One lost event made a session repeat all of its waiters at once](gaps-repeated-all-waiters-at-once.md)
- [Gateways follow a replaced replica](gateways-follow-a-replaced-replica.md)
- [A global recovery ignored the recorded machines](global-recovery-ignored-recorded-machines.md)
- [A close kept the hold of a Go grant that was never returned](go-close-kept-an-undelivered-hold.md)
- [After `runtime.Goexit` in `Lead`, the term stayed valid until its release](goexit-kept-the-term-valid.md)
- [A group that was added during a manual upgrade removed the way back](group-added-during-a-manual-upgrade.md)
- [`group remove` dropped acceptors that a takeover still needed](group-removal-drops-acceptors.md)
- [Process groups beyond the descriptor limit outlived their lock](groups-beyond-the-descriptor-limit.md)
- [Groups on the same machines blocked each other's succession](groups-blocked-each-others-succession.md)
- [The gRPC fence ignored streams, and blamed callers for their handlers' errors](grpc-fence-streams-and-handler-errors.md)
- [An HTTP Acquire was answered CANCELED, and took the lock](half-closed-call-reported-canceled.md)
- [Beside release 0.6.0, a restarted node accepted a revoked certificate](handshake-of-0-6-0-counted-as-a-revocation-list.md)
- [The Helm chart stopped a second server, and rejected a large backup](helm-rollout-with-a-pod-down.md)
- [One history's reader or secondary failed the others](histories-affected-their-neighbors.md)
- [A history accepted another cluster's cursor, and times in the future](history-answered-foreign-queries.md)
- [Histories were deleted by one clock, or by outdated limits](history-deleted-too-early.md)
- [A history denied its grants after a revert](history-denied-grants-after-a-revert.md)
- [The history's file could stop a server, or list two holders](history-file-stopped-servers.md)
- [Planned moves ended live holders](holders-lost-in-moves.md)
- [Minimum holds and missed turns changed the order of a queue](holds-and-turns-changed-the-queue-order.md)
- [A flood of small HTTP calls ended other identities' locks](http-calls-fill-the-run-queue.md)
- [HTTP bodies that are slow to decode ended other identities' locks](http-decoding-starves-a-node.md)
- [Behind a common middleware, a paused HTTP holder blocked its successor](http-fence-behind-a-wrapped-writer.md)
- [One HTTP instance ended the locks of its identity's others](http-renewal-reserve.md)
- [A hung leader kept its followers for a second](hung-leader-repeated-its-heartbeats.md)
- [Hung preparations left small sets without a leader](hung-preparations-in-small-sets.md)
- [Hung preparations left elections without a leader](hung-preparations.md)
- [A gateway whose router hung kept its clients](hung-router-kept-its-clients.md)
- [A broken audit log was reported only at the next action](idle-audit-log-reported-no-failure.md)
- [An idle prefix watch reported neither a change nor `stale`](idle-prefix-watch-not-stale.md)
- [An ignored SIGINT cancelled `--min-hold`](ignored-interrupt-cancelled-min-hold.md)
- [Ctrl-C killed a command whose caller ignored SIGINT](ignored-interrupt-killed-the-command.md)
- [A locked command cannot read the terminal in a command substitution](ignored-sigttin.md)
- [Images from before the first start omitted the wait](images-of-a-first-cluster.md)
- [With inherited open files, process groups outlived their lock](inherited-descriptors-hid-process-groups.md)
- [`init --first-cluster` missed the markers of an erased cluster](init-missed-the-markers-of-the-unit.md)
- [Intermediates that expired without an alert](intermediate-expiry.md)
- [Intermittent failures of the clients' tests](intermittent-client-tests.md)
- [Intermittent failures of the expected failures and the rehearsal](intermittent-expected-failures.md)
- [Intermittent failures of the unit tests](intermittent-unit-tests.md)
- [Ctrl-C is lost after a locked command has ended](interrupt-after-the-command.md)
- [Invalid arguments left requests that were repeated indefinitely](invalid-names-leak-cancellations.md)
- [Invented handles delay another session's first renewal on a connection](invented-handles-delay-a-renewal.md)
- [An isolated owner gave its elections to instances of a lower rank](isolated-owner-ignored-ranks.md)
- [A cut-off region called other regions' takeovers blocked](isolated-region-called-takeovers-blocked.md)
- [Java accepted more `onEnd` stages than could start in time](java-accepted-too-many-end-stages.md)
- [A blocked log kept a Java election held](java-blocked-log.md)
- [A Java close freed locks before their `onEnd` stages had started](java-close-preceded-its-notices.md)
- [A Java driver exited without a report](java-driver-exited-without-a-report.md)
- [Java's `onEnd` stages were late below their limit](java-end-stages-started-too-slowly.md)
- [Timed-out Java acquisitions stayed queued](java-futures-not-withdrawn.md)
- [Java's interruption of a lost campaign waited for the application's stages](java-interruption-behind-stages.md)
- [At the thread limit, slow reads delayed Java's other interruptions](java-interruptions-behind-slow-reads.md)
- [In an isolated region, Java's loss notices followed the next grant](java-lead-time-in-isolation.md)
- [A Java client never reconnected after its thread limit](java-reconnect-at-thread-limit.md)
- [Repeated `onEnd` calls on one Java grant bypassed the limit](java-repeated-on-end-was-not-counted.md)
- [A stack overflow in `isValid()` ended every grant of a Java client](java-stack-overflow.md)
- [Java leaders were told of a loss late, or never](java-stop-notices.md)
- [With a stop timeout of 0, a Java close freed a running holder's lock](java-zero-stop-timeout-freed-a-running-lock.md)
- [A replica that never caught up](lagging-replicas.md)
- [A large drift bound terminated commands without any fault](large-drift-ended-commands.md)
- [A large frame on a slow link looked like a frozen gateway](large-frames-looked-like-a-frozen-gateway.md)
- [Idle connections excluded every client when exactly one descriptor was free](last-free-descriptor.md)
- [A pipelined flood gets its rejections late](late-rejections-of-pipelined-floods.md)
- [A replacement that had yielded did not lead again](late-stop-of-a-restored-replica.md)
- [Watches named former leaders as current](late-watches-not-stale.md)
- [Later waiters pass one that must outlast an unknown hold](later-waiters-pass-a-deferred-one.md)
- [A global election restarted the wait after an attestation](leader-change-after-an-attestation.md)
- [A leader had no limit on watches](leader-had-no-limit-on-watches.md)
- [A leader with a bad link never handed over](leader-with-a-bad-link-stayed.md)
- [The status page named no leaderless election](leaderless-elections-had-no-names.md)
- [`group add` fired `MeridianLeaseRunningOut`](lease-alert-after-group-add.md)
- [Where Meridian promises less than its requirements](limits-of-the-promises.md)
- [A list change discarded the Go elector's standbys](list-change-discards-standbys.md)
- [Live clients lost their locks](live-clients-lose-locks.md)
- [Local calls of a `fast` namespace waited for a lost secondary](local-calls-waited-for-the-secondary.md)
- [Locks are dropped after reboots, although every running disk has them](locks-dropped-after-reboots.md)
- [Locks passed on before their work had stopped](locks-passed-on-before-the-work-stopped.md)
- [The log fence could not check one record against two locks](log-fence-with-two-locks.md)
- [The log window left a shared group's leader idle](log-window-idled-the-leader.md)
- [After a brief overload, flow control throttled a load that the group could carry](log-window-on-a-lossy-link.md)
- [Long queues stalled a group](long-queues-stalled-a-group.md)
- [A waiter with a long TTL missed a free lock for a minute](long-waiter-missed-a-free-lock.md)
- [Tests that excused too much](loosened-tests.md)
- [`meridian lock` reported a command that it had not started as terminated](loss-before-the-command.md)
- [A lock that was lost during `--min-hold` let its job run twice, silently](loss-during-min-hold.md)
- [Two lost regions blocked the replacement of a node](lost-regions-blocked-a-replacement.md)
- [A lowered drift bound that did not apply](lowered-clock-drift.md)
- [Clients searched for a lowered maximum TTL at each acquisition](lowered-maximum-ttl-was-searched.md)
- [Many election sets stalled a group](many-election-sets-stalled-a-group.md)
- [Undoing a migration gave two holders](marker-expiry.md)
- [Undoing a migration from 0.5.0 gave two holders](markers-without-expiry.md)
- [A mass expiry on a slow link replaced the leader, and ended live holders](mass-expiry-after-a-stall-replaced-the-leader.md)
- [Thousands of campaign threads learned of a loss after their successors had started](mass-loss-of-campaign-threads.md)
- [The notices of a mass loss used the margin for clock drift](mass-loss-used-the-drift-margin.md)
- [`member remove` returned while the node still voted](member-removal-returned-early.md)
- [A job that died of SIGINT ran twice despite `--min-hold`](min-hold-after-sigint.md)
- [A rejection understated the rest of a minimum hold](minimum-hold-remainder.md)
- [One node that was initialized by mistake stopped every healthy voter](misinitialized-voter.md)
- [`status` and the page misled in six ordinary situations](misleading-lock-diagnoses.md)
- [A group that missed a global recovery ignored lost minimum holds](missed-recovery-lost-a-minimum-hold.md)
- [A mistyped group left a region without fault tolerance](mistyped-group-passed-init.md)
- [Two rollback seeds that had stopped failing without a diagnosis](mixed-image-seeds.md)
- [After a move, deleted records showed as `not_replicated`](move-hid-the-cause-of-a-gap.md)
- [The move of a pending table did not start](move-of-a-pending-table-never-started.md)
- [A move timed out just after a recovery](move-timeout-after-a-recovery.md)
- [A move to a successor that failed at once had a misleading error](move-to-a-failed-successor.md)
- [A move to a 0.5.0 group after a restore gave two holders](move-to-an-old-group-after-a-restore.md)
- [A step back of the wall clocks stopped moves](moves-after-a-clock-setback.md)
- [A multi-lock acquisition with a backoff starved on a slow link](multi-lock-retry-starves.md)
- [A multi-lock waiter that froze after one probe blocked a free lock](multi-lock-waiter-frozen-after-probe.md)
- [The MySQL fence could end before its transaction](mysql-fence-ended-before-its-transaction.md)
- [The MySQL fence trusted a server that loses marks, and blocked valid readers](mysql-fence-lost-marks-and-blocked-readers.md)
- [The MySQL fence trusted a restore in progress](mysql-fence-trusted-a-restore-in-progress.md)
- [A promoted MySQL replica recorded itself as the origin of the marks](mysql-replica-adopted-the-marks.md)
- [A holder near its owner did not outlast four fifths of its TTL](near-holder-renewed-too-late.md)
- [Nested `meridian lock` commands lost Ctrl-C, and stopped in a pipeline](nested-lock-lost-the-terminal.md)
- [A new election set that crashes with its group's leader is never reported](new-election-set-crashes-with-the-leader.md)
- [A new era confirmed expiries while the old one still acknowledged](new-era-confirmed-expiries.md)
- [A new leader checked every session in one tick](new-leader-checked-every-session-in-one-tick.md)
- [A new leader resent a whole `fast` table](new-leader-resent-a-whole-table.md)
- [node replace acted before it checked its right](node-replace-acted-without-its-right.md)
- [A node that had missed a restore blocked its group](nodes-that-missed-a-restore.md)
- [Old voters returned beside a restored cluster](old-voters-after-restore.md)
- [One entry activated every copy](one-entry-activated-every-copy.md)
- [One entry could change any number of records](one-entry-changed-unbounded-records.md)
- [One group's return ended every region's locks](one-group-restarted-the-global-log.md)
- [One identity could fill the audit log, and block every operator](one-identity-filled-the-audit-log.md)
- [One expired gateway behind a load balancer ended electors](one-rejected-gateway-ended-waits.md)
- [One sender could take all of a shared limit](one-sender-took-a-shared-limit.md)
- [A one-way cut of the owner ended remote `fast` holders](one-way-cut-ended-remote-fast-holders.md)
- [Late takeovers after a one-way cut](one-way-cuts.md)
- [1,024 open gRPC calls blocked the renewals on their connection](open-calls-blocked-renewals.md)
- [The order book example failed over in 3.2 s instead of 12 ms](orderbook-example-waited-for-expiry.md)
- [An outdated group beside a new global log](outdated-group-beside-a-new-global-log.md)
- [An init with an outdated file ended every lock, or gave two holders](outdated-init-started-a-second-log.md)
- [A paged backup above the namespace limit](paged-backup-above-the-limit.md)
- [A pager after `meridian lock` stops the job](pager-stops-the-lock-holder.md)
- [A surviving leader delayed a recovery](partial-power-failure.md)
- [A reload that was applied, but logged as ignored](partly-failed-reload.md)
- [A paused conversion deleted new records, and kept older ones](paused-conversion-deleted-new-records.md)
- [A paused conversion kept only 16 MiB of new records](paused-conversion-kept-16-mib.md)
- [A paused conversion lost a history](paused-conversion-lost-a-history.md)
- [A paused leader let a later waiter pass a live one](paused-leader-suspended-a-live-waiter.md)
- [A paused node still served requests](paused-nodes-served-requests.md)
- [A PING replaced the directory position of a test vector](ping-replaced-the-position-of-a-vector.md)
- [A group of release 0.6.0 resumed with an empty table, and a pinned source lost its holders](pinned-source-and-unupgraded-resumption.md)
- [An HTTP/1.1 client that had exited kept its locks](pipelined-wait-after-exit.md)
- [A restore waited twice if its backup awaited the placeholder group](placeholder-in-a-backup.md)
- [A planned stop of a gateway skips its live HTTP waiters](planned-stop-skips-http-waiters.md)
- [Pods that are recreated on other machines lose their locks, and elect no leader](pods-on-other-machines.md)
- [A change of policy gave a dead holder a full TTL again](policy-change-prolonged-a-dead-holder.md)
- [An election poll could name another identity's session](poll-names-foreign-session.md)
- [A connection pool could not open more than 1,024 watches or waiting acquisitions](pooled-http-calls-were-rejected.md)
- [The PostgreSQL fence trusted a promoted standby and any owner, and waited forever for a paused holder](postgres-fence-promotion-owner-and-pause.md)
- [A power failure during a rejoin needed an attestation](power-failure-during-a-rejoin.md)
- [A prefix watch never started on a slow link](prefix-watch-never-starts.md)
- [The command line of 0.5.0 reported an aborted deletion as done](previous-cli-reports-aborted-deletion.md)
- [A move's source renewed a session that was closed at the next owner](previous-owner-renewed-a-closed-session.md)
- [A previous owner reported a live session as expired](previous-owner-reports-expiry.md)
- [`Proclaim` succeeded after `runtime.Goexit` had ended the term](proclaim-after-goexit.md)
- [After 257 deletions, every new namespace delayed minimum holds](pruned-tombstones-delayed-minimum-holds.md)
- [Pushed states kept a stalled watch current](pushed-input-kept-watches-current.md)
- [Bursts of Python campaigns and terms blocked the renewals](python-bursts-block-renewals.md)
- [A lost asyncio campaign kept working after a library discarded its cancellation](python-cancellation-discarded-by-libraries.md)
- [A Python close freed the lock of a `with` block that still ran](python-close-freed-a-running-block.md)
- [A close in a disguised Python signal handler freed the lock of the interrupted work](python-close-in-a-disguised-handler.md)
- [The blocking Python `connect` hung at exit, and can leak its thread](python-connect-at-exit-or-interrupt.md)
- [An asyncio campaign missed the loss of its term](python-discarded-cancellation.md)
- [The Python fence accepted a stale token under a name of type `bytes`](python-fence-bytes-name.md)
- [A forked asyncio child freed its parent's locks](python-fork-closes-parent-session.md)
- [A program with the blocking Python client never exited](python-hang-at-exit.md)
- [Thousands of idle Python threads starved the renewals](python-idle-threads-starve-renewals.md)
- [A KeyboardInterrupt dropped an update of a blocking Python watch](python-interrupted-watch-read.md)
- [The cleanup and the workers of a lost asyncio campaign outlive its term](python-lost-campaign-workers.md)
- [Python reported a mass loss after the successor of a `fast` takeover](python-mass-loss-in-a-fast-takeover.md)
- [Under gevent and eventlet, a signal handler's close freed the lock of a waiting block](python-signal-close-freed-a-waiting-block.md)
- [Under gevent and eventlet, a signal handler's close freed a greenlet's lock](python-signal-close-in-a-greenlet.md)
- [Under gevent and eventlet, a signal handler's close failed in an idle process](python-signal-close-in-an-idle-process.md)
- [A signal handler's close freed the lock of work without a `with` block](python-signal-close-without-a-block.md)
- [The blocking Python client hung in signal handlers and forked children](python-signal-handler-deadlock.md)
- [Python campaigns outlived their terms](python-stop-notices.md)
- [Reports of a wrong queue order on a busy machine](queue-order-on-a-busy-machine.md)
- [Thousands of queued calls delayed the renewals of a Go client](queued-calls-delayed-the-renewals-of-a-go-client.md)
- [A duration that was raised soon after it was lowered](raised-duration.md)
- [A rate limit delayed the host agent's release on exit](rate-limit-delayed-release-on-exit.md)
- [A read beside the discovery of damage listed neither the holder nor a gap](read-beside-damage-omitted-the-holder.md)
- [A new process group outlived a killed watchdog](reaper-of-the-watchdog.md)
- [The reboot of a move's destination gave two holders](rebooted-move-destination.md)
- [A rebuilt group blocked another takeover, and `status` hid that](rebuilt-group-blocks-takeover.md)
- [A group that was rebuilt during a manual upgrade could not go back](rebuilt-group-had-the-latest-format.md)
- [A reconnected old voter makes the restored voters exit](reconnected-voter-stops-restored-voters.md)
- [Which assumptions of recovery remain](recovery-assumptions.md)
- [A verifying round waited forever after a change of leader](recovery-report-after-leader-change.md)
- [A recovery never ended with only a group's replacements](recovery-with-only-replacements.md)
- [A recreated namespace reported the crashed set of the deleted one](recreated-namespace-inherits-crashed-set.md)
- [The Redis fence forgot a promotion after an hour](redis-fence-forgot-a-promotion.md)
- [The Redis fence accepted a stale holder after a crash](redis-fence-lost-marks.md)
- [The Redis fence trusted an empty server, and its advice emptied one](redis-fence-trusted-an-empty-server.md)
- [The Redis fence trusted a promoted replica whose statistics showed nothing](redis-fence-trusted-reset-statistics.md)
- [The remedy for a Redis server without durability kept former holders](redis-remedy-kept-former-holders.md)
- [A region with the global majority was called cut off](region-with-the-global-majority-called-cut-off.md)
- [`certs --reissue` replaced a certificate that it could not revoke](reissue-without-revocation.md)
- [A renewal that dropped host names](reissued-host-names.md)
- [Rejected, canceled and failed calls acted later](rejected-calls-act-later.md)
- [Rejected clients used up their identity's rate limit](rejected-clients-used-up-the-rate-limit.md)
- [Rejected revocations, resignations and tries took effect](rejected-election-calls-take-effect.md)
- [A rejected list change ended terms](rejected-list-change.md)
- [A gateway's rejected repetition of an acquire renewed a holder](rejected-repetition-renewed-a-holder.md)
- [A rejected `upgrade finish` took effect](rejected-upgrade-finish-took-effect.md)
- [Rejected waiters exhausted a gateway's memory](rejected-waiters-exhausted-a-gateway.md)
- [A new group needed an attestation after a power failure during a rejoin](rejoin-of-an-unrecorded-group.md)
- [The agent released a lock while the holder's child still worked](release-on-exit-is-opt-in.md)
- [A released term was the holder again after a move](released-term-reappears-in-upgrade.md)
- [`member remove --global` failed just after `member add`](removal-just-after-an-addition.md)
- [Removing a group, or replacing machines, lost most of a history](removal-lost-histories.md)
- [A renewal reported an uncommitted count of notifications](renewal-reported-an-uncommitted-count.md)
- [Remote holders did not outlast four fifths of their TTL](renewals-left-no-time-for-round-trips.md)
- [The answer to a repeated acquire delivered a grant that was about to end](repeated-acquire-delivered-an-ending-grant.md)
- [A repeated forced release reported a held lock as free](repeated-forced-release-reported-a-free-lock.md)
- [Restoring two returned replicas does not end their wait](repeated-restore-needs-an-attestation.md)
- [A repeated `upgrade finish` suggested that a rollback was possible](repeated-upgrade-finish-suggested-a-rollback.md)
- [node replace blocked a group's recovery, and waited for it](replacement-awaited-a-leaderless-group.md)
- [`node replace` waited forever for a node whose name had a certificate](replacement-with-a-used-name.md)
- [A restart deleted a history by its former retention](replayed-history-retention.md)
- [Reports of abandoned calls multiplied writes](reports-multiplied-writes.md)
- [Reports of abandoned calls removed live multi-lock waiters](reports-removed-multi-lock-waiters.md)
- [Reports of abandoned calls skip a live caller whose repetition is delayed (open)](reports-skip-delayed-repetitions.md)
- [Reports of a killed caller stalled its group](reports-stalled-the-group.md)
- [A long-lived gRPC or HTTP session exhausted its gateways' request IDs](request-id-blocks.md)
- [The time reserved for loss notices followed the longest validity](reserved-time-followed-the-longest-validity.md)
- [A gateway restart canceled a live multi-lock waiter](restart-cancels-multi-lock-waiter.md)
- [A restart during a conversion in place deleted the oldest records](restart-deleted-converted-records.md)
- [A restarting replica loaded its whole log](restart-loaded-the-whole-log.md)
- [A server that was started through a symbolic link changed its process name](restart-renamed-the-server-process.md)
- [A restarted acquisition prolonged lost locks on a 0.5.0 group](restart-renewed-ended-session.md)
- [A released `Acquire` took its lock again through a delayed copy](restarted-acquire-acted-later.md)
- [`status` advises a restore after a mistaken `init --replica-only`](restore-advice-after-a-mistaken-init.md)
- [A restore lowered tokens that `--token-floor` had put ahead of the clock](restore-below-the-token-floor.md)
- [A restore that omits members of the backup](restore-with-omitted-members.md)
- [A restored drain left a namespace without an owner](restored-drain-left-no-owner.md)
- [A repetition could report an applied move of an election as rejected](retry-hid-an-applied-election-move.md)
- [A retry at the reported end of a minimum hold failed](retry-time-ended-too-early.md)
- [One gateway pause turned release on exit off for good](return-to-the-agent.md)
- [A replica that missed a restore still blocks its group if another was destroyed](returned-replica-beside-a-destroyed-one.md)
- [A replica of 0.5.0 that missed a restore blocks its group](returned-replica-of-the-previous-release.md)
- [A voter that missed a restore stops the only replica of its group](returned-voter-with-the-only-replica.md)
- [A returning region made the new owner reject its own clients](returning-region-displaced-local-clients.md)
- [A returning waiter starved at a busy semaphore](returning-waiter-starved-at-a-semaphore.md)
- [A returning witness acknowledged an epoch that its successor had confirmed](returning-witness-acknowledged-a-confirmed-epoch.md)
- [A revert repeated the tokens above an operator's floor](revert-above-a-token-floor.md)
- [A revocation forgot its successor at a leader change](revocation-forgot-its-successor.md)
- [`election-set revoke --to` let another instance lead](revocation-ignores-successor.md)
- [Serial numbers of several issuers](revocation-issuers.md)
- [A leader change dropped a revocation, or prolonged a forced release](revocations-across-leader-changes.md)
- [A restarted node accepted a revoked certificate](revocations-across-restarts.md)
- [The clients of a revoked host agent waited without an error](revoked-agent-left-clients-waiting.md)
- [Revoked certificates that still acted at a server](revoked-connections.md)
- [A revoked election passed on before a reported deadline](revoked-election-passes-on-early.md)
- [Calls waited indefinitely when every gateway was revoked](revoked-gateways-not-reported.md)
- [A rollback that erased a succession gave two holders](rollback-erased-a-succession.md)
- [A rolling restart delays another region's takeover](rolling-restart-blocks-takeover.md)
- [The rollout evicted a server just after a machine had failed](rollout-beside-a-failed-machine.md)
- [The rollout replaced a restarting server with a revision that could not start](rollout-deleted-a-restarting-server.md)
- [The rollout evicted a terminating pod again](rollout-evicted-a-terminating-pod.md)
- [After a rollback, the rollout never replaced two pods that could not start](rollout-kept-broken-pods.md)
- [A pod that stayed in Terminating blocked the rollout without an error](rollout-waited-for-a-terminating-pod.md)
- [Two procedures of the runbook could not be completed](runbook-rebuild-and-region-removal.md)
- [An old request for priority delayed every new holder of an S3 manifest](s3-fence-repeated-an-old-pause.md)
- [The S3 fence applied an update twice, trusted a replaced manifest, and starved a distant holder](s3-fence-repeated-and-starved-writes.md)
- [An acquisition with a scattered ID rewrote all of its session's used IDs](scattered-ids-rewrote-all-ranges.md)
- [Two consecutive moves during an upgrade gave two holders](second-move-during-an-upgrade.md)
- [Four faults of the secondary under load or a stall](secondary-under-load.md)
- [One group's load expired the markers of the others](serial-store-loads.md)
- [The service fence accepted a stale holder beside a replacement process](service-fence-beside-its-replacement.md)
- [A session that was skipped on two locks lost both turns](session-skipped-on-several-locks.md)
- [A client's set name became shell syntax in a recommended command](set-name-became-shell-syntax.md)
- [A restore lost a drain and a home region](settings-lost-in-a-restore.md)
- [Pods deleted each other's markers, and had none by default](shared-marker-directory.md)
- [A ShedLock task ran twice after a delay spike](shedlock-ran-twice-after-a-delay.md)
- [A short cut left elections vacant for longer than a permanent one](short-cut-left-elections-vacant.md)
- [A move just after a recovery got few tokens](short-range-after-recovery.md)
- [A shorter delegation duration terminated every command under `meridian lock`](shorter-delegation-ended-commands.md)
- [A shorter delegation duration ended electors at their next loss](shorter-delegation-ended-electors.md)
- [A shutdown freed a revoked election before its deadline](shutdown-frees-revoked-election.md)
- [One late poll stopped a leaving leader before its successor had prepared](shutdown-with-late-successor.md)
- [Ctrl-Z in a pipeline, and ignored signals, miss a locked command (open)](signals-that-miss-the-command.md)
- [Old images gave two holders](silent-nodes-in-recovery.md)
- [A missed probe for one lock exempted later multi-lock acquisitions](single-lock-miss-exempts-multi-lock.md)
- [Revoking one identity revoked its intermediate](skipped-pem-blocks.md)
- [Elections on slow disks](slow-disk-elections.md)
- [Slow links without datagram copies](slow-links-without-copies.md)
- [A configured voter that had not joined blocked a global recovery](slow-non-member-blocked-a-recovery.md)
- [The Java, Python and TypeScript clients stayed on a gateway whose link was slow](slow-response-frame-in-the-other-clients.md)
- [The Go client stayed on a gateway whose link was slow](slow-response-frame-prevented-a-failover.md)
- [A leader change makes a revocation take over one TTL](slow-revocation-after-a-leader-change.md)
- [New seeds exceeded the simulator's liveness timeout](slow-seeds-of-the-simulator.md)
- [Three small defects of the clients and of gRPC](small-client-defects.md)
- [Small namespaces took twice the documented memory](small-namespaces-took-whole-pages.md)
- [A move after a clock setback gets a small token range](small-range-after-a-clock-setback.md)
- [On a low disk, each small write deleted a whole segment](small-writes-emptied-a-history.md)
- [A snapshot omitted the grants that the archive lacked](snapshot-omitted-unstored-grants.md)
- [A snapshot was saved while the log was being read](snapshot-saved-during-a-log-read.md)
- [A sole replica returned beside its clone](sole-replica-returned-beside-its-clone.md)
- [A voter that led a log of its own took the cluster's groups](sole-voter-returns-after-a-restore.md)
- [A machine that lacked CPU was given a group to lead](spread-chose-a-machine-that-lacked-cpu.md)
- [The SQL fences accepted two tables whose origin proved nothing](sql-fences-accepted-a-table-without-its-origin.md)
- [The SQL fences trusted restored and promoted tables](sql-fences-trusted-restored-and-promoted-tables.md)
- [Overlapping stale readers starved a writer in PostgreSQL](stale-readers-starved-a-postgres-writer.md)
- [Stale writes committed despite the PostgreSQL fence](stale-writes-past-the-postgres-fence.md)
- [A watch named a former holder while its group's disks stalled](stall-hides-release-from-watch.md)
- [A gateway with a stalled disk never answered operator actions](stalled-audit-log.md)
- [A stalled commit let a later waiter pass a live one](stalled-commit-suspended-a-live-waiter.md)
- [Stalled large frames made a healthy client lose its locks](stalled-large-frames.md)
- [Groups that cannot commit](stalled-majority.md)
- [A stalled secondary left a gap in its history](stalled-secondary-dropped-its-history.md)
- [Stalled TLS files blocked a client's failover](stalled-tls-files-blocked-a-failover.md)
- [A server's stalled TLS files delayed its peers' revocations, without a log line](stalled-tls-files-delayed-revocations.md)
- [The activation of a standby could panic the Go client](standby-activation-had-two-writers.md)
- [Fault runs on two cores lost locks](starved-link-emulator.md)
- [A slow leader discarded the confirmations of its renewals](starved-read-rounds.md)
- [`status` and the alerts missed outages](status-and-alerts-miss-outages.md)
- [Status hid a restore with fewer voters](status-hid-a-restore-with-fewer-voters.md)
- [`status` misexplained the wait for a minimum hold after a takeover](status-misexplained-a-lost-minimum-hold.md)
- [`status` missed a cut that has no relay](status-misses-cut.md)
- [Status and alerts omitted a leaderless election set](status-omits-election-sets.md)
- [The status page listed other locks' holders, missed a leader, and hid a lookup](status-page-searches-and-order.md)
- [`TestStatusPage` failed now and then](status-page-test-races.md)
- [Status queries ended another identity's locks](status-queries-stall-a-group.md)
- [One burst kept a steady connection bulk](steady-connection-stayed-bulk.md)
- [A Go session's stop timeout could outlast its lock](stop-timeout-outlasted-the-lock.md)
- [Two stop timeouts used the margin for clock drift](stop-timeouts-used-the-drift-margin.md)
- [A stopped HTTP holder blocked its successor](stopped-http-holder-blocked-its-successor.md)
- [Replica stores from another founding](stores-of-other-foundings.md)
- [`ResignTo` on a grant of several locks kept them](successor-of-several-locks.md)
- [Synced spills fell behind, and their records were lost](synced-spills-fell-behind.md)
- [Deleting a node's table acted as an unchecked attestation](table-deletion-as-attestation.md)
- [Documented steps caused a takeover, or left moved sessions unexpiring](takeover-before-the-first-renewal.md)
- [After a takeover, the history omitted a long grant without a gap](takeover-hid-a-long-grant.md)
- [A takeover reported an election set that had stopped cleanly](takeover-reported-a-stopped-set.md)
- [A takeover restarted prefix watches](takeover-restarted-prefix-watches.md)
- [A takeover revived a session that was reported as expired](takeover-revived-an-expired-session.md)
- [A takeover's displayed time was up to 4 s early](takeover-time-was-early.md)
- [`--timeout` exited with 69 while connecting](timeout-while-connecting.md)
- [On saturated links, a group completed no write at all](timeouts-refilled-the-window.md)
- [Tokens ahead of the wall clock](tokens-ahead-of-the-clock.md)
- [tooz's `stop()` in a green signal handler kept its locks](tooz-stop-in-a-green-handler.md)
- [Two checks had become weaker, and a fault run could miss its extension](two-checks-made-strict-again.md)
- [Two multi-lock acquisitions of one session starved](two-multi-lock-waiters-starve.md)
- [A rebuilt node and its old process gave two holders](two-processes-with-one-name.md)
- [A TypeScript acquisition ignored its aborted signal](typescript-acquire-missed-an-abort.md)
- [A TypeScript prefix watch reported a former leader as current](typescript-late-prefix-update.md)
- [A stalled file system blocked a TypeScript client's event loop](typescript-read-files-on-the-event-loop.md)
- [A reentrant close kept a TypeScript client's locks](typescript-reentrant-close.md)
- [Connections without a certificate excluded clients](unauthenticated-client-connections.md)
- [An identity without rights filled a node's memory and disk](unbounded-input.md)
- [Replicas grew without bound while a secondary could not be replaced](uncopied-changes-grew-without-bound.md)
- [Failed audit writes were not counted](uncounted-audit-records.md)
- [A node stayed excluded after its revocation was undone](undone-revocation-excludes-node.md)
- [A copied volume in a container gave two holders](unknown-machine-identity.md)
- [A recovery ignored an unlisted node during an upgrade](unlisted-nodes-during-an-upgrade.md)
- [A restore beside unlisted nodes gave two holders](unlisted-nodes-in-recovery.md)
- [A cursor from release 0.7.0 was accepted by another cluster](unnamed-cursor-was-accepted.md)
- [Suspected bugs that were tried on the real programs](unsettled-reports.md)
- [Untrue messages of status, init and the configuration's parser](untrue-advice-of-status-and-init.md)
- [Untrue answers to operators and HTTP callers](untrue-answers.md)
- [Untrue reports about a failing audit log](untrue-audit-health.md)
- [Untrue statements about certificates](untrue-statements-about-certificates.md)
- [An upgrade ended the running followers of a history](upgrade-ended-history-followers.md)
- [An upgrade from regional format 6 would have stopped the history](upgrade-from-format-6-dropped-observers.md)
- [Callers that were adapted before the upgrade failed at gateways of 0.5.0](upgrade-steps-for-http-callers.md)
- [The gateway's wait for a `fast` takeover hid an outcome, and delayed rejections](wait-for-a-takeover-hid-outcomes.md)
- [Ordinary faults that need an attestation](waits-for-attestations.md)
- [Work still ran when its lock passed on](work-outlasted-the-stop-timeout.md)
