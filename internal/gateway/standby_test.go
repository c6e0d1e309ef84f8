package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/platform/pki"
	"github.com/cinderholt/meridian/internal/testutil/polltest"
)

func (c *testClient) ping(isStandby bool) *meridianv1.Response {
	return c.call(&meridianv1.Request{Operation: meridianv1.Operation_OPERATION_PING, Standby: isStandby})
}

func (f *fixture) getCounter(name string) uint64 {
	counters := map[string]uint64{}
	f.gateway.addCounters(counters)
	return counters[name]
}

func TestStandbyHasNoWaitersAndAcceptsOnlyPing(t *testing.T) {
	f := startFixture(t, 0)
	client := f.connect("worker")
	requireStatus(t, client.call(newAcquire()), meridianv1.Status_STATUS_OK, "")
	require.True(t, client.ping(true).Standby)
	polltest.WaitUntil(t, testTimeout, func() bool { return f.disconnectCount.Load() == 1 })
	requireStatus(t, client.call(newGet(0)), meridianv1.Status_STATUS_FAILED_PRECONDITION, "only PING")

	require.False(t, client.ping(false).Standby)
	requireStatus(t, client.call(newGet(0)), meridianv1.Status_STATUS_OK, "")
	require.EqualValues(t, 1, f.getCounter("gateway_standbys_opened"))
	require.EqualValues(t, 1, f.getCounter("gateway_standbys_activated"))
}

func TestStandbysHaveAConnectionLimitOfTheirOwn(t *testing.T) {
	f := startFixture(t, 0)
	limited := *f.config
	limited.Limits = []config.IdentityLimits{{Identity: "worker", MaxConnections: 1}}
	f.gateway.SetConfig(&limited)
	credentials := f.issueCredentials("worker")
	standby := f.dial(credentials)
	require.Positive(t, standby.ping(true).StandbySpreadMs)

	active := f.dial(credentials)
	require.False(t, active.ping(false).Standby)
	requireStatus(t, active.ping(true), meridianv1.Status_STATUS_RESOURCE_EXHAUSTED, "max_connections")
	requireStatus(t, standby.ping(false), meridianv1.Status_STATUS_RESOURCE_EXHAUSTED, "max_connections")
	requireStatus(t, standby.call(newGet(0)), meridianv1.Status_STATUS_FAILED_PRECONDITION, "only PING")

	require.NoError(t, standby.conn.Close())
	polltest.WaitUntil(t, testTimeout, func() bool { return f.getCounter("gateway_standbys_closed") == 1 })
	requireStatus(t, f.dial(credentials).receiveResponse(), meridianv1.Status_STATUS_RESOURCE_EXHAUSTED, "max_connections")
	require.True(t, active.ping(true).Standby)
}

func TestProcessBehindAnAgentCannotMakeItsConnectionAStandby(t *testing.T) {
	agent := startFixture(t, 0).connect("worker")
	agent.sendCopies(&meridianv1.Request{Operation: meridianv1.Operation_OPERATION_SELECT_STREAM, StreamId: 2}, 1)
	require.EqualValues(t, 2, agent.ping(true).StreamId)
	pong := agent.receiveResponse()
	require.False(t, pong.Standby)
	require.Zero(t, pong.StandbySpreadMs)
}

func TestRevocationClosesAStandby(t *testing.T) {
	f := startFixture(t, testTimeout)
	client := f.connect("worker")
	require.True(t, client.ping(true).Standby)
	serial, err := pki.ReadSerial(f.directory, "worker")
	require.NoError(t, err)
	require.NoError(t, pki.RevokeCertificate(f.directory, serial, ""))
	require.NoError(t, f.gateway.options.Credentials.Reload())
	require.Len(t, f.gateway.options.Credentials.RecheckPeers(), 1)
	polltest.WaitUntil(t, testTimeout/2, func() bool { return f.getCounter("gateway_standbys_closed") == 1 })
}
