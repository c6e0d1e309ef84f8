package main

func init() {
	unitTestMutations = append(unitTestMutations, []mutation{
		{"UNLOADED_CHECKSUM", "consensus/storage/unloaded_entries.go", "crc32.Checksum(data, castagnoli) != location.checksum {", "false {"},
		{"UNLOADED_READ_ERROR", "consensus/raftadapter/node.go", "n.log.unloaded.readError; err != nil {", "n.log.unloaded.readError; false {"},
		{"UNLOADED_DROPPED", "consensus/raftadapter/node.go", "n.dropAppliedUnloadedEntries()", ""},
	}...)
}
