package hostprocess

// SlowMonitorThread does nothing, because only Linux has a timer slack.
func SlowMonitorThread() {}

// ResetTimerSlack does nothing either.
func ResetTimerSlack() {}
