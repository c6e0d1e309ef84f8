package paths

import (
	"context"
	"fmt"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/cinderholt/meridian/bench/internal/load"
	"github.com/cinderholt/meridian/client"
)

const (
	singleUseNameCount = 20_000_000
	pipelineDepth      = 8192
	// maxRSSGrowthFactor allows for the garbage collector's variation. One byte
	// retained per name would add about 30 MiB.
	maxRSSGrowthFactor = 1.25
)

// measureSingleUseNames compares the peak RSS after a quarter of the names with the final one.
func (s *suite) measureSingleUseNames(ctx context.Context) error {
	var peaks [4]float64
	count, startTime := s.scaleCount(singleUseNameCount/len(peaks)), time.Now()
	for part := range peaks {
		if err := s.cycleSingleUseNames(ctx, fmt.Sprintf("order-%d-", part), count); err != nil {
			return err
		}
		for _, node := range s.listReplicas() {
			peak, err := s.readPeakRSS(node.Name)
			if err != nil {
				return err
			}
			peaks[part] = max(peaks[part], peak)
		}
	}
	const format = "single-use names: peak RSS after %d, MiB"
	s.report.RecordValue("single-use names: names/s", float64(count*len(peaks))/time.Since(startTime).Seconds())
	s.report.RecordValue(fmt.Sprintf(format, count), peaks[0])
	s.report.ExpectAtMost(fmt.Sprintf(format, count*len(peaks)), peaks[len(peaks)-1], maxRSSGrowthFactor*peaks[0])
	return nil
}

// cycleSingleUseNames acquires and releases count different locks.
func (s *suite) cycleSingleUseNames(ctx context.Context, prefix string, count int) error {
	pool, err := s.openPool(ctx, localRegion, maxConnectionCount, 0)
	if err != nil {
		return err
	}
	defer pool.Close()
	var startedCount atomic.Int64
	return load.RunConcurrently(ctx, pipelineDepth, pipelineDepth, func(ctx context.Context, index int) error {
		session, outcome := pool.Sessions[index%len(pool.Sessions)], make(chan error, 1)
		var lastToken int64
		var acquireNext func(error)
		releaseGrant := func(grant *client.Grant, err error) {
			if err == nil {
				err = checkToken(grant, &lastToken)
			}
			if err != nil {
				outcome <- err
				return
			}
			grant.ReleaseAsync(acquireNext)
		}
		acquireNext = func(err error) {
			number := startedCount.Add(1)
			if err != nil || number > int64(count) || ctx.Err() != nil {
				outcome <- err
				return
			}
			session.TryAcquireAsync(context.Background(), localRegion+"/"+prefix+strconv.FormatInt(number, 10), releaseGrant)
		}
		acquireNext(nil)
		return <-outcome
	})
}
