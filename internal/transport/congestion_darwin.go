package transport

import "net"

// congestionSelector does nothing, because macOS has no loss-tolerant congestion control.
type congestionSelector struct{}

func (*congestionSelector) initializeSocket(net.Conn) {}

func (*congestionSelector) updateSocket(net.Conn) (hasNewLoss bool) { return false }

func shortenRetransmissionTimeout(net.Conn) {}
