package conformance_test

import (
	"io"
	"math"
	"net"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/platform/pki"
	"github.com/cinderholt/meridian/internal/testutil/skiptest"
	"github.com/cinderholt/meridian/test/conformance/command"
)

// The client has one endpoint, as behind a load balancer. Closing the stalled
// connection only after a timeout of several seconds would lose short sessions.
func checkStalledSocketIsReplaced(f *fixture) {
	b := f.startBalancer(1)
	stalled := b.relayUntilDone(f.sendQuery(command.Get, f.path), nil)
	stalled.isStalled.Store(true)
	read := f.sendQuery(command.Get, f.path)
	replacement := b.waitForConnection()
	time.Sleep(5 * pollInterval)
	require.False(f.t, stalled.hasEnded.Load(), "the client must dial while its connection is only suspect")
	replacement.relayResponses()
	b.relayUntilDone(read, nil)
	stalled.waitForEnd()
}

// Each address of one host name in turn is the only one that answers. All accept connections.
func checkEveryAddressIsDialed(f *fixture) {
	b, port, ips := f.newBalancer(), "0", []string{"127.0.0.1", "127.0.0.2", "127.0.0.3"}
	for _, ip := range ips {
		address, err := b.addListener(net.JoinHostPort(ip, port))
		if err != nil {
			skiptest.SkipUnlessCI(f.t, "the scenario needs the loopback address %s: %v", ip, err)
		}
		_, port, _ = net.SplitHostPort(address)
	}
	b.startDriver([]string{"gateways.test:" + port}, command.HostAddressesVariable+"="+strings.Join(ips, ","))
	for _, ip := range ips {
		var relayed []*balancedConnection // One of them may be a standby.
		b.relayUntilDone(f.sendQuery(command.Get, f.path), func(c *balancedConnection) bool {
			isHealthy := c.client.LocalAddr().String() == net.JoinHostPort(ip, port)
			if isHealthy {
				relayed = append(relayed, c)
			}
			return isHealthy
		})
		require.NotEmpty(f.t, relayed)
		for _, c := range relayed {
			c.isStalled.Store(true)
		}
	}
}

func checkBusyGatewayIsAwaited(f *fixture) {
	b := f.startBalancer(3)
	read := f.sendQuery(command.Get, f.path)
	busy := b.waitForBusyConnection()
	time.Sleep(1500 * time.Millisecond)
	require.Empty(f.t, b.accepted, "the client must not dial again once it has received a byte")
	_, err := io.CopyN(io.Discard, busy.gateway, 1)
	require.NoError(f.t, err)
	busy.relayResponses()
	b.relayUntilDone(read, nil)
}

// waitForBusyConnection sends the first byte of a TLS ServerHello on the next
// connection, as a gateway does when it has other handshakes to finish.
func (b *balancer) waitForBusyConnection() *balancedConnection {
	const handshakeRecordType = 22
	busy := b.waitForConnection()
	_, err := busy.Write([]byte{handshakeRecordType})
	require.NoError(b.fixture.t, err)
	return busy
}

func checkStalledAttemptIsOvertaken(f *fixture) {
	b := f.startBalancer(2)
	read := f.sendQuery(command.Get, f.path)
	stalled, next := b.waitForBusyConnection(), b.waitForConnection()
	require.False(f.t, stalled.hasEnded.Load(), "the next attempt must not wait for the end of the stalled one")
	next.relayResponses()
	b.relayUntilDone(read, nil)
	stalled.waitForEnd()
}

func checkHangingLookupLosesNoLock(f *fixture) {
	f.startDriverWithCopiedFiles([]string{command.HangingHost + ":1", f.proxies[0].Endpoints[0]})
	grant := f.createSession(shortTTL+time.Second, "").callMethod(command.Acquire, f.path).requireSuccess()
	time.Sleep(6 * time.Second) // The first lookup may time out, so that the reconnection starts another.
	f.dropConnections()
	f.completeRoundTrip()
	require.Positive(f.t, grant.getRemaining())
}

func checkUnresponsiveAttemptIsAbandoned(f *fixture) {
	b := f.startBalancer(3)
	read := f.sendQuery(command.Get, f.path)
	unresponsive, next := b.waitForConnection(), b.waitForBusyConnection()
	time.Sleep(time.Second)
	require.True(f.t, unresponsive.hasEnded.Load(), "the client must have one attempt at a time")
	next.client.Close()
	b.relayUntilDone(read, nil)
}

// The gateways answer each request after twice the time that makes them suspect.
// Only the first of those requests may cause a dial. With one endpoint, none is for a standby.
func checkSlowGatewayIsKept(f *fixture) {
	const requestCount = 5
	b := f.startBalancer(1)
	slow := b.relayUntilDone(f.sendQuery(command.Get, f.path), nil)
	for range requestCount {
		slow.writeMutex.Lock()
		read := f.sendQuery(command.Get, f.path)
		time.Sleep(900 * time.Millisecond)
		slow.writeMutex.Unlock()
		read.requireSuccess()
	}
	require.Less(f.t, len(b.accepted), requestCount-1)
	for len(b.accepted) > 0 {
		b.waitForConnection().waitForEnd()
	}
}

func checkConnectWaitsWithBackoff(f *fixture) {
	b := f.startBalancer(1)
	read := f.sendQuery(command.Get, f.path)
	b.waitForConnection().client.Close()
	start := time.Now()
	for range 7 {
		b.waitForConnection().client.Close()
	}
	require.Greater(f.t, time.Since(start), 750*time.Millisecond)
	b.relayUntilDone(read, nil)
}

// The cluster is rebuilt with a new certificate authority, so no wait could succeed.
func checkOtherAuthorityEndsCalls(f *fixture) {
	b := f.startBalancer(1)
	connection := b.relayUntilDone(f.sendQuery(command.Get, f.path), nil)
	_, acquisition := f.queueBehindCompetitor(f.createSession(shortTTL, ""))
	watch := f.sendQuery(command.Watch, f.path).requireSuccess()
	watch.callMethod(command.ReadWatch).requireSuccess()

	b.switchAuthority()
	connection.client.Close()
	acquisition.requireError("UNAVAILABLE")
	read := watch.callMethod(command.ReadWatch)
	if read.waitForResult().Stale { // The eight rejected handshakes can take longer than a watch stays current.
		read = watch.callMethod(command.ReadWatch)
	}
	read.requireError("UNAVAILABLE")
	b.relaysAll.Store(true)
	b.otherCluster.Store(nil)
	// One handshake with the other authority may still be in progress, and fail this call.
	require.Contains(f.t, []string{"", "UNAVAILABLE"}, f.sendQuery(command.Get, f.path).waitForResult().Error)
	b.fixture.completeRoundTrip()
}

// A client without a session has no timer that could deliver the error. The watch
// becomes stale first, because that update would otherwise race the eight rejected handshakes.
func checkOtherAuthorityEndsWatch(f *fixture) {
	b := f.startBalancer(1)
	connection := b.relayUntilDone(f.sendQuery(command.Get, f.path), nil)
	watch := f.sendQuery(command.Watch, f.path).requireSuccess()
	watch.callMethod(command.ReadWatch).requireSuccess()
	b.remainingClosures.Store(math.MaxInt64)
	connection.client.Close()
	require.True(f.t, watch.callMethod(command.ReadWatch).requireSuccess().result.Stale)

	read := watch.callMethod(command.ReadWatch)
	b.switchAuthority()
	b.remainingClosures.Store(0)
	read.requireError("UNAVAILABLE")
}

// One of the gateways behind a load balancer has an invalid certificate.
func checkOneRejectedGatewayEndsNoWait(f *fixture) {
	b := f.startBalancer(1)
	connection := b.relayUntilDone(f.sendQuery(command.Get, f.path), nil)
	holder, acquisition := f.queueBehindCompetitor(f.createSession(longTTL, ""))
	for _, outageLength := range []int64{0, 0, 8} { // Each connection resets the client's count of failures.
		b.remainingClosures.Store(outageLength)
		b.remainingRejections.Store(3)
		b.switchAuthority()
		connection.client.Close()
		connection = b.waitForConnection()
		connection.relayResponses()
		if last := b.relayUntilDone(f.sendQuery(command.Get, f.path), nil); last != nil {
			connection = last
		}
	}
	b.relaysAll.Store(true)
	f.releaseAsCompetitor(holder)
	acquisition.requireSuccess()
}

// The driver connects with wait for availability, so it exits only if its client recognizes the rejection.
func checkRejectedCertificateEndsConnect(f *fixture) {
	directory := f.t.TempDir()
	require.NoError(f.t, pki.CreateAuthority(directory))
	require.NoError(f.t, pki.IssueNodeCertificate(directory, "other", nil, time.Hour))
	settings, err := f.cluster.GetClientSettings(region)
	require.NoError(f.t, err)
	settings.CertFile, settings.KeyFile = pki.GetCertificatePath(directory, "other"), pki.GetKeyPath(directory, "other")
	f.driver = startDriver(f.t, f.driverArguments, settings.FormatEnvironment())
	var errorOutput strings.Builder
	f.child.Stderr = &errorOutput
	f.startProcess()
	select {
	case <-f.exited:
	case <-time.After(stepTimeout):
	}
	f.killProcess()
	require.Contains(f.t, errorOutput.String(), "certificate")
}

// switchAuthority answers new connections with the certificate of another cluster.
func (b *balancer) switchAuthority() {
	directory := b.fixture.t.TempDir()
	require.NoError(b.fixture.t, pki.CreateAuthority(directory))
	require.NoError(b.fixture.t, pki.IssueNodeCertificate(directory, "node", nil, time.Hour))
	credentials, err := pki.LoadNodeCredentials(directory, "node")
	require.NoError(b.fixture.t, err)
	b.otherCluster.Store(credentials.ServerConfig())
}
