package gateway

import (
	"fmt"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/platform/pki"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/multipath"
	"github.com/cinderholt/meridian/internal/testutil/polltest"
)

// testTime stands still, so no timeout of a datagramClient expires.
const testTime = clock.Instant(time.Hour)

// datagramClient has a confirmed datagram path.
type datagramClient struct {
	*testClient
	end    multipath.ClientEnd
	socket *net.UDPConn
}

func (f *fixture) connectWithDatagrams(identity string) *datagramClient {
	c := &datagramClient{testClient: f.connect(identity)}
	c.writeStream(&meridianv1.Request{Operation: meridianv1.Operation_OPERATION_PING})
	c.end.SetSecret(multipath.Secret(c.readStream()[0].DatagramSecret))
	c.bindSocket(c.conn.LocalAddr().(*net.TCPAddr).IP)
	c.sendDatagram(c.end.TakeProbe(testTime))
	require.Empty(f.t, c.readDatagram())
	c.writeStream(newGet(0)) // The response acknowledges all requests.
	c.readStream()
	return c
}

func (c *datagramClient) bindSocket(address net.IP) {
	socket, err := net.DialUDP("udp", &net.UDPAddr{IP: address}, net.UDPAddrFromAddrPort(c.conn.RemoteAddr().(*net.TCPAddr).AddrPort()))
	require.NoError(c.t, err)
	c.t.Cleanup(func() { _ = socket.Close() })
	require.NoError(c.t, socket.SetDeadline(time.Now().Add(testTimeout)))
	c.socket = socket
}

func (c *datagramClient) encodeItem(request *meridianv1.Request) []byte {
	c.lastID++
	request.Id = c.lastID
	return protocol.AppendItem(nil, request)
}

func (c *datagramClient) writeStream(request *meridianv1.Request) {
	c.end.RequireStream()
	item := c.encodeItem(request)
	prefix, _ := c.end.EncodeOutput(nil, item, testTime)
	c.writeBytes(protocol.AppendFrame(prefix, item))
}

func (c *datagramClient) encodeDatagram(request *meridianv1.Request) []byte {
	datagram, isDatagram := c.end.EncodeOutput(nil, c.encodeItem(request), testTime)
	require.True(c.t, isDatagram)
	return datagram
}

func (c *datagramClient) sendDatagram(datagram []byte) {
	_, err := c.socket.Write(datagram)
	require.NoError(c.t, err)
}

func (c *datagramClient) decodeResponses(items []byte, err error) []*meridianv1.Response {
	require.NoError(c.t, err)
	var frame meridianv1.ResponseFrame
	require.NoError(c.t, frame.UnmarshalVT(items))
	return slices.DeleteFunc(frame.Responses, isProgressEvent)
}

func (c *datagramClient) readStream() (responses []*meridianv1.Response) {
	for len(responses) == 0 {
		payload, err := c.reader.ReadFrame()
		require.NoError(c.t, err)
		responses = c.decodeResponses(c.end.ReceiveFrame(payload, testTime))
	}
	return responses
}

func (c *datagramClient) readDatagram() []*meridianv1.Response {
	buffer := make([]byte, multipath.MaxDatagramSize)
	size, err := c.socket.Read(buffer)
	require.NoError(c.t, err)
	return c.decodeResponses(c.end.ReceiveDatagram(buffer[:size], testTime))
}

// requireRejection sends datagram, which must get no reply and add no request.
func (f *fixture) requireRejection(c *datagramClient, datagram []byte) {
	f.t.Helper()
	rejectedCount, sentCount := f.getCounter("gateway_datagrams_rejected"), f.getCounter("gateway_datagrams_sent")
	c.sendDatagram(datagram)
	polltest.WaitUntil(f.t, testTimeout/10, func() bool { return f.getCounter("gateway_datagrams_rejected") > rejectedCount })
	require.Equal(f.t, sentCount, f.getCounter("gateway_datagrams_sent"))
}

func (f *fixture) findConnection(c *datagramClient) (found *connection) {
	f.gateway.datagrams.mutex.Lock()
	defer f.gateway.datagrams.mutex.Unlock()
	for _, connection := range f.gateway.datagrams.connections {
		if connection.address == c.conn.LocalAddr().String() {
			found = connection
		}
	}
	return found
}

func TestResponseTakesThePathOfItsRequestIfItFits(t *testing.T) {
	f := startFixture(t, 0)
	client := f.connectWithDatagrams("worker")
	client.sendDatagram(client.encodeDatagram(newGet(100)))
	require.Len(t, client.readDatagram()[0].State.Value, 100)
	client.sendDatagram(client.encodeDatagram(newGet(multipath.MaxDatagramSize)))
	require.Len(t, client.readStream()[0].State.Value, multipath.MaxDatagramSize)

	connection := f.findConnection(client)
	require.True(t, connection.datagramFootprints.Read.IsComplete() && connection.datagramFootprints.Write.IsComplete())
	client.writeStream(&meridianv1.Request{Operation: meridianv1.Operation_OPERATION_PING})
	require.Empty(t, client.readStream()[0].DatagramSecret, "only the first PING gets the secret")
}

func TestGatewayRepeatsALostResponse(t *testing.T) {
	f := startFixture(t, 0)
	client := f.connectWithDatagrams("worker")
	client.sendDatagram(client.encodeDatagram(newGet(100)))
	_, err := client.socket.Read(make([]byte, multipath.MaxDatagramSize))
	require.NoError(t, err)
	time.Sleep(minReplyInterval)
	client.sendDatagram(client.end.TakeRepeat(client.end.NextDeadline()))
	require.Len(t, client.readDatagram()[0].State.Value, 100)
}

func TestRequestsInDatagramsPostponeTheIdleTimeout(t *testing.T) {
	f := startFixture(t, 0)
	client := f.connectWithDatagrams("worker")
	connection := f.findConnection(client)
	previous := connection.lastRequestAt.Load()
	client.sendDatagram(client.encodeDatagram(newGet(0)))
	client.readDatagram()
	require.Greater(t, connection.lastRequestAt.Load(), previous)
}

func TestRightsAndRateLimitsApplyToDatagrams(t *testing.T) {
	f := startFixture(t, 0)
	limited := *f.config
	limited.Limits = []config.IdentityLimits{{Identity: "observer", MaxRequestsPerSecond: 2}}
	f.gateway.SetConfig(&limited)
	client := f.connectWithDatagrams("observer")
	client.sendDatagram(client.encodeDatagram(newAcquire()))
	requireStatus(t, client.readDatagram()[0], meridianv1.Status_STATUS_PERMISSION_DENIED, "")
	polltest.WaitUntil(t, testTimeout, func() bool {
		client.sendDatagram(client.encodeDatagram(newGet(0)))
		return client.readDatagram()[0].Status == meridianv1.Status_STATUS_RESOURCE_EXHAUSTED
	})
}

func TestGatewayFollowsANewPortButNoOtherAddress(t *testing.T) {
	f := startFixture(t, 0)
	client := f.connectWithDatagrams("worker")
	datagram := client.encodeDatagram(newGet(0))
	client.bindSocket(net.IPv4(127, 0, 0, 2))
	f.requireRejection(client, datagram)

	client.bindSocket(net.IPv4(127, 0, 0, 1))
	client.sendDatagram(datagram)
	require.Len(t, client.readDatagram(), 1)
	polltest.WaitUntil(t, testTimeout, func() bool { return f.getCounter("gateway_datagrams_sent") == 2 })
	for _, invalid := range [][]byte{datagram, datagram[:20], {}, make([]byte, 9000), append(client.encodeDatagram(newGet(0)), 0)} {
		f.requireRejection(client, invalid)
	}
}

func TestGatewayOnAllAddressesRepliesFromTheDialedOne(t *testing.T) {
	f := startFixtureAt(t, ":0", 0)
	f.dialedAddress = fmt.Sprintf("127.0.0.2:%d", f.gateway.Address().(*net.TCPAddr).Port)
	client := f.connectWithDatagrams("worker")
	client.sendDatagram(client.encodeDatagram(newGet(0)))
	require.Len(t, client.readDatagram(), 1)
}

func TestRevocationAndCloseEndTheDatagramPath(t *testing.T) {
	f := startFixture(t, testTimeout)
	closed, revoked := f.connectWithDatagrams("observer"), f.connectWithDatagrams("worker")
	require.NoError(t, closed.conn.Close())
	polltest.WaitUntil(t, testTimeout, func() bool { return f.getCounter("gateway_connections_closed") == 1 })
	f.requireRejection(closed, closed.encodeDatagram(newGet(0)))
	require.Nil(t, f.findConnection(closed))

	serial, err := pki.ReadSerial(f.directory, "worker")
	require.NoError(t, err)
	require.NoError(t, pki.RevokeCertificate(f.directory, serial, ""))
	require.NoError(t, f.gateway.options.Credentials.Reload())
	require.Len(t, f.gateway.options.Credentials.RecheckPeers(), 1)
	polltest.WaitUntil(t, testTimeout/2, func() bool { return f.getCounter("gateway_connections_closed") == 2 })
	f.requireRejection(revoked, revoked.encodeDatagram(newAcquire()))
}

func TestFloodInDatagramsPausesItsConnection(t *testing.T) {
	f := startFixture(t, testTimeout)
	client := f.connectWithDatagrams("worker")
	connection, pause := f.findConnection(client), make(chan struct{})
	for isPaused := false; !isPaused; {
		require.Less(t, client.lastID, uint64(10_000), "the connection is not paused")
		connection.identity.ChargeLocalCost(1<<28, time.Now()) // The identity's other connections flood too.
		client.sendDatagram(client.encodeDatagram(&meridianv1.Request{Operation: meridianv1.Operation_OPERATION_PING}))
		client.readDatagram()
		connection.input.mutex.Lock()
		if isPaused = connection.input.pause != nil; isPaused {
			connection.input.pause = pause // The test decides when it ends.
		}
		connection.input.mutex.Unlock()
	}
	datagram := client.encodeDatagram(newGet(0))
	f.requireRejection(client, datagram)
	close(pause)
	client.sendDatagram(datagram)
	require.Len(t, client.readDatagram(), 1)
}

func TestFloodOfProbesGetsFewReplies(t *testing.T) {
	f := startFixture(t, 0)
	client, start := f.connectWithDatagrams("worker"), time.Now()
	client.end.ResetConfirmation()
	const probeCount = 200
	for index := range probeCount {
		client.sendDatagram(client.end.TakeProbe(testTime.Add(time.Duration(index) * time.Hour)))
	}
	polltest.WaitUntil(t, testTimeout, func() bool { return f.getCounter("gateway_datagrams_received") == 1+probeCount })
	require.LessOrEqual(t, f.getCounter("gateway_datagrams_sent"), uint64(2+time.Since(start)/minReplyInterval))
}

// The test holds the input lock as a socket's reader does whose requests are not yet submitted.
func TestDatagramWaitsForTheEarlierRequestsOfItsSocket(t *testing.T) {
	f := startFixture(t, 0)
	client := f.connectWithDatagrams("worker")
	connection := f.findConnection(client)
	var requests requestBuffer
	f.gateway.lockInput(&requests, &connection.input)
	_, err := connection.addFrame(&requests, protocol.AppendItem(nil, &meridianv1.Request{Id: 1000, Operation: meridianv1.Operation_OPERATION_GET, Namespace: "orders", Name: "a"}), time.Now())
	require.NoError(t, err)
	client.sendDatagram(client.encodeDatagram(newGet(0)))
	time.Sleep(50 * time.Millisecond)
	f.gateway.submitRequestBuffer(&requests)
	polltest.WaitUntil(t, testTimeout, func() bool { return f.getCounter("gateway_datagrams_received") == 2 })
	client.writeStream(newGet(0))
	require.EqualValues(t, 1000, client.readStream()[0].Id)
}
