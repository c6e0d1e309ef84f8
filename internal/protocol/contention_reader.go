package protocol

import (
	"context"
	"slices"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/clock"
)

// ContentionReader returns one page of LIST_KIND_CONTENTION.
type ContentionReader func(query *meridianv1.ContentionQuery, pageToken string) (*meridianv1.ListPage, error)

// MeasureContention opens a sampling window, waits for interval, and joins the pages. The locks are sorted by CompareByQueue.
func MeasureContention(ctx context.Context, readPage ContentionReader, interval time.Duration) (*meridianv1.ContentionReport, error) {
	page, err := readPage(&meridianv1.ContentionQuery{WindowMs: clock.ToMilliseconds(interval + DefaultSamplingWindow)}, "")
	if err != nil {
		return nil, err
	}
	select {
	case <-time.After(interval):
	case <-ctx.Done():
		return nil, ctx.Err()
	}

	query := &meridianv1.ContentionQuery{Cursor: page.GetContention().GetCursor()}
	report, locksByName := &meridianv1.ContentionReport{}, map[string]*meridianv1.LockContention{}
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
	slices.SortFunc(report.Locks, CompareByQueue)
	return report, nil
}
