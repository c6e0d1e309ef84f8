package driver

import "time"

// peerGrant is a grant from a client library with blocking calls, which reports
// the loss of a session but not its deadline.
type peerGrant struct {
	token   int64
	session interface{ isLost() bool }
	release func() error
}

func (g *peerGrant) Token() int64 { return g.token }

func (g *peerGrant) Remaining() time.Duration {
	if g.session.isLost() {
		return 0
	}
	return time.Nanosecond
}

func (g *peerGrant) Release(done func(error)) {
	go func() { done(g.release()) }()
}
