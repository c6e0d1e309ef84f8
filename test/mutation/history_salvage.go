package main

// What the copy of a damaged history file may take from its pages, and which cursors a history accepts.
func init() {
	const damagedFile = "regional/grantarchive/damaged_file.go"
	unitTestMutations = append(unitTestMutations, []mutation{
		{"SALVAGE_USES_SEGMENT_COPIES", damagedFile, "cutSegmentCopy(key, value); id != nil {", "cutSegmentCopy(key, value); false {"},
		{"SALVAGE_COUNTS_SPANS", damagedFile, " || size != header.Size", " || size < 0"},
		{"SALVAGE_MATCHES_PARTS", "regional/grantarchive/import.go", "segment.PartsChecksum != 0 && ", "false && "},
		{"SALVAGE_IN_PLACE", "regional/grantarchive/salvage.go", "if freeSize < a.salvage.minFreeSize || ", "if true || "},
		{"CURSOR_NEEDS_CLUSTER", "regional/lockstate/grant_reads.go", " && t.Version() >= namedCursorVersion:", " && false:"},
		{"salvage-finds-freed-pages", "regional/grantarchive/store.go", "secure_delete = ON", "secure_delete = OFF"},
	}...)
}
