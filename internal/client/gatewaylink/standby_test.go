package gatewaylink

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/client/clientcore"
	"github.com/cinderholt/meridian/internal/platform/pki"
)

func suspectConnection(l *Link) {
	updateLink(l, func() {
		l.connection.liveness.state, l.connection.liveness.deadline = livenessPinging, 0
		l.CheckLiveness()
	})
}

func TestFailoverTakesNoHandshake(t *testing.T) {
	for name, fail := range map[string]func(*fixture, *Link){
		"killed": func(f *fixture, _ *Link) { f.setState(0, gatewayKilled) },
		"frozen": func(f *fixture, l *Link) {
			f.setState(0, gatewayFrozen)
			suspectConnection(l)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(f *fixture) {
				l := f.connectWithStandby()
				fail(f, l)
				f.requireGateways(l, "1 -1")
				require.Len(f.t, f.listHandshakes(), 2)
				time.Sleep(time.Minute)
				f.requireGateways(l, "1 2")
			})
		})
	}
}

// advanceLink moves the core's clock, which synctest does not control, along with the bubble's.
func advanceLink(l *Link, duration time.Duration) {
	time.Sleep(duration)
	updateLink(l, func() {
		core := l.core.(*clientcore.Core)
		core.Advance(core.Now().Add(duration))
		l.CheckLiveness()
		l.Flush()
	})
}

func TestFrozenGatewayIsLeftEarlyOnlyForAStandby(t *testing.T) {
	for state, expected := range map[gatewayState][2]string{gatewayHealthy: {"1 -1", "1 -1"}, gatewayDegraded: {"0 1", "2 1"}, gatewayKilled: {"0 -1", "2 -1"}} {
		runWithFixture(t, func(f *fixture) {
			l := f.connectWithStandby()
			f.setState(0, gatewayFrozen)
			f.setState(1, state)
			updateLink(l, func() {
				l.core.SendPing()
				l.Flush()
			})
			advanceLink(l, pingDelay)
			advanceLink(l, standbyPingTimeout)
			f.requireGateways(l, expected[0])
			advanceLink(l, minPingTimeout-standbyPingTimeout)
			f.requireGateways(l, expected[1])
		})
	}
}

func TestRedirectExchangesTheConnectionAndTheStandby(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		l := f.connectWithStandby()
		for _, index := range []int{1, 0, 1} {
			updateLink(l, func() { l.startRedirect(f.addresses[index]) })
			time.Sleep(time.Minute)
			f.requireGateways(l, fmt.Sprint(index, 1-index))
		}
		require.Len(f.t, f.listHandshakes(), 2)
		updateLink(l, func() { l.startRedirect(f.addresses[2]) })
		time.Sleep(time.Minute)
		f.requireGateways(l, "2 0")
		require.Len(f.t, f.listHandshakes(), 3)
	})
}

func TestUnusableStandbyIsReplaced(t *testing.T) {
	for state, timeout := range map[gatewayState]time.Duration{
		gatewayKilled: 0, gatewayDegraded: (maxDegradedPongCount + 1) * standbyPingInterval, gatewayFrozen: 2*standbyPingInterval + initialInactivityTimeout,
	} {
		runWithFixture(t, func(f *fixture) {
			l := f.connectWithStandby()
			f.setState(1, state)
			time.Sleep(timeout + replacementTimeout)
			f.requireGateways(l, "0 2")
		})
	}
}

func TestFailoverSkipsAnUnusableStandby(t *testing.T) {
	for state, timeout := range map[gatewayState]time.Duration{gatewayDegraded: 0, gatewayFrozen: initialInactivityTimeout} {
		runWithFixture(t, func(f *fixture) {
			l := f.connectWithStandby()
			f.setState(1, state)
			f.setState(0, gatewayKilled)
			time.Sleep(timeout)
			f.requireGateways(l, "2 1")
		})
	}
}

// Handshakes that overload causes would keep a region overloaded.
func TestOverloadCostsNoStandby(t *testing.T) {
	for name, overload := range map[string]func(*fixture, *Link){
		"degraded": func(f *fixture, _ *Link) {
			f.setState(1, gatewayDegraded)
			time.Sleep(4 * standbyPingInterval)
		},
		"the suspect connection answers first": func(f *fixture, l *Link) {
			f.setState(0, gatewayFrozen)
			f.setState(1, gatewayFrozen)
			suspectConnection(l)
			f.setState(0, gatewayHealthy)
			f.setState(1, gatewayHealthy)
			updateLink(l, func() {
				l.core.SendPing()
				l.Flush()
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(f *fixture) {
				l := f.connectWithStandby()
				overload(f, l)
				f.setState(1, gatewayHealthy)
				time.Sleep(time.Minute)
				f.requireGateways(l, "0 1")
				require.Len(f.t, f.listHandshakes(), 2)
			})
		})
	}
}

func TestSlowGatewayPostponesTheStandby(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		l := f.connect()
		f.setState(0, gatewaySlow)
		time.Sleep(15 * time.Second)
		require.Len(f.t, f.listHandshakes(), 1)
		time.Sleep(time.Minute)
		f.requireGateways(l, "0 1")
	})
}

func TestAnswerToAnEarlierPingDoesNotFinishTheProbe(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		l := f.connect()
		sendPing := func() {
			l.core.SendPing()
			l.Flush()
		}
		updateLink(l, sendPing) // DESCRIBE_HOST precedes the first request, and would delay a slow gateway further.
		f.setState(0, gatewaySlow)
		updateLink(l, sendPing)
		time.Sleep(95 * time.Millisecond) // The answer arrives 5 ms after the probe is sent.
		updateLink(l, l.probeConnection)
		time.Sleep(time.Second)
		require.Len(f.t, f.listHandshakes(), 1)
	})
}

func TestStandbyWithARevokedCertificateIsNotActivated(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		directory := f.t.TempDir()
		require.NoError(f.t, pki.CreateAuthority(directory))
		for _, name := range []string{"gateway", "client"} {
			require.NoError(f.t, pki.IssueNodeCertificate(directory, name, nil, time.Hour))
		}
		gateway, err := pki.LoadNodeCredentials(directory, "gateway")
		require.NoError(f.t, err)
		client, err := pki.LoadNodeCredentials(directory, "client")
		require.NoError(f.t, err)
		f.serverTLS, f.config.TLS = gateway.ServerConfig(), client.DialConfig("")
		l := f.connectWithStandby()

		serial, err := pki.ReadSerial(directory, "gateway")
		require.NoError(f.t, err)
		require.NoError(f.t, pki.RevokeCertificate(directory, serial, ""))
		f.setState(0, gatewayKilled)
		f.requireGateways(l, "-1 -1")
	})
}

func TestNoStandbyIsKeptWithoutSupportOrBesideAnAgent(t *testing.T) {
	for name, test := range map[string]struct {
		prepare           func(*fixture)
		maxHandshakeCount int
	}{
		"first gateway":  {func(f *fixture) { f.setState(0, gatewayWithoutStandbys) }, 1},
		"second gateway": {func(f *fixture) { f.setState(1, gatewayWithoutStandbys) }, 25},
		"one address":    {func(f *fixture) { f.config.Endpoints = f.addresses[:1] }, 1},
		"agent":          {func(f *fixture) { f.config.Endpoints = append(f.config.Endpoints, "unix:/stopped") }, 1},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(f *fixture) {
				test.prepare(f)
				l := f.connect()
				time.Sleep(10 * time.Minute)
				f.requireGateways(l, "0 -1")
				require.LessOrEqual(f.t, len(f.listHandshakes()), test.maxHandshakeCount)
			})
		})
	}
}

func TestLostConnectionsAreReplacedOnceAndGradually(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		const linkCount = 600
		for index := range linkCount {
			f.config.HostID = fmt.Sprint("host-", index)
			f.connect()
		}
		time.Sleep(replacementTimeout)
		require.Len(f.t, f.listHandshakes(), 2*linkCount)
		f.setState(0, gatewayKilled)
		killedAt := time.Now()
		time.Sleep(time.Minute)

		handshakes, countsBySecond := f.listHandshakes()[2*linkCount:], map[time.Duration]int{}
		require.Len(f.t, handshakes, len(f.sockets[0]))
		for _, at := range handshakes {
			countsBySecond[at.Sub(killedAt)/time.Second]++
		}
		require.Zero(f.t, countsBySecond[0])
		for _, count := range countsBySecond {
			require.Less(f.t, count, len(handshakes)*2/5)
		}
	})
}
