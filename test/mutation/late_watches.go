package main

// Without these, a watch would be late without being stale, or would never start.
func init() {
	unitTestMutations = append(unitTestMutations, []mutation{
		{"late-watch-vacancy", "regional/lockstate/feed.go", " || subscription.wasTentative", ""},
		{"late-watch-socket-buffer", "gateway/watch_window.go", "+c.socket.detached.CountUnacknowledgedBytes()", ""},
		{"late-watch-prefix-start", "gateway/routing/watchaccount.go", "t.router.now < watch.startDeadline", "false"},
	}...)
}
