package paths

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cinderholt/meridian/bench/internal/load"
	"github.com/cinderholt/meridian/internal/devcluster"
	"github.com/cinderholt/meridian/internal/protocol"
)

const (
	// The writers add up to 64 MB/s to the log, which is about three times the peak load.
	logWriterCount   = 64
	logWriteInterval = 4 * time.Millisecond

	snapshotPollInterval = 2 * time.Millisecond
	snapshotTimeout      = 2 * time.Minute
)

// measureSnapshot fills the log until a snapshot starts. The baseline follows the
// snapshot, under the same writes.
func (t *largeTable) measureSnapshot(ctx context.Context) error {
	tasks, ctx := errgroup.WithContext(ctx)
	writing, stopWriting := context.WithCancel(ctx)
	for index := range logWriterCount {
		tasks.Go(func() error {
			value := make([]byte, protocol.MaxValueSize)
			leadership, err := t.holders.Sessions[0].Campaign(ctx, fmt.Sprint(localRegion, "/writer-", index), value)
			for ticks := time.Tick(logWriteInterval); err == nil && writing.Err() == nil; <-ticks {
				err = leadership.Proclaim(ctx, value)
			}
			return err
		})
	}
	tasks.Go(func() error {
		defer stopWriting()
		startTime := time.Now()
		// A small table's temporary file may exist only between two polls.
		if err := t.waitForReplicas(ctx, "snapshot*", startTime, 1); err != nil {
			return err
		}
		return errors.Join(
			t.measureForeground(ctx, "log writes and snapshot", t.foreground, func() error {
				return t.waitForReplicas(ctx, "snapshot", startTime, len(t.listReplicas()))
			}),
			t.measureBaseline(ctx, "log writes"))
	})
	return tasks.Wait()
}

// waitForReplicas waits until replicaCount stores have a file that matches pattern
// and was modified after startTime. No status reports a snapshot in progress.
func (t *largeTable) waitForReplicas(ctx context.Context, pattern string, startTime time.Time, replicaCount int) error {
	ctx, cancel := context.WithTimeout(ctx, snapshotTimeout)
	defer cancel()
	lacksFile := func(node devcluster.NodeInfo) bool {
		files, _ := filepath.Glob(filepath.Join(node.DataDirectory, "*", pattern)) // Only a malformed pattern fails.
		return !slices.ContainsFunc(files, func(file string) bool {
			info, err := os.Stat(file)
			return err == nil && info.ModTime().After(startTime)
		})
	}
	for len(slices.DeleteFunc(t.listReplicas(), lacksFile)) < replicaCount {
		if !load.SleepUntil(ctx, time.Now().Add(snapshotPollInterval)) {
			return fmt.Errorf("wait for a new file %q on %d replicas: %w", pattern, replicaCount, ctx.Err())
		}
	}
	return nil
}
