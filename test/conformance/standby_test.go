package conformance_test

import (
	"math"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/testutil/polltest"
	"github.com/cinderholt/meridian/test/conformance/command"
)

// connectWithStandby replaces the client under test with one that has two endpoints of one gateway, and a
// certificate directory of its own. It returns once the standby is ready, and prevents new connections.
func (f *fixture) connectWithStandby() (directory string, active *balancedConnection) {
	b, endpoints := f.newBalancer(), make([]string, 2)
	for index := range endpoints {
		var err error
		endpoints[index], err = b.addListener("127.0.0.1:0")
		require.NoError(f.t, err)
	}
	directory, _ = f.startDriverWithCopiedFiles(endpoints)
	active = b.relayUntilDone(f.sendQuery(command.Get, f.path), nil)
	var standby *balancedConnection
	var acceptedAt time.Time
	var size int64
	// The client's bytes after a pause are its second PING, which shows that it has read the answer to the first.
	polltest.WaitUntil(f.t, stepTimeout, func() bool {
		if len(b.accepted) > 0 {
			standby, acceptedAt = <-b.accepted, time.Now()
			standby.relayResponses()
		}
		if standby != nil && time.Since(acceptedAt) < 4*time.Second {
			size = standby.requestSize.Load()
		}
		return standby != nil && standby.requestSize.Load() > size
	})
	b.remainingClosures.Store(math.MaxInt64)
	return directory, active
}

func checkStandbyKeepsLockAndWaiter(f *fixture) {
	_, active := f.connectWithStandby()
	session := f.createSession(longTTL, "")
	grant := session.callMethod(command.Acquire, f.otherPath).requireSuccess()
	holder, acquisition := f.queueBehindCompetitor(session)
	active.client.Close()
	f.releaseAsCompetitor(holder)
	acquisition.requireSuccess()
	require.Positive(f.t, grant.getRemaining())
}

func checkRevokedStandbyIsNotUsed(f *fixture) {
	directory, active := f.connectWithStandby()
	f.revokeGateway(directory)
	active.client.Close()
	f.sendQuery(command.Get, f.path).requireError("UNAVAILABLE")
}
