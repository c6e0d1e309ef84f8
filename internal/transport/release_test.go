package transport

import (
	"encoding/json"
	"log/slog"
	"net"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

// The fields of a hello that decide how each release answers a probe.
type (
	helloOfRelease5 struct {
		Lane peerpb.Lane `json:"lane"`
	}
	helloOfRelease6 struct {
		helloOfRelease5
		IsGatewayOnly bool `json:"gateway_only"`
	}
)

func (h helloOfRelease5) getLane() peerpb.Lane { return h.Lane }

// serveEarlierRelease answers each hello as a release whose hello is a T, and counts its rejections.
func serveEarlierRelease[T interface{ getLane() peerpb.Lane }](t *testing.T, listener net.Listener, rejectionCount *atomic.Int32) {
	for {
		socket, err := listener.Accept()
		if err != nil {
			return
		}
		var request T
		stream, answer := newStream(t.Context(), socket), processIDPrefix+"EARLIER"
		if payload, err := readFirstFrame(stream); err != nil {
			continue
		} else if err := json.Unmarshal(payload, &request); err != nil {
			answer = "decode hello: " + err.Error()
		} else if request.getLane() < 0 {
			answer = "lane (-1) is unknown"
		}
		if answer[:1] != processIDPrefix {
			rejectionCount.Add(1)
		}
		_ = writeFirstFrame(stream, []byte(answer)) // The dialler reports a failure.
	}
}

func TestHandshakeNeedsRelease6(t *testing.T) {
	t.Parallel()
	for release, serve := range map[string]func(*testing.T, net.Listener, *atomic.Int32){
		"0.5.0": serveEarlierRelease[helloOfRelease5], "0.6.0": serveEarlierRelease[helloOfRelease6],
	} {
		t.Run(release, func(t *testing.T) {
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			require.NoError(t, err)
			defer listener.Close()
			var probeCount atomic.Int32
			go serve(t, listener, &probeCount)
			isDelivered := false
			local, err := Start(Options{
				Node: "a1", Deliver: func(*peerpb.Envelope) { isDelivered = true }, Logger: slog.New(slog.DiscardHandler),
				Config: &config.Config{Cluster: "test", Nodes: []config.Node{
					{Name: "a1", Region: "a", PeerAddress: "127.0.0.1:0"}, {Name: "a2", Region: "a", PeerAddress: listener.Addr().String()},
				}},
			})
			require.NoError(t, err)
			defer local.Close()

			socket, err := net.Dial("tcp", local.listener.Addr().String())
			require.NoError(t, err)
			incomingError := new(Transport).sendHello(newStream(t.Context(), socket),
				hello{Cluster: "test", From: "a2", To: "a1", ProcessID: "EARLIER"})
			socket, err = net.Dial("tcp", listener.Addr().String())
			require.NoError(t, err)
			_, outgoingError := local.openStream(socket, local.findPeer("a2").links[dataLane])
			for _, err := range []error{incomingError, outgoingError} {
				if release == "0.5.0" {
					require.ErrorContains(t, err, `node "a2" runs a release before 0.6.0`)
				} else {
					require.NoError(t, err)
				}
			}
			require.EqualValues(t, 1, probeCount.Load())
			local.deliverEnvelope(local.findPeer("a2"), &peerpb.Envelope{}) // As if another node had relayed it.
			require.Equal(t, release == "0.6.0", isDelivered)
		})
	}
}
