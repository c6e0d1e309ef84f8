package floor

import (
	"context"
	"net"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

// frame is a batch at the leader, or a log entry at a follower.
type frame struct {
	sender net.Conn
	size   int
}

func sumSizes(frames []frame) (size int) {
	for _, frame := range frames {
		size += frame.size
	}
	return size
}

// ServeFollower syncs one leader's entries to a log in directory. Each sync is
// acknowledged by a frame with one byte per entry. It returns when ctx ends.
func ServeFollower(ctx context.Context, listener net.Listener, directory string) error {
	unsynced := newBatcher[frame]()
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error {
		return syncEntries(ctx, directory, unsynced, func(entries []frame) { writeFrame(entries[0].sender, len(entries)) })
	})
	return serveFrames(ctx, tasks, listener, unsynced.addItem)
}

// ServeLeader joins the gateways' batches into at most one entry per interval. It
// syncs each entry to a log in directory while the followers do. It returns when
// ctx ends or a follower disconnects.
func ServeLeader(ctx context.Context, listener net.Listener, directory string, followerAddresses []string, interval time.Duration) error {
	var followers []net.Conn
	for _, address := range followerAddresses {
		follower, err := dialUntilConnected(ctx, address)
		if err != nil {
			return err
		}
		defer follower.Close() //nolint:gocritic // The connections serve until the function returns.
		followers = append(followers, follower)
	}
	quorum := &quorumTracker{syncedCounts: make([]int, len(followers)+1)}
	unproposed, unsynced := newBatcher[frame](), newBatcher[frame]()
	tasks, ctx := errgroup.WithContext(ctx)
	for index, follower := range followers {
		tasks.Go(func() error {
			return readFrames(ctx, follower, clientBufferSize, func(entryCount int) { quorum.recordSync(index, entryCount) })
		})
	}
	tasks.Go(func() error {
		return syncEntries(ctx, directory, unsynced, func(entries []frame) { quorum.recordSync(len(followers), len(entries)) })
	})
	tasks.Go(func() error {
		return unproposed.consumeBatches(ctx, interval, func(batches []frame) error {
			quorum.uncommitted.push(batches)
			entry := frame{size: sumSizes(batches)}
			unsynced.addItem(entry)
			for _, follower := range followers {
				writeFrame(follower, entry.size)
			}
			return nil
		})
	})
	return serveFrames(ctx, tasks, listener, unproposed.addItem)
}

// quorumTracker answers the batches of each entry that a majority has synced.
type quorumTracker struct {
	uncommitted queue[[]frame]

	// mutex also serializes the writes to each gateway.
	mutex sync.Mutex
	// syncedCounts has the number of entries that each replica has synced.
	syncedCounts   []int
	committedCount int
}

func (q *quorumTracker) recordSync(replicaIndex, entryCount int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.syncedCounts[replicaIndex] += entryCount
	majorityCount := slices.Sorted(slices.Values(q.syncedCounts))[(len(q.syncedCounts)-1)/2]
	for _, batches := range q.uncommitted.pop(majorityCount - q.committedCount) {
		for _, batch := range batches {
			writeFrame(batch.sender, batch.size/requestSize*responseSize)
		}
	}
	q.committedCount = majorityCount
}
