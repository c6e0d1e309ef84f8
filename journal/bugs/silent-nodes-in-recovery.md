# Old images gave two holders

An independent model-run test of the documented limits restored whole machines to before a replica's replacement, while the other two replicas served behind a split. The restored side omitted
one silent replica, and granted after 26 s. A second test restored a sole voter to before the global group grew, and ran `attest disk-current` on it. Two global logs then assigned one namespace.

Both took silence as proof that no other history served. An unproven history, and a report to a global recovery, now need an answer or an `attest stopped` for every known node.
`attest disk-current` stands only for its own node. No attestation replaces the answers of a majority of the configured nodes.

Without the override, the simulator found a wait that it had hidden: a member stayed inactive because it counted one with an empty log among those that could elect a leader.
`TestMemberDoesNotWaitForAnElectionThatNeedsAnEmptyLog` covers that.

Cost: a power failure is recovered without an operator only if every machine returns. Otherwise `status` prints one command, after which the regions serve within 30 s.

Tests: the scenarios `images-before-replacement` and `power-failure-with-machines-down`, `TestMissingNodeBlocksAnUnprovenHistoryUntilItIsAttested`,
`TestRestoredFounderWaitsForAMajorityOfTheConfiguredNodes` and `TestEveryRegionGrantsAfterAPowerFailureWithOneMachineDownInEach`.
