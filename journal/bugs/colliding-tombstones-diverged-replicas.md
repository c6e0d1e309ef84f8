# Two tombstones with one key made replicas diverge

- **Found by** an independent model-run test of the commit path.
- **Symptom.** A client closed two sessions with equal `session_id ^ rotl(nonce, 32)`. After the older tombstone was trimmed, only a replica that had restarted from a snapshot rejected a third such session.
  Its revisions differed from then on, and as a leader it granted a held lock again, with the same token.
- **Cause.** `DropTombstones` deleted the key from the set although the list had it again. A restore rebuilt the set from the list.
- **Fix.** The set counts each key, and from regional format 7 a lookup uses that count. Earlier formats keep their lookup, because their logs would otherwise replay to a state that their leaders never confirmed.
- **The kind.** `arbitrary_history_test.go` sends any well-formed command with colliding IDs, through upgrades, moves and takeovers. It compares the snapshots and answers of replicas that replay, that restore before each entry, and that restore at random.
  `arbitrary_commands_test.go` fills every field of the global commands by reflection. After the fixes, 1,500 regional seeds and 300 global ones found no further divergence or panic. Without either fix, 12 of the 120 histories that CI runs fail. The global test rarely activates a secondary.
- **The way back.** A move replaces every replica's table with the leader's. On processes of 0.7.0, a move away and back, followed by the upgrade, kept the grant. So did an upgrade and an empty disk for the diverged follower, once the other replicas had saved later snapshots.
- **Failed attempt.** The second way lost the grant while the third session was still in the log after the snapshots: each restart of the upgrade then diverges in the same way. The runbook therefore stops the clients first.
- **Not done.** Replicas do not compare their states, so nothing reports a divergence. A collision needs a client that chooses its IDs for it.
- **Cost.** None. **Tests.** `TestTombstoneOutlastsAnotherWithItsKey`, `TestMoveEndsADivergenceFromFormat6`, `TestArbitraryCommandsLeaveRestoredReplicasEqual`.
