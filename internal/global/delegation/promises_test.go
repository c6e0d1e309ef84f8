package delegation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

func TestAcknowledgementGuards(t *testing.T) {
	type request = peerpb.LeaseRequest
	for name, test := range map[string]struct {
		voter         string
		prepare       func(*fixture, *request)
		expectedCount int
	}{
		"full voter":                    {"b", func(*fixture, *request) {}, 2},
		"witness has only the majority": {"w1", func(*fixture, *request) {}, 1},
		"earlier epoch":                 {"b", func(f *fixture, _ *request) { f.requireAdminSuccess(`set_duration {duration_ms: 5000}`) }, 0},
		"later epoch":                   {"b", func(_ *fixture, r *request) { r.Leases[0].Epoch++ }, 1},
		"revoked":                       {"b", func(f *fixture, _ *request) { f.revokeLease("a") }, 1},
		"another global log":            {"b", func(_ *fixture, r *request) { r.GlobalLogId++ }, 0},
		"unknown group":                 {"b", func(_ *fixture, r *request) { r.Group = "z" }, 0},
		"destroyed group": {"b", func(f *fixture, r *request) {
			f.requireAdminSuccess(`attest_destroyed {region: "a"}`)
			r.Leases = f.newLeaseRequest(f.findGroup("a")).Leases
		}, 0},
		"destroyed voter that the terms still name": {"b", func(f *fixture, r *request) {
			f.requireAdminSuccess(`set_duration {duration_ms: 5000}`)
			f.requireAdminSuccess(`attest_destroyed {voter: "b"}`)
			r.Leases = f.newLeaseRequest(f.findGroup("a")).Leases
		}, 0},
		"not caught up": {"b", func(f *fixture, _ *request) {
			f.voters["b"] = NewPromiseTable("b", f.getDrift, f.now)
			f.voters["b"].InstallSnapshot(f.state, f.now)
		}, 0},
		"state went backwards": {"b", func(f *fixture, _ *request) {
			earlier := f.state
			f.revokeLease("a")
			f.voters["b"].InstallSnapshot(earlier, f.now)
		}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.useVoterTerms()
			r := f.newLeaseRequest(f.findGroup("a"))
			test.prepare(f, r)
			for _, r.Probe = range []bool{true, false} {
				grants := f.voters[test.voter].Acknowledge(r, f.now)
				require.Len(t, grants, test.expectedCount)
			}
		})
	}
}

func TestPromiseDurations(t *testing.T) {
	renewLease := func(f *fixture, isProbe bool) {
		request := f.newLeaseRequest(f.findGroup("a"))
		request.Probe = isProbe
		f.voters["b"].Acknowledge(request, f.now)
	}
	for name, test := range map[string]struct {
		act      func(*fixture)
		expected time.Duration
	}{
		"probe":    {func(f *fixture) { renewLease(f, true) }, 0},
		"renewal":  {func(f *fixture) { renewLease(f, false) }, promiseDuration / 2},
		"restart":  {func(f *fixture) { f.restartVoter("b") }, promiseDuration},
		"snapshot": {func(f *fixture) { f.voters["b"].InstallSnapshot(f.state, f.now) }, promiseDuration},
		"transfer, then a shorter renewal": {func(f *fixture) {
			f.useFormat4()
			f.releaseOwnership("c")
			renewLease(f, false)
		}, promiseDuration},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.useVoterTerms()
			f.runFor(time.Second)
			f.requireAdminSuccess(`move_namespace {name: "c" region: "a"}`)
			f.requireAdminSuccess(`set_duration {duration_ms: 4500}`)
			f.now = f.now.Add(time.Hour)
			test.act(f)
			require.InDelta(t, test.expected.Milliseconds(), f.voters["b"].ListPromises(f.now)[0].RemainingMs, 1)
		})
	}
}

// An acceptor hears of a peer's higher max_clock_drift only after its own start.
func TestTakeoverWaitsForARaisedClockDrift(t *testing.T) {
	f := newFixture(t)
	f.raisedDrift = 0.5
	f.runFor(time.Minute)
	f.stoppedGroups = []string{"a"}
	f.runFor(2 * promiseDuration)
	require.Equal(t, "a", f.findNamespace("a").Group)
	require.True(t, slices.ContainsFunc(f.voters["w1"].BuildReport(f.now).Promises, func(promise *peerpb.PromiseReport) bool {
		return promise.Group == "a" && !promise.Expired
	}), "the witness's promise has expired")
	f.runFor(promiseDuration)
	require.NotEqual(t, "a", f.findNamespace("a").Group)
}
