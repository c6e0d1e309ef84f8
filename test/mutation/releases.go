package main

// The guards that reject a peer before release 0.7.0.
func init() {
	unitTestMutations = append(unitTestMutations, []mutation{
		{"release-of-acceptor", "transport/handshake.go", "p.checkRelease(stream.peerProcessID)", "nil"},
		{"release-of-dialler", "transport/handshake.go", "sender.checkRelease(request.ProcessID)", "nil"},
		{"release-of-relayed-peer", "transport/receive.go", "origin.isObsolete.Load()", "false"},
	}...)
}
