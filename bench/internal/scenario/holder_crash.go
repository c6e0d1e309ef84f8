package scenario

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os/exec"
	"sync"
	"time"

	"github.com/cinderholt/meridian/bench/internal/agents"
	"github.com/cinderholt/meridian/bench/internal/compare"
	"github.com/cinderholt/meridian/bench/internal/driver"
	"github.com/cinderholt/meridian/bench/internal/harness"
	"github.com/cinderholt/meridian/bench/internal/load"
	"github.com/cinderholt/meridian/bench/internal/result"
	"github.com/cinderholt/meridian/test/exclusion"
)

const (
	meridianSystem  = "meridian"
	zooKeeperSystem = "zookeeper"

	maxCrashFailoverTime = 50 * time.Millisecond
	// A holder lives for minTenure to twice that while its successor waits, so the
	// history shows an early release as an overlap.
	minTenure = 150 * time.Millisecond
)

// Candidate says how a process competes for a lock.
type Candidate struct {
	System, Endpoint string
	TTL              time.Duration
}

func (c Candidate) openSession(ctx context.Context) (session driver.Session, closeSession func(), err error) {
	selected := agents.NewDriver(hotRegion, c.Endpoint)
	if c.System == zooKeeperSystem {
		selected = driver.ZooKeeper{Endpoints: []string{c.Endpoint}}
	}
	ctx, cancel := context.WithTimeout(ctx, harness.PollTimeout)
	defer cancel()
	connection, err := selected.Connect(ctx, hotRegion, 0)
	if err != nil {
		return nil, nil, err
	}
	if err = connection.EnsureNamespace(ctx, hotRegion, hotRegion); err == nil {
		session, err = connection.OpenSession(ctx, c.TTL)
	}
	if err != nil {
		return nil, nil, errors.Join(err, connection.Close())
	}
	return session, func() { _, _ = session.Close(ctx), connection.Close() }, nil
}

// HoldLock acquires path, writes the token to output, and holds the lock until input ends.
func (c Candidate) HoldLock(ctx context.Context, path string, input io.Reader, output io.Writer) error {
	session, closeSession, err := c.openSession(ctx)
	if err != nil {
		return err
	}
	defer closeSession()
	grant, err := session.Campaign(ctx, path)
	if err != nil {
		return err
	}
	fmt.Fprintln(output, grant.Token())
	_, err = io.Copy(io.Discard, input)
	return err
}

// runHolderCrash puts the holders and their successors behind two different agents.
func runHolderCrash(ctx context.Context, t *trial) error {
	const phaseDuration, concurrency = 15 * time.Second, 8
	settings, err := t.cluster.GetClientSettings(hotRegion)
	if err != nil {
		return err
	}
	fleet := t.newAgentFleet(settings)
	defer fleet.Stop()
	holderEndpoint, holderErr := fleet.StartAgent(hotRegion, 0)
	successorEndpoint, successorErr := fleet.StartAgent(hotRegion, 1)
	if err := errors.Join(holderErr, successorErr); err != nil {
		return err
	}
	ttls := []time.Duration{4 * time.Second, 10 * time.Second, t.cluster.Config().Timing.DelegationDuration}
	_, err = t.runLoad(ctx, time.Duration(len(ttls))*phaseDuration, []string{fmt.Sprint("--scale=", t.Scale/10)}, func() error {
		return t.measureCrashes(ctx, meridianSystem, [2]string{holderEndpoint, successorEndpoint}, ttls, phaseDuration, concurrency)
	})
	if err == nil {
		// A failover includes one logged request, so these show how much of its time is the machine's.
		local := t.outcome.Load.Total.GetLatency(result.LocalAcquire)
		t.outcome.RecordValue("local acquire p50, ms", local.P50)
		t.outcome.RecordValue("local acquire p99, ms", local.P99)
	}
	return err
}

// runZooKeeperCrash includes the shortest session timeout that the default tickTime allows.
func runZooKeeperCrash(ctx context.Context, t *trial) error {
	const phaseDuration, concurrency = 3 * time.Second, 100
	endpoints, stop, err := compare.StartZooKeeper(ctx, t.cluster.Directory, t.ReplicaCount)
	if err != nil {
		return err
	}
	defer stop()
	return t.measureCrashes(ctx, zooKeeperSystem, [2]string(endpoints), []time.Duration{4 * time.Second, 10 * time.Second}, phaseDuration, concurrency)
}

// measureCrashes kills the holders of concurrency locks, one after another, for phaseDuration per TTL.
// endpoints are those of the holders and of the successors.
func (t *trial) measureCrashes(ctx context.Context, system string, endpoints [2]string, ttls []time.Duration, phaseDuration time.Duration, concurrency int) error {
	// Starts are spread over ZooKeeper's tickTime, to which it rounds expiries.
	const startSpread = 2 * time.Second
	var mutex sync.Mutex
	history, origin := exclusion.History{}, time.Now()
	for _, ttl := range ttls {
		successor, closeSession, err := Candidate{system, endpoints[1], ttl}.openSession(ctx)
		if err != nil {
			return err
		}
		var delays result.Histogram
		phaseEnd := time.Now().Add(phaseDuration)
		err = load.RunConcurrently(ctx, concurrency, concurrency, func(ctx context.Context, index int) error {
			path := fmt.Sprint(hotRegion, "/crash-", index)
			for time.Sleep(rand.N(startSpread)); time.Now().Before(phaseEnd); {
				killed, next, err := t.killHolder(ctx, Candidate{system, endpoints[0], ttl}, successor, path, origin)
				if err != nil {
					return fmt.Errorf("kill the holder of %s: %w", path, err)
				}
				mutex.Lock()
				history[path] = append(history[path], killed, next)
				delays.Record(max(next.Start-killed.End, 0))
				mutex.Unlock()
			}
			return nil
		})
		if closeSession(); err != nil {
			return err
		}
		t.recordCrashDelays(system, ttl, delays.ComputePercentiles())
	}
	violations := exclusion.CheckHistory(history, 0)
	if t.outcome.ExpectZero("safety violations of killed holders and successors", violations.Count); violations.Count > 0 {
		return fmt.Errorf("the history of the killed holders has violations: %v", violations.Examples)
	}
	return nil
}

func (t *trial) recordCrashDelays(system string, ttl time.Duration, delays result.Percentiles) {
	o, prefix := t.outcome, fmt.Sprintf("TTL %s: ", ttl)
	o.RecordValue(prefix+"kills", float64(delays.Count))
	o.RecordValue(prefix+"kill to successor's token p50, ms", delays.P50)
	if name := prefix + "kill to successor's token p99, ms"; system == meridianSystem {
		o.ExpectAtMost(name, delays.P99, toMilliseconds(maxCrashFailoverTime))
	} else {
		o.RecordValue(name, delays.P99)
	}
	o.RecordValue(prefix+"kill to successor's token maximum, ms", delays.Max)
}

// killHolder starts a process that holds path, queues successor, and sends SIGKILL. The
// holder's interval ends just before that. Both intervals are offsets from origin.
func (t *trial) killHolder(ctx context.Context, holder Candidate, successor driver.Session, path string, origin time.Time) (killed, next exclusion.Interval, err error) {
	ctx, cancel := context.WithTimeout(ctx, 2*harness.PollTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, t.BenchBinary, "hold", holder.System, holder.Endpoint, holder.TTL.String(), path)
	command.Stderr = t.Progress
	_, inputErr := command.StdinPipe() // It stays open until Wait.
	output, outputErr := command.StdoutPipe()
	if err := errors.Join(inputErr, outputErr, command.Start()); err != nil {
		return killed, next, err
	}
	defer func() { _, _ = command.Process.Kill(), command.Wait() }()
	if _, err := fmt.Fscanln(output, &killed.Token); err != nil {
		return killed, next, fmt.Errorf("read the holder's token: %w", err)
	}
	killed.Start = time.Since(origin)

	killedAt := make(chan time.Duration, 1)
	time.AfterFunc(minTenure+rand.N(minTenure), func() {
		killedAt <- time.Since(origin)
		_ = command.Process.Kill() // If that fails, Campaign times out.
	})
	grant, err := successor.Campaign(ctx, path)
	if err != nil {
		return killed, next, err
	}
	next.Start, next.Token = time.Since(origin), grant.Token()
	killed.End = <-killedAt
	next.End = time.Since(origin)
	released := make(chan error, 1)
	grant.Release(func(err error) { released <- err })
	return killed, next, <-released
}

// runPeakThroughAgents gives each 40 instances an agent.
func runPeakThroughAgents(ctx context.Context, t *trial) error {
	t.LoadFlags = append([]string{"--agent-binary=" + t.MeridianBinary}, t.LoadFlags...)
	if err := runPeak(ctx, t); err != nil {
		return err
	}
	o := t.outcome
	cores := float64(o.Load.CohortCounts[agents.CPUMilliseconds]) / toMilliseconds(peakDuration)
	o.RecordValue("agents", float64(o.Load.CohortCounts[agents.AgentCount]))
	o.RecordValue("agent cores", cores)
	o.RecordValue("CPU of the agents per lock operation, µs", 1e6*cores/max(o.Load.Total.OperationsPerSecond, 1))
	return nil
}
