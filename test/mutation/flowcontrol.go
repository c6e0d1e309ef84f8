package main

// These guards keep watches correct, and clients from harming each other.
func init() {
	unitTestMutations = append(unitTestMutations, []mutation{
		{"feed-incarnation", "gateway/routing/watchtable.go", "response.Incarnation != feed.incarnation || ", ""},
		{"feed-unique-incarnation", "regional/lockstate/feed.go", "t.watchers.lastIncarnation+1", "0"},
		{"feed-gap", "gateway/routing/feed.go", "missingCount > protocol.FeedHistoryLength", "false"},
		{"feed-value-digest", "regional/lockstate/feed.go", "bytes.Equal(digest[:], request.Value)", "bytes.Equal(digest[:0], nil)"},
		{"feed-needs-lease", "regional/lockstate/feed.go", " && context.getLeaseMilliseconds(t) > 0", ""},
		{"delayed-unwatch", "regional/lockstate/feed.go", " && s.requestID < c.request.Id", ""},
		{"group-share-version", "regional/lockstate/capacity.go", "c.version >= groupShareVersion", "true"},
		{"link-epoch", "regional/gateways.go", "link.epoch = now", "_ = now"},
	}...)
}
