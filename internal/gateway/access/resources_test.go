package access

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestActionsArePacedBySizeAfterABurst(t *testing.T) {
	for size, expectedCount := range map[int]int{0: 601, 9 * actionUnitSize: 61} {
		identity, now := NewController(testConfig, true).GetIdentity("owner"), time.Now()
		var delays []time.Duration
		for range 1000 {
			if delay, err := identity.ChargeAction(size, now); err == nil {
				delays = append(delays, delay)
			}
		}
		require.Len(t, delays, expectedCount)
		require.Zero(t, delays[expectedCount/2])
		require.Equal(t, maxActionDelay, delays[expectedCount-1])
	}
}

func TestIdentityWithoutRightsHasFewConnections(t *testing.T) {
	configuration := *testConfig
	configuration.Limits = nil
	controller := NewController(&configuration, true)
	unlisted, reader := controller.GetIdentity("unlisted"), controller.GetIdentity("reader")
	for range MaxConnectionsWithoutRights {
		require.NoError(t, unlisted.AddConnection())
		require.NoError(t, reader.AddConnection())
	}
	require.ErrorIs(t, unlisted.AddConnection(), ErrTooManyConnections)
	require.NoError(t, reader.AddConnection())
}

func TestStalledAuditLogBlocksNeitherActionNorClose(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stalled := &AuditLog{logger: slog.New(slog.DiscardHandler), queue: make(chan auditLine, 1), done: make(chan struct{})}
		ctx, cancel := context.WithTimeout(t.Context(), AuditTimeout)
		defer cancel()
		require.ErrorIs(t, stalled.SyncRecord(ctx, AuditRecord{}), context.DeadlineExceeded)
		stalled.Close()
	})
}
