package paths

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/cinderholt/meridian/bench/internal/load"
	"github.com/cinderholt/meridian/bench/internal/result"
	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/devcluster"
)

const (
	maxConnectionCount = 12
	// remoteAllowance is what target T4 allows beyond one WAN round trip.
	remoteAllowance = 10 * time.Millisecond
	// remoteDurationFactor lengthens the phases of remote paths, which give few samples.
	remoteDurationFactor = 3
)

// cycle is one iteration of a caller's closed loop.
type cycle func() error

// input is the size of a path's requests.
type input struct {
	// nameLength is 0 for short names.
	nameLength, valueSize int
	// count is the number of locks or watchers.
	count    int
	isRemote bool
}

// requestPath is measured with one caller, and then with callerCount.
type requestPath struct {
	name        string
	prepare     func(context.Context, *caller) (cycle, error)
	callerCount int
	input       input
}

type sample struct {
	step    string
	latency time.Duration
}

// caller is one goroutine with its own session and lock names.
type caller struct {
	input
	gateway    string
	connection *client.Client
	session    *client.Session
	namespace  string
	prefix     string
	value      []byte
	lastToken  int64
	samples    []sample
	// cleanUp, if set, is called at the end of the phase.
	cleanUp func()
}

func (c *caller) formatPath(index int) string {
	name := fmt.Sprint(c.prefix, index)
	return c.namespace + "/" + name + strings.Repeat("x", max(c.nameLength-len(name), 0))
}

func (c *caller) recordStep(step string, startTime time.Time) {
	c.samples = append(c.samples, sample{step, time.Since(startTime)})
}

// checkToken requires that the grant's token exceeds lastToken, and updates that.
func checkToken(grant *client.Grant, lastToken *int64) error {
	if grant.Token() <= *lastToken {
		return fmt.Errorf("a grant has token %d, expected more than %d", grant.Token(), *lastToken)
	}
	*lastToken = grant.Token()
	return nil
}

// phase is the result of a closed loop.
type phase struct {
	steps           []string
	latencies       map[string]*result.Histogram
	cyclesPerSecond float64
}

func (s *suite) measureRequestPath(ctx context.Context, request requestPath) error {
	// Most clients reach the leader through a follower's gateway.
	_, follower, err := s.findLeaderAndFollower(ctx)
	if err != nil {
		return err
	}
	lone, err := s.runPhase(ctx, request, follower, 1)
	if err != nil {
		return err
	}
	callerCount, concurrent := min(s.scaleCount(request.callerCount), request.callerCount), lone
	if callerCount > 1 {
		if concurrent, err = s.runPhase(ctx, request, localRegion, callerCount); err != nil {
			return err
		}
	}
	for _, step := range lone.steps {
		row := StepReport{
			Path: request.name, Step: step, Lone: lone.latencies[step].ComputePercentiles(),
			CallerCount: callerCount, Concurrent: concurrent.latencies[step].ComputePercentiles(), CyclesPerSecond: concurrent.cyclesPerSecond,
		}
		s.report.Steps = append(s.report.Steps, row)
		if request.input.isRemote {
			limit := devcluster.GetRoundTrip(localRegion, remoteRegion) + remoteAllowance
			s.report.ExpectAtMost(fmt.Sprintf("%s: %s p99, ms", request.name, step), max(row.Lone.P99, row.Concurrent.P99), float64(limit.Milliseconds()))
		}
	}
	return nil
}

func (s *suite) runPhase(ctx context.Context, request requestPath, gateway string, callerCount int) (phase, error) {
	pool, err := s.openPool(ctx, gateway, min(callerCount, maxConnectionCount), callerCount)
	if err != nil {
		return phase{}, err
	}
	defer pool.Close()
	namespace, duration := localRegion, s.Duration
	if request.input.isRemote {
		namespace, duration = remoteRegion, remoteDurationFactor*duration
	}
	s.phaseCount++
	callers, cycles := make([]caller, callerCount), make([]cycle, callerCount)
	defer func() {
		for index := range callers {
			if cleanUp := callers[index].cleanUp; cleanUp != nil {
				cleanUp()
			}
		}
	}()
	if err := load.RunConcurrently(ctx, callerCount, callerCount, func(_ context.Context, index int) (err error) {
		callers[index] = caller{
			input: request.input, gateway: gateway, connection: pool.Clients[index%len(pool.Clients)], session: pool.Sessions[index],
			namespace: namespace, prefix: fmt.Sprintf("%d-%d-", s.phaseCount, index), value: make([]byte, request.input.valueSize),
		}
		cycles[index], err = request.prepare(ctx, &callers[index])
		return err
	}); err != nil {
		return phase{}, err
	}
	startTime := time.Now()
	if err := load.RunConcurrently(ctx, callerCount, callerCount, func(_ context.Context, index int) error {
		for {
			if err := cycles[index](); err != nil || time.Since(startTime) >= duration {
				return err
			}
		}
	}); err != nil {
		return phase{}, err
	}
	return summarizePhase(callers, time.Since(startTime)), nil
}

func summarizePhase(callers []caller, elapsed time.Duration) phase {
	summary, sampleCount := phase{latencies: map[string]*result.Histogram{}}, 0
	for index := range callers {
		for _, recorded := range callers[index].samples {
			if summary.latencies[recorded.step] == nil {
				summary.steps, summary.latencies[recorded.step] = append(summary.steps, recorded.step), &result.Histogram{}
			}
			summary.latencies[recorded.step].Record(recorded.latency)
			sampleCount++
		}
	}
	summary.cyclesPerSecond = float64(sampleCount/len(summary.steps)) / elapsed.Seconds()
	return summary
}
