package main

// Without these, a frozen caller would keep its locks, a cron job would run twice, or a closed session would return.
func init() {
	const adapter = "gateway/rpcadapter/"
	unitTestMutations = append(unitTestMutations, []mutation{
		{"adapter-polls-unless-holding", adapter + "polls.go", ", UnlessHolding: true", ""},
		{"missed-notification-of-a-call", adapter + "acquisitions.go", "notificationCount > s.notificationCount+deliveredCount", "false"},
		{"cost-of-a-cancellation", "flowcontrol/limits.go", "return size + usedIDCost", "return size"},
		{"ended-acquisition-status", adapter + "acquire.go", "return nil, newAcquisitionEndedError(w.request.AcquireId)", "return nil, err"},
	}...)
	safetyMutations = append(safetyMutations, []mutation{
		{"client-sends-minimum-hold", "client/clientcore/acquisition.go", "a.Wait, a.Value, a.MinHoldMs", "a.Wait, a.Value, 0"},
		{"attach-has-position", "client/clientcore/namespace_session.go", "c.directoryPosition.CopyTo(&c.attach)", ""},
	}...)
}
