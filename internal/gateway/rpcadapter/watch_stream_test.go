package rpcadapter

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol"
)

// stalledConnection answers one poll, and then blocks every Send or, unless blocksSend is set, discards its request.
type stalledConnection struct {
	localConnection
	connection              *connection
	lifetime                context.Context
	blocksSend, hasAnswered bool
}

func (c *stalledConnection) Send(ctx context.Context, request *meridianv1.Request) error {
	if !c.hasAnswered {
		c.hasAnswered = true
		c.connection.deliverResponse(&meridianv1.Response{Id: request.Id, PrefixUpdate: &meridianv1.PrefixUpdate{Cursor: "1", Complete: true}})
	} else if c.blocksSend {
		select {
		case <-ctx.Done():
		case <-c.lifetime.Done():
		}
		return context.Canceled
	}
	return nil
}

func TestPrefixStreamIsStaleWhileItsPollIsStalled(t *testing.T) {
	for _, blocksSend := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			local := &stalledConnection{lifetime: t.Context(), blocksSend: blocksSend}
			local.connection = newConnection(local)
			ctx, cancel := context.WithTimeout(t.Context(), protocol.MaxWatchLag+time.Millisecond)
			defer cancel()
			ctx = context.WithValue(ctx, callerKey{}, &Caller{queries: local.connection})
			var last *meridianv1.PrefixUpdate
			require.Error(t, new(Service).FollowPrefix(ctx, &meridianv1.WatchPrefixRequest{Prefix: "orders/", Heartbeats: true}, func(update *meridianv1.PrefixUpdate) error {
				last = update
				return nil
			}))
			require.True(t, last.Stale, "blocksSend=%t", blocksSend)
		})
	}
}
