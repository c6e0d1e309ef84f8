package lockstate

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/regional/lockstate/statepb"
)

// applySettings keeps the table, and gives its namespace the other fields of namespace.
func (f *fixture) applySettings(namespace *meridianv1.Namespace) {
	fastMilliseconds := clock.ToMilliseconds(directory.DefaultFastDuration)
	f.context.LeaseMilliseconds[meridianv1.Policy_POLICY_FAST] = fastMilliseconds
	namespace.Name, namespace.Epoch, namespace.TableId = testNamespace, 1, 1
	namespace.Policy = max(namespace.Policy, meridianv1.Policy_POLICY_ANY_PEER)
	if namespace.SuspendedGroup == "" {
		namespace.Group = "local"
	}
	f.apply(&statepb.Command{Kind: &statepb.Command_ApplyView{ApplyView: BuildView(&meridianv1.Directory{
		Index: f.state.view.Index + 1, DurationMs: 15_000, LongestDurationMs: 15_000, FastDurationMs: fastMilliseconds, LongestFastDurationMs: fastMilliseconds,
		Groups: []*meridianv1.Group{{Name: "local"}}, Namespaces: []*meridianv1.Namespace{namespace},
	}, "local")}})
}

func (f *fixture) acquireWithTTL(sessionID uint64, ttl time.Duration) *meridianv1.Response {
	request := buildAcquire(sessionID, false, "a")
	request.Attach = &meridianv1.Attach{TtlMs: clock.ToMilliseconds(ttl)}
	return f.write(request)
}

func (f *fixture) readValidity(token int64) time.Duration {
	return clock.FromMilliseconds(f.read(&meridianv1.Request{Operation: meridianv1.Operation_OPERATION_VALIDATE_TOKEN, Name: "a", Token: token}).ValidityMs)
}

func TestValidityIsTheLeasePlusTheOverrun(t *testing.T) {
	f := newFixture(t)
	f.applySettings(&meridianv1.Namespace{MaxTtlMs: 120_000, LeaseOverrunMs: 105_000})
	require.Contains(t, f.acquireWithTTL(1, 121*time.Second).Message, "session TTL (2m1s) exceeds the maximum TTL (2m0s)")
	grant := f.acquireWithTTL(2, 2*time.Minute)
	require.EqualValues(t, 117_000, grant.ValidityMs)
	require.Equal(t, 12*time.Second, f.readValidity(grant.Token))

	f.applySettings(&meridianv1.Namespace{MaxTtlMs: 5000})
	require.EqualValues(t, 5000, f.read(buildRenewal(2, grant.Incarnation)).ValidityMs)
	f.setLease(0)
	require.Equal(t, meridianv1.Status_STATUS_UNAVAILABLE, f.read(buildRenewal(2, grant.Incarnation)).Status)
}

func TestSuspendedTableAnswersNothingAndKeepsItsLocks(t *testing.T) {
	f := newFixture(t)
	grant := f.acquire(1, "a")
	f.applySettings(&meridianv1.Namespace{SuspendedGroup: "local"})
	require.Equal(t, meridianv1.Status_STATUS_UNAVAILABLE, f.read(buildRenewal(1, grant.Incarnation)).Status)
	require.Equal(t, meridianv1.Status_STATUS_UNAVAILABLE, f.acquire(2, "b").Status)
	f.applySettings(&meridianv1.Namespace{})
	require.Equal(t, grant.Token, f.getLock("a").Token)
}

func TestFastHolderExpiresAfterTheLeaseDuration(t *testing.T) {
	f := newFixture(t)
	f.applySettings(&meridianv1.Namespace{Policy: meridianv1.Policy_POLICY_FAST})
	idle := f.acquire(2, "b")
	f.write(buildRelease(2, idle.Token, "b"))
	token := f.acquire(1, "a").Token
	require.Empty(t, f.advanceClock(3*time.Second))
	require.Equal(t, directory.DefaultFastDuration-3*time.Second, f.readValidity(token))

	require.Empty(t, f.advanceClock(f.context.Drift.AddMargin(directory.DefaultFastDuration)-3*time.Second-1))
	require.Equal(t, []uint64{1}, f.advanceClock(1)[0].GetExpire().SessionIds)
}

func TestFastHolderKeepsItsTTLDuringTheResidualValidity(t *testing.T) {
	f := newFixture(t)
	f.acquire(1, "a")
	f.applySettings(&meridianv1.Namespace{Policy: meridianv1.Policy_POLICY_FAST, ResidualValidity: &meridianv1.ResidualValidity{DurationMs: 15_000}})
	require.Empty(t, f.advanceClock(testTTL))
	f.applySettings(&meridianv1.Namespace{Policy: meridianv1.Policy_POLICY_FAST})
	require.Len(t, f.advanceClock(0), 1)
}
