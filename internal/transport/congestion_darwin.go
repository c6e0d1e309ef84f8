package transport

import "net"

// congestionSelector does nothing, because macOS has no loss-tolerant congestion control.
type congestionSelector struct{}

func (*congestionSelector) updateSocket(net.Conn) {}
