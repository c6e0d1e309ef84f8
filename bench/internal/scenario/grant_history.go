package scenario

import (
	"context"
	"fmt"
	"time"

	"github.com/cinderholt/meridian/bench/internal/load"
	"github.com/cinderholt/meridian/client"
)

// runPeakWithHistory records every grant of the hot region's namespaces, and then reads the history of one lock.
func runPeakWithHistory(ctx context.Context, t *trial) error {
	namespaces := []string{hotRegion}
	for index := 1; index < load.NewPeakWorkload(nil).Population.NamespacesPerRegion; index++ {
		namespaces = append(namespaces, fmt.Sprint(hotRegion, "-", index))
	}
	for _, arguments := range [][]string{{"namespace", "set-history", hotRegion, "24h"}, append([]string{"namespace", "create", "--history=24h"}, namespaces[1:]...)} {
		if _, err := t.runOperatorCommand(ctx, "", arguments...); err != nil {
			return err
		}
	}
	if err := runPeak(ctx, t); err != nil {
		return err
	}
	reader, err := t.cluster.Connect(ctx, hotRegion)
	if err != nil {
		return err
	}
	defer reader.Close()
	var paths []string
	for _, namespace := range namespaces {
		granted, err := listGrantedPaths(ctx, reader, namespace, t.startTime.Add(peakDuration/2))
		if err != nil {
			return err
		}
		paths = append(paths, granted...)
	}
	// Half of the operations are releases, and some acquires fail or go to other regions.
	t.outcome.ExpectAtLeast("recorded grants per operation", float64(len(paths))/t.outcome.Load.Total.OperationsPerSecond, 0.4)
	if len(paths) == 0 {
		return nil
	}
	gapCount, startedAt := 0, time.Now()
	for record, err := range reader.ListHistory(ctx, client.HistoryQuery{Path: paths[0]}) {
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

// listGrantedPaths returns the lock of each grant in the second from startedAt. A follower selects
// events by their own times, and so omits the standing locks.
func listGrantedPaths(ctx context.Context, reader *client.Client, namespace string, startedAt time.Time) (paths []string, _ error) {
	query := client.HistoryQuery{Path: namespace + "/", IsPrefix: true, Since: startedAt, Until: startedAt.Add(time.Second)}
	for update, err := range reader.FollowHistory(ctx, query, "") {
		for _, record := range update.Records {
			if record.Token != 0 && record.EndedAtUs == 0 {
				paths = append(paths, query.Path+record.Name)
			}
		}
		if err != nil || update.IsCurrent {
			return paths, err
		}
	}
	return paths, nil
}
