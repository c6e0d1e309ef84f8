package main

func init() {
	unitTestMutations = append(unitTestMutations, []mutation{
		{"datagram-replay", "protocol/multipath/sealer.go", "number <= s.receivedNumber || ", ""},
		{"datagram-key-update", "protocol/multipath/sealer.go", "senderName, number>>epochShift)", "senderName, 0)"},
		{"datagram-after-stream", "protocol/multipath/sequence.go", "s.sentSize-s.acknowledgedSize == uint64(len(s.retained)) && ", ""},
		{"datagram-window", "protocol/multipath/sequence.go", "len(s.retained)+len(items) <= MaxItemsSize", "len(items) <= MaxItemsSize"},
		{"datagram-gap", "protocol/multipath/sequence.go", "received.offset > s.receivedSize || ", ""},
		{"datagram-unawaited", "protocol/multipath/gateway.go", "if wasDue && ", "if (wasDue || g.isActive()) && "},
		{"datagram-due-responses", "protocol/multipath/client.go", " && received.flags&flagResponsesAreDue == 0:", ":"},
		{"datagram-suspension", "protocol/multipath/client.go", "		c.recordLoss(now)\n", "		_ = now\n"},
		{"datagram-slow-path", "protocol/multipath/client.go", " && !c.probe.isReplyLate(now)", ""},
		{"datagram-stale-reply", "protocol/multipath/client.go", "received.offset == c.probe.number", "true"},
		{"datagram-repeat-after-stream", "protocol/multipath/client.go", "!c.fitsInDatagram(nil)", "false"},
		{"datagram-source", "gateway/datagrams.go", "route.Address() == c.path.remoteAddress && ", "route != nil && "},
		{"datagram-pause", "gateway/datagrams.go", "c.input.pause = c.getReadPause(now)", ""},
		{"datagram-probe-rate", "gateway/datagrams.go", "uptime-p.repliedAt >= minReplyInterval", "true"},
		{"datagram-order", "gateway/datagrams.go", "c.gateway.lockInput(&reader.requestBuffer, &c.input)", ""},
	}...)
}
