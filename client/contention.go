package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/clock"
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
	page, err := readPage(&meridianv1.ContentionQuery{WindowMs: clock.ToMilliseconds(interval + protocol.DefaultSamplingWindow)}, "")
	if err != nil {
		return nil, c.explainContentionError(ctx, err)
	}
	select {
	case <-time.After(interval):
	case <-ctx.Done():
		return nil, ctx.Err()
	}

	query := &meridianv1.ContentionQuery{Cursor: page.GetContention().GetCursor()}
	report, locksByName := &ContentionReport{}, map[string]*meridianv1.LockContention{}
	for pageToken, isFirst := "", true; isFirst || pageToken != ""; pageToken, isFirst = page.GetNextPageToken(), false {
		if page, err = readPage(query, pageToken); err != nil {
			return nil, err
		}
		part := page.GetContention()
		if isFirst {
			report.Cursor, report.IntervalUs, report.Sources = part.GetCursor(), part.GetIntervalUs(), part.GetSources()
		}
		for _, lock := range part.GetLocks() {
			if known := locksByName[lock.Name]; known != nil {
				known.MaxWaitUs = max(known.MaxWaitUs, lock.MaxWaitUs)
			} else {
				locksByName[lock.Name], report.Locks = lock, append(report.Locks, lock)
			}
		}
	}
	slices.SortFunc(report.Locks, protocol.CompareByQueue)
	return report, nil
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
