// Package redisfence fences Lua scripts on Redis and Valkey. It keeps each lock's high-water mark
// in the key "meridian:fence:LOCK", as the Java, Python and TypeScript fences do.
package redisfence

import (
	"context"
	_ "embed" // For checkScript.
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/redis/go-redis/v9"

	"github.com/cinderholt/meridian/fence"
)

const keyPrefix = "meridian:fence:"

// checkScript precedes the caller's script. It also validates the arguments, for every language.
//
//go:embed lua/fence.lua
var checkScript string

// Run raises the marks of locks to token and runs script, as one atomic step. If token is below
// one of the marks, it changes nothing and returns fence.ErrStaleToken.
//
// script is Lua source without a shebang line, and finds keys in KEYS and arguments in ARGV. Run
// returns its result, which is nil if it has none. The marks stay raised if script fails.
// client must not be a pipeline or a ring. Run fails if the server can lose marks, unless client is from AllowMarkLoss.
func Run(
	ctx context.Context, client redis.Scripter, locks []string, token int64,
	script string, keys []string, arguments ...any,
) (any, error) {
	return RunWithClaim(ctx, client, locks, fence.Claim{Token: token}, script, keys, arguments...)
}

// RunWithClaim is Run for a grant of any mode.
func RunWithClaim(
	ctx context.Context, client redis.Scripter, locks []string, claim fence.Claim,
	script string, keys []string, arguments ...any,
) (any, error) {
	syncSettings := unknownSettings
	if allowing, ok := client.(markLossClient); ok {
		client, syncSettings = allowing.Scripter, markLossSettings
	}
	if _, isPipeline := client.(redis.Pipeliner); isPipeline {
		return nil, fmt.Errorf("%w: client must not be a pipeline, which has no result yet", fence.ErrInvalidArgument)
	}
	if _, isRing := client.(*redis.Ring); isRing {
		return nil, fmt.Errorf("%w: client must not be a ring, whose servers would have different marks",
			fence.ErrInvalidArgument)
	}
	keys = slices.Clone(keys)
	for _, lock := range locks {
		keys = append(keys, keyPrefix+lock)
	}
	arguments = slices.Concat(arguments, []any{strconv.FormatInt(claim.Token, 10), claim.Shared, claim.Permits, claim.Slot, len(locks)})
	fencedScript := redis.NewScript(checkScript + script)
	result, err := fencedScript.Run(ctx, client, keys, append(arguments, syncSettings)...).Result()
	if err != nil && strings.HasPrefix(err.Error(), "MERIDIAN_UNKNOWN_SETTINGS ") {
		if syncSettings, err = readSyncSettings(ctx, client, keys[len(keys)-1]); err != nil {
			return nil, fmt.Errorf("read appendfsync with CONFIG GET, which only AllowMarkLoss omits: %w", err)
		}
		result, err = fencedScript.Run(ctx, client, keys, append(arguments, syncSettings)...).Result()
	}
	if err == nil || errors.Is(err, redis.Nil) {
		return result, nil
	}
	switch code, detail, _ := strings.Cut(err.Error(), " "); code {
	case "MERIDIAN_STALE_TOKEN":
		return nil, fmt.Errorf("%w: %s", fence.ErrStaleToken, detail)
	case "MERIDIAN_INVALID_ARGUMENT":
		return nil, fmt.Errorf("%w: %s", fence.ErrInvalidArgument, detail)
	}
	return nil, fmt.Errorf("run a fenced script with token %d of locks %q: %w", claim.Token, locks, err)
}

// Advance raises the marks of locks to token, or returns fence.ErrStaleToken. Once it has returned
// nil, no fenced script with a lower token runs. A new holder calls it before its first read.
func Advance(ctx context.Context, client redis.Scripter, locks []string, token int64) error {
	return AdvanceClaim(ctx, client, locks, fence.Claim{Token: token})
}

// AdvanceClaim is Advance for a grant of any mode. It excludes the scripts of earlier conflicting grants.
func AdvanceClaim(ctx context.Context, client redis.Scripter, locks []string, claim fence.Claim) error {
	_, err := RunWithClaim(ctx, client, locks, claim, "", nil)
	return err
}
