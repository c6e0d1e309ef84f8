package servicefence

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/fence"
	"github.com/cinderholt/meridian/internal/testutil/fencetest"
)

func TestOneGuardServesTheState(t *testing.T) {
	path, claim := filepath.Join(t.TempDir(), "fence.lock"), fence.Claim{Token: 1}
	guard, err := OpenGuard(fencetest.AcceptAll, path)
	require.NoError(t, err)
	_, err = OpenGuard(fencetest.AcceptAll, path)
	require.ErrorIs(t, err, ErrStateInUse)
	require.NoError(t, advanceClaim(t, guard, claim))

	require.NoError(t, os.Remove(path))
	require.ErrorIs(t, advanceClaim(t, guard, claim), ErrNotValidated)
	replacement, err := OpenGuard(fencetest.AcceptAll, path)
	require.NoError(t, err)
	require.NoError(t, advanceClaim(t, replacement, fence.Claim{Token: 2}))
	require.ErrorContains(t, advanceClaim(t, guard, claim), "was replaced")

	_, err = OpenGuard(fencetest.AcceptAll, "")
	require.ErrorContains(t, err, "lockFilePath")
}

// Each lock has had the tokens 1 and 2. Some locks have a running operation while as many others pass as the cache holds.
func TestEvictedLockAdmitsNoStaleHolder(t *testing.T) {
	const busyLockCount, lockCount = 100, 2 * maxLockCount
	isFirstGrantHeld := true
	guard := NewGuardWithoutLockFile(fencetest.Cluster(func(token int64) (int, error) {
		if token == 1 && !isFirstGrantHeld {
			return 0, client.ErrNotHeld
		}
		return 0, nil
	}))
	advanceToken := func(index int, token int64) error {
		return guard.Do(t.Context(), fmt.Sprint("ns/", index), fence.Claim{Token: token}, func(context.Context) error { return nil })
	}
	busyStates := map[string]*lockState{}
	for index := range busyLockCount {
		state, _ := guard.cache.pinLock(fmt.Sprint("ns/", index), fence.Claim{})
		busyStates[state.name] = state
	}
	for index := range lockCount {
		require.NoError(t, advanceToken(index, 1))
		require.NoError(t, advanceToken(index, 2))
	}
	require.Equal(t, maxLockCount, len(guard.cache.locks)) //nolint:testifylint // Len would print every lock.
	for name, state := range busyStates {
		require.Same(t, state, guard.cache.locks[name])
	}

	isFirstGrantHeld = false
	for index := range lockCount {
		require.ErrorIs(t, advanceToken(index, 1), fence.ErrStaleToken)
	}
	require.Equal(t, maxLockCount, len(guard.cache.locks), "rejected requests must not change the cache") //nolint:testifylint // As above.
}
