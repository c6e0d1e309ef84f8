package client

import (
	"context"
	"fmt"
	"iter"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/client/clientcore"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/prefixlog"
)

// PrefixUpdate is one step of a LockTable.
type PrefixUpdate = meridianv1.PrefixUpdate

// LockTable maps the names of held locks, without their namespace, to their states.
// Its method ApplyUpdate takes each update of one WatchPrefix.
type LockTable = prefixlog.Table

// WatchPrefix follows all held locks and elections whose paths start with pathPrefix, which
// has the form "namespace/prefix". It yields their current states in pages, and then the changes
// of holder or value. After an update with Complete, a LockTable equals the namespace's state at
// the update's Revision. A slow consumer skips to each lock's latest state.
//
// Once it has yielded an update, the watch continues by itself after reconnects, outages and recoveries
// of the cluster. If it cannot resume, it yields an update with Restart and all current states again.
// The table is current while the last update does not have Stale. An error ends the sequence, such
// as that of ctx, or ErrFailedPrecondition if the prefix matches more than 65,536 locks or 32 MiB.
func (c *Client) WatchPrefix(ctx context.Context, pathPrefix string, options ...CallOption) iter.Seq2[*PrefixUpdate, error] {
	return func(yield func(*PrefixUpdate, error) bool) {
		namespace, prefix, err := protocol.SplitPrefixPath(pathPrefix)
		if err != nil {
			yield(nil, fmt.Errorf("%w: %w", ErrInvalidArgument, err))
			return
		}
		watch := &clientcore.PrefixWatch{Namespace: namespace, Prefix: prefix, WaitForAvailability: mergeCallOptions(options).waitForAvailability}
		for {
			if err := c.awaitCall(ctx, func(done clientcore.Handler) { c.core.PollPrefix(watch, done) }, watch.Cancel); err != nil {
				yield(nil, err)
				return
			}
			if !yield(watch.Update, nil) {
				return
			}
		}
	}
}
