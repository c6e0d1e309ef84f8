package pki

import (
	"errors"
	"fmt"
	"net"
)

// ErrPlaintextListener reports a listener that other hosts could reach without TLS.
var ErrPlaintextListener = errors.New("a non-loopback listener requires TLS")

// Listen returns a plain TCP listener; the caller adds TLS. Unless tlsEnabled or
// allowPlaintext is set, address must resolve to a loopback address.
func Listen(address string, tlsEnabled, allowPlaintext bool) (net.Listener, error) {
	resolved, err := net.ResolveTCPAddr("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("listen on %q: %w", address, err)
	}
	if !tlsEnabled && !allowPlaintext && !resolved.IP.IsLoopback() {
		return nil, fmt.Errorf("listen on %q: %w: set tls.directory, or tls.allow_plaintext on a trusted network", address, ErrPlaintextListener)
	}
	return net.Listen("tcp", resolved.String())
}
