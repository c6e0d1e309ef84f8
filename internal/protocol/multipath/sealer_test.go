package multipath

import (
	"encoding/binary"
	"encoding/hex"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

var testSecret = Secret([]byte("path-id:0123456789abcdef0123456789abcdef"))

func newEnds() (*ClientEnd, *GatewayEnd) {
	client, gateway := &ClientEnd{}, NewGatewayEnd(testSecret)
	client.SetSecret(testSecret)
	return client, &gateway
}

func canOpen(receiver *sealer, datagram []byte) bool {
	_, isValid := receiver.openDatagram(slices.Clone(datagram))
	return isValid
}

func TestReplayedReflectedAndModifiedDatagramsAreRejected(t *testing.T) {
	client, gateway := newEnds()
	first, second := client.encodeProbe(nil, 0), client.encodeProbe(nil, 0)
	require.False(t, canOpen(&client.sealer, second), "reflected")
	for index := range second {
		modified := slices.Clone(second)
		modified[index]++
		require.False(t, canOpen(&gateway.sealer, modified), "modified at %d", index)
		require.False(t, canOpen(&gateway.sealer, second[:index]), "truncated at %d", index)
	}
	require.True(t, canOpen(&gateway.sealer, second))
	require.False(t, canOpen(&gateway.sealer, second), "replayed")
	require.False(t, canOpen(&gateway.sealer, first), "late")
	require.EqualValues(t, 1, gateway.CountLostDatagrams())
}

func TestEachEpochHasItsOwnKey(t *testing.T) {
	client, gateway := newEnds()
	for epoch := range uint64(3) {
		client.sentNumber = (epoch+1)<<epochShift - 2
		require.True(t, canOpen(&gateway.sealer, client.encodeProbe(nil, 0)))
		staleSender := client.sealer
		withStaleKey := staleSender.sealDatagram(client.appendSegment(binary.BigEndian.AppendUint64(testSecret[:idSize:idSize], client.sentNumber+1), nil, 0))
		require.False(t, canOpen(&gateway.sealer, withStaleKey))
		require.True(t, canOpen(&gateway.sealer, client.encodeProbe(nil, 0)))
	}
}

// Other implementations must produce the same bytes.
func TestDatagramMatchesTheSpecification(t *testing.T) {
	client, _ := newEnds()
	client.sentSize, client.acknowledgedSize, client.receivedSize, client.skippedCount = 5, 5, 6, 7
	require.Equal(t, "706174682d69643a000000000000000153a237dc13a30dbb5487d2dbf8355b4c1840c71c58658f139cc79f3f1c1b32818a46ef7bd0abf98a3899", hex.EncodeToString(client.encodeDatagram(nil, []byte("\x0a\x02\x08\x09"), 0)))

	client, _ = newEnds()
	client.sentNumber = 1<<epochShift - 1
	require.Equal(t, "706174682d69643a0000000000400000e8e58025f8c2b24d71163d4aaaf02a0fcd9275f31bc6f86e9077ef76369cd31b4bb23a9081cf", hex.EncodeToString(client.encodeProbe(nil, 0)))
}

func TestSegmentWithAGapOrAFalseAcknowledgementIsAnError(t *testing.T) {
	for _, modify := range []func(*ClientEnd){
		func(c *ClientEnd) { c.sentSize, c.acknowledgedSize = 1, 1 },
		func(c *ClientEnd) { c.receivedSize = 1 },
	} {
		client, gateway := newEnds()
		modify(client)
		input, err := gateway.ReceiveDatagram(client.encodeDatagram(nil, []byte("\x0a\x00"), 0))
		require.ErrorContains(t, err, "must not exceed")
		require.Empty(t, input.Items)
	}
}

// FuzzAuthenticatedSegments takes the plaintext from a client that has the secret and obeys no rule.
func FuzzAuthenticatedSegments(f *testing.F) {
	f.Add(make([]byte, segmentHeaderSize+2), append(make([]byte, segmentHeaderSize), 0x0a, 0))
	f.Fuzz(func(t *testing.T, first, second []byte) {
		client, gateway := newEnds()
		gateway.EncodeProbeReply(nil)
		for _, plaintext := range [][]byte{first, second} {
			_, _ = gateway.ReceiveFrame(plaintext)
			_, _ = gateway.ReceiveDatagram(client.sealDatagram(append(client.beginDatagram(nil), plaintext...)))
			encoded, _ := gateway.EncodeOutput(nil, []byte("\x00\x00\x00\x02\x0a\x00"))
			require.LessOrEqual(t, len(encoded), MaxDatagramSize)
		}
	})
}
