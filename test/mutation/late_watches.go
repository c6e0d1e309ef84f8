package main

// Without these, a watch would be late without being stale, or would never start.
func init() {
	unitTestMutations = append(unitTestMutations, []mutation{
		{"late-watch-vacancy", "regional/lockstate/feed.go", " || subscription.wasTentative", ""},
		{"late-watch-socket-buffer", "gateway/watch_window.go", "+c.socket.detached.CountUnacknowledgedBytes()", ""},
		{"late-watch-prefix-start", "gateway/routing/watchaccount.go", "t.router.now < watch.startDeadline", "false"},
		{"watch-confirmed-at-send-time", "client/clientcore/staleness.go", "confirmRoundTrip(w.sentAt)", "confirmRoundTrip(w.core.now)"},
		{"watch-stale-while-lagging", "client/clientcore/staleness.go", "response.Stale || w.core.watches.isLagging", "response.Stale"},
		{"lag-end-keeps-interruption", "client/clientcore/watch.go", "w.staleAt == 0 && ", ""},
		{"lag-end-keeps-gateway-flag", "client/clientcore/watch.go", " && !w.isStaleAtGateway", ""},
		{"agent-pushes-are-no-answers", "agent/multiplexer/multiplexer.go", "id > stream.maxAnsweredID", "id >= stream.maxAnsweredID"},
	}...)
}
