package redisfence

import (
	"context"
	"fmt"
	"strings"

	"github.com/redis/go-redis/v9"

	"github.com/cinderholt/meridian/fence"
)

// These are special values of the argument sync_settings of checkScript.
const unknownSettings, markLossSettings = "unknown", "allow-mark-loss"

type markLossClient struct{ redis.Scripter }

// AllowMarkLoss returns a client with which the fence accepts a server that can lose marks in a crash, a failover
// or a flush. After such a loss, a stale holder passes until its successor calls again.
func AllowMarkLoss(client redis.Scripter) redis.Scripter { return markLossClient{client} }

// readSyncSettings returns the argument sync_settings for the server that has key.
func readSyncSettings(ctx context.Context, client redis.Scripter, key string) (_ string, err error) {
	if cluster, ok := client.(*redis.ClusterClient); ok {
		if client, err = cluster.MasterForKey(ctx, key); err != nil {
			return "", err
		}
	}
	server, ok := client.(interface {
		ConfigGet(ctx context.Context, pattern string) *redis.MapStringStringCmd
	})
	if !ok {
		return "", fmt.Errorf("%w: client (%T) must have the method ConfigGet", fence.ErrInvalidArgument, client)
	}
	settings, err := server.ConfigGet(ctx, "*appendfsync*").Result()
	var fields []string
	for name, value := range settings {
		fields = append(fields, name, value)
	}
	return strings.Join(fields, " "), err
}
