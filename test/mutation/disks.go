package main

// These guards handle corrupt, deleted, slow and stalled disks.
func init() {
	unitTestMutations = append(unitTestMutations, []mutation{
		{"snapshot-block-checksum", "consensus/storage/block_checksums.go", "crc32.Checksum(block, castagnoli) != b.checksums[offset/checksumBlockSize]", "block == nil"},
		{"deleted-store-file", "consensus/replication/member.go", "m.checkStoreFiles(now)", ""},
	}...)
}
