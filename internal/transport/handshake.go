package transport

import (
	"crypto/tls"
	"encoding/json"
	"fmt"
	"net"
	"strings"
	"time"

	"github.com/cinderholt/meridian/internal/platform/pki"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
	"github.com/cinderholt/meridian/internal/transport/datagram"
)

const (
	// handshakeTimeout covers two round trips: TLS and hello.
	handshakeTimeout      = 15 * time.Second
	maxHandshakeFrameSize = 4096
	processIDPrefix       = "\x00"
)

// hello is the dialler's first frame, as JSON. The acceptor's first frame gives the
// reason for a rejection as text. Otherwise it is processIDPrefix and the acceptor's
// ProcessID. A preface precedes each. The revocation lists follow.
type hello struct {
	Cluster    string      `json:"cluster"`
	Generation uint32      `json:"generation"`
	From       string      `json:"from"`
	To         string      `json:"to"`
	Lane       peerpb.Lane `json:"lane"`
	// IsShared lets the acceptor send its own messages on the connection.
	IsShared bool `json:"shared,omitempty"`
	// IsGatewayOnly is set by a node that is neither a voter nor a replica.
	IsGatewayOnly bool `json:"gateway_only,omitempty"`
	// IsHistoryQuery asks for a rejection that says whether the acceptor has an earlier cluster.
	IsHistoryQuery bool `json:"history_query,omitempty"`
	// ExchangesRevocations asks for the acceptor's revocation list, and offers the dialler's.
	ExchangesRevocations bool `json:"revocations,omitempty"`
	// ProcessID is releasePrefix and random text. It distinguishes two processes with one node name.
	ProcessID string `json:"process,omitempty"`
	// Secret asks the acceptor to open a datagram session with it.
	Secret *datagram.Secret `json:"datagram_secret,omitempty"`
}

// openStream makes the dialler's handshake on socket, and closes socket if it fails.
func (t *Transport) openStream(socket net.Conn, l *link) (*stream, error) {
	p, lane := l.peer, l.lane
	stream := newStream(p.ctx, socket)
	request := hello{
		Cluster: t.cluster, Generation: t.generation, From: t.name, To: p.name, Lane: lane, IsShared: t.sharesConnectionsWith(p), ProcessID: t.processID,
		IsGatewayOnly: t.isGatewayOnly, ExchangesRevocations: t.exchangesRevocations(),
	}
	if p.copier != nil && t.endpoint != nil && lane == peerpb.Lane_LANE_CONTROL && !l.isSpare {
		stream.secret = datagram.NewSecret()
		request.Secret = stream.secret
	}
	err := t.sendHello(stream, request)
	if err == nil {
		err = p.checkRelease(stream.peerProcessID)
	}
	if err != nil {
		stream.close()
		return nil, fmt.Errorf("handshake: %w", err)
	}
	return stream, nil
}

// peerRejection is the acceptor's reason for rejecting a hello.
type peerRejection string

func (r peerRejection) Error() string { return fmt.Sprintf("rejected by the peer: %#q", string(r)) }

// sendHello sends request, as JSON, and reads its answer.
func (t *Transport) sendHello(stream *stream, request hello) error {
	if err := stream.socket.SetDeadline(time.Now().Add(handshakeTimeout)); err != nil {
		return err
	}
	if t.credentials != nil {
		if err := stream.startTLS(tls.Client, t.credentials.DialConfig(request.To), t.credentials); err != nil {
			return err
		}
	}
	payload, err := json.Marshal(request)
	if err != nil {
		return err
	}
	sentAt := time.Now()
	if err := writeFirstFrame(stream, payload); err != nil {
		return err
	}
	reason, err := readFirstFrame(stream)
	if err != nil {
		return err
	}
	stream.roundTrip = min(time.Since(sentAt), maxHealthyRoundTrip)
	id, isAccepted := strings.CutPrefix(string(reason), processIDPrefix)
	if !isAccepted && len(reason) > 0 { // An obsolete release accepts with an empty frame, and checkRelease rejects it.
		return peerRejection(reason)
	}
	id, hasList := strings.CutSuffix(id, revocationsSuffix)
	stream.peerProcessID = id
	if err := t.exchangeRevocations(stream, request.To, hasList, false); err != nil {
		return err
	}
	return stream.socket.SetDeadline(time.Time{})
}

// answerHello returns the authenticated dialler and its hello.
func (t *Transport) answerHello(stream *stream) (*peer, hello, error) {
	if err := stream.socket.SetDeadline(time.Now().Add(handshakeTimeout)); err != nil {
		return nil, hello{}, err
	}
	if t.credentials != nil {
		if err := stream.startTLS(tls.Server, t.credentials.ServerConfig(), t.credentials); err != nil {
			return nil, hello{}, err
		}
	}
	sender, request, err := t.readHello(stream)
	if err != nil {
		_ = writeFirstFrame(stream, []byte(err.Error())) // The rejection is the error to report.
		return nil, hello{}, err
	}
	stream.secret, stream.peerProcessID = request.Secret, request.ProcessID
	answer := processIDPrefix + t.processID
	if request.ExchangesRevocations && t.exchangesRevocations() {
		answer += revocationsSuffix
	}
	if err := writeFirstFrame(stream, []byte(answer)); err != nil {
		return nil, hello{}, err
	}
	return sender, request, t.exchangeRevocations(stream, sender.name, request.ExchangesRevocations, true)
}

func (t *Transport) readHello(stream *stream) (*peer, hello, error) {
	payload, err := readFirstFrame(stream)
	if err != nil {
		return nil, hello{}, err
	}
	var request hello
	if err := json.Unmarshal(payload, &request); err != nil {
		return nil, hello{}, fmt.Errorf("decode hello: %w", err)
	}
	if err := verifyCertificate(stream, request.From); err != nil {
		return nil, hello{}, err
	}
	sender := t.findPeer(request.From)
	if sender == nil && request.From != t.name && request.Cluster == t.cluster && !request.IsGatewayOnly && t.reportUnlistedNode != nil {
		t.reportUnlistedNode(request.From)
	}
	switch {
	case request.Cluster != t.cluster:
		err = fmt.Errorf("the cluster of node %.80q (%.80q) must be %q", request.From, request.Cluster, t.cluster)
	case request.Generation != t.generation:
		err = fmt.Errorf("the generation of node %.80q (%d) must be %d", request.From, request.Generation, t.generation)
	case request.To != t.name:
		err = fmt.Errorf("the peer_address of node %.80q leads to node %q", request.To, t.name)
	case sender == nil:
		err = fmt.Errorf("node %.80q is not a peer in the configuration of node %q", request.From, t.name)
	case request.Lane < 0 || request.Lane >= laneCount:
		err = fmt.Errorf("lane (%d) is unknown", request.Lane)
	case request.IsHistoryQuery:
		err = t.answerHistoryQuery()
	default:
		err = sender.checkRelease(request.ProcessID)
	}
	return sender, request, err
}

// verifyCertificate checks that the dialler of a TLS stream is node.
func verifyCertificate(stream *stream, node string) error {
	if stream.tls == nil {
		return nil
	}
	switch name, isNode, err := pki.GetPeerIdentity(stream.tls.ConnectionState()); {
	case err != nil:
		return err
	case !isNode:
		return fmt.Errorf("%q has a client certificate, and a peer needs a node certificate", name)
	case name != node:
		return fmt.Errorf("node %.80q presented the certificate of node %q", node, name)
	}
	return nil
}

func writeFirstFrame(stream *stream, payload []byte) error {
	return stream.writeAll(protocol.AppendFrame(protocol.AppendPreface(nil, protocol.PeerMagic), payload))
}

func readFirstFrame(stream *stream) ([]byte, error) {
	if err := protocol.ReadPreface(stream, protocol.PeerMagic); err != nil {
		return nil, err
	}
	return stream.frames.ReadFrame()
}
