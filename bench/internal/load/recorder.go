package load

import (
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/cpu"

	"github.com/cinderholt/meridian/bench/internal/result"
)

const (
	sampleShardCount = 64
	// maxErrorKindCount bounds the distinct kinds of error. Further kinds count as "other".
	maxErrorKindCount = 32
)

var (
	errUnanswered = errors.New("generator: unanswered at the end of the run")
	errDropped    = errors.New("generator: arrival dropped at the limit of outstanding requests")
)

// recorder makes a result.Result safe for concurrent use. Samples pass through
// sharded buffers, so that a completion callback does not wait for a histogram.
type recorder struct {
	shards [sampleShardCount]struct {
		mutex   sync.Mutex
		samples []result.Sample
		_       cpu.CacheLinePad
	}
	// spareSamples belongs to the goroutine that calls collectSamples.
	spareSamples []result.Sample

	mutex sync.Mutex
	// result is nil after takeResult, so that late callbacks cannot change it.
	result     *result.Result
	errorKinds []string
}

func (r *recorder) recordSample(session *session, class result.Class, scheduled, completed time.Duration) {
	shard := &r.shards[rand.Uint32N(sampleShardCount)]
	shard.mutex.Lock()
	shard.samples = append(shard.samples, result.Sample{
		Class: class, ClientRegion: session.clientRegion, HomeRegion: session.homeRegion, Scheduled: scheduled, Completed: completed,
	})
	shard.mutex.Unlock()
}

func (r *recorder) collectSamples() {
	for index := range r.shards {
		shard := &r.shards[index]
		shard.mutex.Lock()
		shard.samples, r.spareSamples = r.spareSamples[:0], shard.samples
		shard.mutex.Unlock()
		r.updateResult(func(outcome *result.Result) {
			for _, sample := range r.spareSamples {
				outcome.RecordSample(sample)
			}
		})
	}
}

func (r *recorder) updateResult(update func(*result.Result)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.result != nil {
		update(r.result)
	}
}

func (r *recorder) recordCounters(regionIndex uint16, offset time.Duration, counters result.Counters) {
	r.updateResult(func(outcome *result.Result) { outcome.RecordCounters(regionIndex, offset, counters) })
}

// recordErrors counts err under the text of its innermost cause, which names no lock.
func (r *recorder) recordErrors(regionIndex uint16, offset time.Duration, err error, count int64) {
	for errors.Unwrap(err) != nil {
		err = errors.Unwrap(err)
	}
	kind := err.Error()
	r.updateResult(func(outcome *result.Result) {
		switch {
		case slices.Contains(r.errorKinds, kind):
		case len(r.errorKinds) < maxErrorKindCount:
			r.errorKinds = append(r.errorKinds, kind)
		default:
			kind = "other"
		}
		outcome.RecordCounters(regionIndex, offset, result.Counters{Errors: map[string]int64{kind: count}})
	})
}

func (r *recorder) takeResult() (final *result.Result) {
	r.collectSamples()
	r.updateResult(func(outcome *result.Result) { final, r.result = outcome, nil })
	return final
}
