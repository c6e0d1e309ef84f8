package transport

// Both sides of a new connection send their revocation list before any envelope. So a node that has received
// an envelope has also applied a peer's list.

import (
	"encoding/json"
	"fmt"

	"github.com/cinderholt/meridian/internal/protocol"
)

// revocationsSuffix follows the process ID of an acceptor that answers hello.ExchangesRevocations.
const revocationsSuffix = "\x00revocations"

func (t *Transport) exchangesRevocations() bool {
	return t.credentials != nil && t.reportRevocations != nil
}

func (t *Transport) writeRevocations(stream *stream) error {
	payload, err := json.Marshal(t.credentials.ListRevocations())
	if err != nil {
		return err
	}
	return stream.writeAll(protocol.AppendFrame(nil, payload))
}

// readRevocations reports the list of peer, which must be authenticated.
func (t *Transport) readRevocations(stream *stream, peer string) error {
	stream.frames.SetMaxSize(maxMessageSize)
	payload, err := stream.frames.ReadFrame()
	if err != nil {
		return err
	}
	var ids []string
	if err := json.Unmarshal(payload, &ids); err != nil {
		return fmt.Errorf("decode the revocation list of node %q: %w", peer, err)
	}
	t.reportRevocations(peer, ids)
	return nil
}

// exchangeRevocations ends a handshake. hasList is false for a peer of an obsolete release, which checkRelease rejects.
// The acceptor writes first, so the exchange adds no round trip, and two large lists cannot block each other.
func (t *Transport) exchangeRevocations(stream *stream, peer string, hasList, isAcceptor bool) error {
	switch {
	case !t.exchangesRevocations() || !hasList:
		return nil
	case isAcceptor:
		if err := t.writeRevocations(stream); err != nil {
			return err
		}
		return t.readRevocations(stream, peer)
	}
	if err := t.readRevocations(stream, peer); err != nil {
		return err
	}
	return t.writeRevocations(stream)
}
