package client_test

import (
	"context"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/client"
)

func TestElectorRepeatsCallbacksThatExitTheirGoroutines(t *testing.T) {
	connection, _, stop := connectToTestServer()
	defer stop()
	ctx, shutDown := context.WithTimeout(t.Context(), time.Minute)
	defer shutDown()
	var preparationCount atomic.Int32
	var exitedAt time.Time
	config := client.ElectorConfig{Set: "us-east/books", Elections: []string{"a"}, Label: "worker"}
	config.Prepare = func(context.Context, string) (client.LeadFunc, error) {
		if preparationCount.Add(1) == 1 {
			runtime.Goexit()
		}
		return func(context.Context, string, *client.Leadership) {
			exitedAt = time.Now()
			shutDown()
			runtime.Goexit()
		}, nil
	}
	require.NoError(t, connection.RunElector(ctx, config))
	require.ErrorIs(t, ctx.Err(), context.Canceled)
	require.GreaterOrEqual(t, time.Since(exitedAt), client.DefaultStopTimeout, "the release must wait for the stop timeout")
}

func TestGoexitEndsTheTermBeforeItsRelease(t *testing.T) {
	connection, _, stop := connectToTestServer()
	defer stop()
	ctx, shutDown := context.WithTimeout(t.Context(), time.Minute)
	defer shutDown()
	wasValid := make(chan bool, 1)
	config := client.ElectorConfig{Set: "us-east/books", Elections: []string{"a"}, Label: "worker"}
	config.Lead = func(work context.Context, _ string, leadership *client.Leadership) {
		context.AfterFunc(work, func() {
			assert.ErrorIs(t, leadership.Proclaim(ctx, []byte("late")), client.ErrNotHeld)
			wasValid <- leadership.Valid() || leadership.Context().Err() == nil
			shutDown()
		})
		runtime.Goexit()
	}
	require.NoError(t, connection.RunElector(ctx, config))
	require.False(t, <-wasValid, "the term must end with the context of Lead")
}
