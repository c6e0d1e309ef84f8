package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol"
)

// MaxContentionInterval is the longest interval of MeasureContention.
const MaxContentionInterval = time.Minute

// ContentionReport has the busiest and most contended locks of a namespace, and the sources of its traffic.
type ContentionReport = meridianv1.ContentionReport

// MeasureContention observes namespace for interval. The report's locks are sorted by the length of their queues.
// ErrFailedPrecondition means that the leader or owner changed meanwhile, so that the call can be repeated.
func (c *Client) MeasureContention(ctx context.Context, namespace string, interval time.Duration, options ...CallOption) (*ContentionReport, error) {
	if interval <= 0 || interval > MaxContentionInterval {
		return nil, fmt.Errorf("%w: interval (%s) must be positive and at most %s", ErrInvalidArgument, interval, MaxContentionInterval)
	}
	readPage := func(query *meridianv1.ContentionQuery, pageToken string) (*meridianv1.ListPage, error) {
		return c.newPageReader(ctx, namespace, &meridianv1.ListQuery{Kind: meridianv1.ListKind_LIST_KIND_CONTENTION, Contention: query}, options)(pageToken)
	}
	report, err := protocol.MeasureContention(ctx, readPage, interval)
	return report, c.explainContentionError(ctx, err)
}

// explainContentionError names the missing capability, because a 0.6.0 gateway reports only an unknown field.
func (c *Client) explainContentionError(ctx context.Context, err error) error {
	if errors.Is(err, ErrInvalidArgument) {
		if names, listErr := c.ListCapabilities(ctx); listErr == nil && !slices.Contains(names, protocol.ContentionCapability) {
			return fmt.Errorf("%w: the cluster has no capability %q until every server runs a release after 0.6.0", ErrInvalidArgument, protocol.ContentionCapability)
		}
	}
	return err
}
