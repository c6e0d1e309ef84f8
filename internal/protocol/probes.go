package protocol

import "time"

const (
	// ProbeTimeout is how long a waiter has to answer an offer or a probe. It covers the
	// longest WAN round trip, and the ticks that the answer waits for at the gateway and the leader.
	ProbeTimeout = 440 * time.Millisecond
	// ProbeDepth is how many waiters behind an offer are probed with it.
	ProbeDepth = 64
)
