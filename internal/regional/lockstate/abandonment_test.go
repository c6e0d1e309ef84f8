package lockstate

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/regional/lockstate/statepb"
)

func buildAbandonment(incarnation uint64) *meridianv1.Request {
	return &meridianv1.Request{Operation: meridianv1.Operation_OPERATION_ABANDON_SESSION, SessionId: 1, Incarnation: incarnation}
}

func (f *fixture) requireExpiryAt(expected clock.Instant) {
	f.t.Helper()
	isExpiry := func(command *statepb.Command) bool { return command.GetExpire() != nil }
	require.False(f.t, slices.ContainsFunc(f.advanceClock(expected.Sub(f.context.Now)-time.Millisecond), isExpiry), "the expiry is early")
	require.True(f.t, slices.ContainsFunc(f.advanceClock(2*time.Millisecond), isExpiry), "the expiry is late")
}

func TestRenewalAfterTheDeadlineProlongsNoLock(t *testing.T) {
	for _, isSingleUse := range []bool{false, true} {
		f := newFixture(t)
		renewal := buildRenewal(1, f.acquire(1, "a").Incarnation)
		renewal.SingleUse = isSingleUse
		f.advanceClock(testTTL - time.Millisecond)
		require.NotZero(t, f.read(renewal).Renewals[0])
		expiryTime := f.context.Now.Add(f.context.Drift.AddMargin(testTTL))
		f.advanceClock(testTTL + time.Millisecond)
		if late := f.read(renewal); isSingleUse {
			require.Zero(t, late.Renewals[0])
			require.True(t, late.Stale, "the session has not expired yet")
		} else {
			require.Zero(t, late.ValidityMs)
			require.NotZero(t, late.Renewals[0], "the session has not expired yet")
		}
		f.requireExpiryAt(expiryTime)
	}
}

func TestAbandonedSessionExpiresAfterTheAllowanceForDrift(t *testing.T) {
	f := newFixture(t)
	granted := f.acquire(1, "a")
	f.advanceClock(testTTL - time.Second)
	f.read(buildRenewal(1, granted.Incarnation))
	f.advanceClock(time.Second)
	f.read(buildAbandonment(granted.Incarnation))
	expiryTime := f.context.Now.Add(f.context.Drift.AddMargin(protocol.MaxAbandonmentLead+testTTL) - testTTL)

	f.read(buildRenewal(1, granted.Incarnation))
	require.Equal(t, statusRetry, f.acquire(1, "b").Status, "a delayed command")
	require.Zero(t, f.read(&meridianv1.Request{Operation: meridianv1.Operation_OPERATION_VALIDATE_TOKEN, Name: "a", Token: granted.Token}).ValidityMs)
	f.requireExpiryAt(expiryTime)
}

func TestAbandonmentKeepsTheValidityOfAValidatedToken(t *testing.T) {
	f := newFixture(t)
	granted := f.acquire(1, "a")
	f.advanceClock(testTTL - time.Second)
	f.read(buildRenewal(1, granted.Incarnation))
	validity := f.read(&meridianv1.Request{Operation: meridianv1.Operation_OPERATION_VALIDATE_TOKEN, Name: "a", Token: granted.Token}).ValidityMs
	expiryTime := f.context.Now.Add(f.context.Drift.AddMargin(clock.FromMilliseconds(validity)))
	f.advanceClock(time.Second)
	f.read(buildAbandonment(granted.Incarnation))
	f.requireExpiryAt(expiryTime)
}

func TestAbandonmentNeedsTheIdentityAndTheIncarnation(t *testing.T) {
	f := newFixture(t)
	incarnation := f.acquire(1, "a").Incarnation
	f.read(buildAbandonment(incarnation + 1))
	f.identity++
	f.read(buildAbandonment(incarnation))
	f.identity--
	require.NotZero(t, f.read(buildRenewal(1, incarnation)).Renewals[0])
}

func TestAbandonedSessionKeepsItsAllowanceAtTheEndOfTheResidualValidity(t *testing.T) {
	f := newFixture(t)
	f.applySettings(&meridianv1.Namespace{Policy: meridianv1.Policy_POLICY_FAST, ResidualValidity: &meridianv1.ResidualValidity{DurationMs: 15_000}})
	granted := f.acquire(1, "a")
	f.advanceClock(testTTL - time.Second)
	f.read(buildRenewal(1, granted.Incarnation))
	f.advanceClock(directory.DefaultFastDuration - protocol.MaxAbandonmentLead)
	f.read(buildAbandonment(granted.Incarnation))
	expiryTime := f.context.Now.Add(f.context.Drift.AddMargin(directory.DefaultFastDuration) - directory.DefaultFastDuration + protocol.MaxAbandonmentLead)
	f.applySettings(&meridianv1.Namespace{Policy: meridianv1.Policy_POLICY_FAST})
	f.requireExpiryAt(expiryTime)
}
