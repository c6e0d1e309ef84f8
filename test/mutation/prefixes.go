package main

// Without these, the table of a prefix watch could keep a holder that is gone, or go backward.
func init() {
	unitTestMutations = append(unitTestMutations, []mutation{
		{"prefix-discarded-tombstone", "protocol/prefixlog/log.go", "l.discardedSequence <= sequence && ", ""},
		{"prefix-scan-complete", "regional/lockstate/prefixfeed.go", "update.Complete && source.isScanned", "update.Complete || source.isScanned"},
		{"prefix-ended-holder", "regional/lockstate/prefixfeed.go", "holder.hasEnded && source", "false && source"},
		{"prefix-restart-difference", "gateway/routing/prefixmirror.go", "if m.isRestarting {", "if false {"},
		{"prefix-later-read", "gateway/routing/prefixtable.go", "poll.awaitedReadID = t.router.allocateID()", ""},
	}...)
}
