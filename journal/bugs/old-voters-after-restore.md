# Old voters returned beside a restored cluster

An independent model-run test of restores powered off two of three voters, restored the cluster on the third, and booted the two again. They recovered as a majority of the old log.
During the restore that gave two holders. After it, groups left the restored log, and the cluster stopped.

Voters without valid markers now [await every voter](silent-nodes-in-recovery.md). The restored voter does not answer nodes that its file omits, so the old log elects nobody.
`init` also [rejects](restore-with-omitted-members.md) such a file without `--destroyed`.

Cost: if half of the voters reboot and one stays down, nothing is taken over until it is attested. No lock ends.

Test: `TestMissingNodeBlocksAnUnprovenHistoryUntilItIsAttested`. Both reproductions pass on a build whose `init` does not check the backup.
