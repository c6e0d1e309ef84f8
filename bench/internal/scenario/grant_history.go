package scenario

import (
	"context"
	"time"

	"github.com/cinderholt/meridian/client"
)

// runPeakWithHistory records every grant of the hot region, and then reads the history of one lock.
func runPeakWithHistory(ctx context.Context, t *trial) error {
	if _, err := t.runOperatorCommand(ctx, "", "namespace", "set-history", hotRegion, "24h"); err != nil {
		return err
	}
	if err := runPeak(ctx, t); err != nil {
		return err
	}
	reader, err := t.cluster.Connect(ctx, hotRegion)
	if err != nil {
		return err
	}
	defer reader.Close()
	path := hotRegion + "/"
	for record, err := range reader.ListHistory(ctx, client.HistoryQuery{Path: path, IsPrefix: true}) {
		if err != nil {
			return err
		}
		if record.Token != 0 {
			path += record.Name
			break
		}
	}
	gapCount, startedAt := 0, time.Now()
	for record, err := range reader.ListHistory(ctx, client.HistoryQuery{Path: path}) {
		if err != nil {
			return err
		}
		if record.Token == 0 && record.GrantedAtUs != 0 {
			gapCount++
		}
	}
	t.outcome.ExpectAtMost("history of one lock, s", time.Since(startedAt).Seconds(), 1)
	t.outcome.ExpectAtMost("gaps in the history", float64(gapCount), 0)
	return nil
}
