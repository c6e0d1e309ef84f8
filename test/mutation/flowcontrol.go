package main

// These guards keep watches correct, and clients from harming each other.
func init() {
	unitTestMutations = append(unitTestMutations, []mutation{
		{"feed-incarnation", "gateway/routing/feed.go", " || incarnation != feed.incarnation", " || false"},
		{"feed-unique-incarnation", "regional/lockstate/feed.go", "t.lastIncarnation+1", "0"},
		{"feed-gap", "gateway/routing/feed.go", "feed.receivedSequence < refresh.missingSequence", "false"},
		{"feed-confirmed-behind", "gateway/routing/feed.go", "feed.receivedSequence < response.NotificationCount || ", ""},
		{"feed-confirmed-unread", "gateway/routing/feed.go", " || feed.unreadCount > 0", ""},
		{"feed-window", "regional/lockstate/feed.go", " && source.freeWindow > 0", ""},
		{"deferred-watch-stale", "gateway/routing/watchaccount.go", "w.phase != phaseCurrent || ", ""},
		{"unresponsive-watch-stale", "client/clientcore/staleness.go", "case startsLagging || ", "case "},
		{"stream-poll-timeout", "gateway/rpcadapter/watch_stream.go", "if !s.isCurrent || ", "if true || "},
		{"feed-value-digest", "regional/lockstate/feed.go", "bytes.Equal(digest[:], request.Value)", "bytes.Equal(digest[:0], nil)"},
		{"feed-needs-lease", "regional/lockstate/feed.go", "context.getLeaseMilliseconds(t) == 0 || ", ""},
		{"delayed-unwatch", "regional/lockstate/feed.go", " && s.requestID < c.request.Id", ""},
		{"throttle-interactive", "flowcontrol/demand.go", "IsUncontended: !isContended", "IsUncontended: true || isContended"},
		{"throttle-decrease", "flowcontrol/throttle.go", "t.rate*rateDecrease", "t.rate*rateIncrease"},
		{"write-queue-order", "flowcontrol/writequeue.go", "; connectionSize > 0 {", "; connectionSize < 0 {"},
		{"write-queue-completion", "flowcontrol/batchbacklog.go", "NewBatchPart(source.Batch, 0,", "NewBatchPart(source.Batch, source.Id,"},
		{"write-queue-expiry", "flowcontrol/batchbacklog.go", "< RequestTimeout", ">= 0"},
		{"remote-write-order", "flowcontrol/writequeue.go", "q.backlog.remoteCount > 0 || ", ""},
		{"log-window-follows-speed", "flowcontrol/writequeue.go", "q.window.speed.RecordApply(size, duration)", ""},
		{"bulk-at-leader", "flowcontrol/controller.go", "|| waitsAtLeader {", "|| waitsAtLeader && false {"},
		{"sparse-batches", "gateway/routing/group.go", "if mixesClasses || ", "if mixesClasses && false || "},
		{"output-budget", "gateway/output_budget.go", "return b.totalSize > maxTotalOutputSize", "return false"},
		{"group-share-version", "regional/legacytable/capacity.go", "c.Version >= groupShareVersion", "true"},
		{"link-epoch", "regional/gateways.go", "now.Sub(link.heardAt) >= ", "0 >= "},
	}...)
}
