package main

// The guards that reject a peer before release 0.6.0.
func init() {
	unitTestMutations = append(unitTestMutations, []mutation{
		{"release-of-acceptor", "transport/handshake.go", "t.checkRelease(p, stream.peerProcessID)", "nil"},
		{"release-of-dialler", "transport/handshake.go", "t.checkRelease(sender, request.ProcessID)", "nil"},
		{"release-of-relayed-peer", "transport/receive.go", "origin.releaseProbe.isObsolete.Load()", "false"},
	}...)
}
