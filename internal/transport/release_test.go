package transport

import (
	"log/slog"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/platform/pki"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

func acceptEveryHello(t *testing.T, listener net.Listener, answer string) {
	for {
		socket, err := listener.Accept()
		if err != nil {
			return
		}
		stream := newStream(t.Context(), socket)
		if _, err := readFirstFrame(stream); err == nil {
			_ = writeFirstFrame(stream, []byte(answer)) // The dialler reports a failure.
		}
	}
}

func TestHandshakeNeedsRelease7(t *testing.T) {
	t.Parallel()
	for release, processID := range map[string]string{"without process IDs": "", "0.6.0": "EARLIER", "0.7.0": "0.7.PREVIOUS"} {
		t.Run(release, func(t *testing.T) {
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			require.NoError(t, err)
			defer listener.Close()
			answer := processID
			if processID != "" {
				answer = processIDPrefix + processID
			}
			go acceptEveryHello(t, listener, answer)
			isDelivered := false
			local, err := Start(Options{
				Node: "a1", Deliver: func(*peerpb.Envelope) { isDelivered = true }, Logger: slog.New(slog.DiscardHandler),
				Config: &config.Config{Cluster: "test", Nodes: []config.Node{
					{Name: "a1", Region: "a", PeerAddress: "127.0.0.1:0"}, {Name: "a2", Region: "a", PeerAddress: listener.Addr().String()},
				}},
			})
			require.NoError(t, err)
			defer local.Close()

			socket, err := net.Dial("tcp", listener.Addr().String())
			require.NoError(t, err)
			_, err = local.openStream(socket, local.findPeer("a2").links[dataLane])
			results := []error{err}
			for _, isGatewayOnly := range []bool{false, true} {
				socket, err := net.Dial("tcp", local.listener.Addr().String())
				require.NoError(t, err)
				results = append(results, new(Transport).sendHello(newStream(t.Context(), socket),
					hello{Cluster: "test", From: "a2", To: "a1", ProcessID: processID, IsGatewayOnly: isGatewayOnly}))
			}
			for _, err := range results {
				if release == "0.7.0" {
					require.NoError(t, err)
				} else {
					require.ErrorContains(t, err, `node "a2" runs a release before 0.7.0`)
				}
			}
			local.deliverEnvelope(local.findPeer("a2"), &peerpb.Envelope{}) // As if another node had relayed it.
			require.Equal(t, release == "0.7.0", isDelivered)
		})
	}
}

// A starting node admits clients once each peer's list has been reported.
func TestHandshakeWithoutRevocationsAdmitsNoClient(t *testing.T) {
	local := &Transport{credentials: &pki.Credentials{}, reportRevocations: func(peer string, ids []string) {
		t.Errorf("the handshake of %s is reported as a list of %d revocations", peer, len(ids))
	}}
	require.NoError(t, local.exchangeRevocations(nil, "release-0.6.0", false, true))
}
