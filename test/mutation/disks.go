package main

// These guards handle corrupt, deleted, slow and stalled disks.
func init() {
	unitTestMutations = append(unitTestMutations, []mutation{
		{"snapshot-block-checksum", "consensus/storage/block_checksums.go", "crc32.Checksum(block, castagnoli) != b.checksums[offset/checksumBlockSize]", "block == nil"},
		{"repeat-partial-block", "consensus/storage/active_segment.go", "append(a.blocks[:0], partialBlock...)", "a.blocks[:len(partialBlock)]"},
		{"load-partial-block", "consensus/storage/open.go", "last.contents[blockOffset:])", "last.contents[:0])"},
		{"direct-write-sync", "platform/vfs/os_direct_linux.go", "return f.Sync()", "return f.checkLinks()"},
		{"deleted-store-file", "consensus/replication/member.go", "m.checkStoreFiles(now)", ""},
		{"handover-to-faster-disk", "consensus/replication/stalls.go", "minHandoverSpeedup*max(", "0*max("},
		{"stalled-leader-state", "consensus/replication/stalls.go", "m.getCommitDelay() > stallReportTimeout", "false"},
		{"no-proposal-during-handover", "consensus/raftadapter/node.go", "!n.isSuccessorWriting() && ", ""},
	}...)
}
