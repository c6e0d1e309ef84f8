package main

// Without these, the table of a prefix watch could keep a holder that is gone, or go backward.
func init() {
	unitTestMutations = append(unitTestMutations, []mutation{
		{"prefix-discarded-tombstone", "protocol/prefixlog/log.go", "l.discardedSequence <= sequence && ", ""},
		{"prefix-scan-complete", "regional/lockstate/prefixfeed.go", "slot == 0 && sequence == ", "sequence == "},
		{"prefix-ended-holder", "regional/lockstate/prefixfeed.go", "t.watchers.addPrefixChange(string(name), false)", "_ = name"},
		{"prefix-restart-difference", "gateway/routing/prefixmirror.go", "if m.isRestarting {", "if false {"},
		{"prefix-earlier-change", "gateway/routing/feed.go", "change.State.GetRevision() < feed.mirror.stagedRevision", "false"},
		{"watch-later-read", "gateway/routing/subscription.go", "watch.awaitedReadID < readID", "true"},
	}...)
}
