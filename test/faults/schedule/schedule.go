// Package schedule injects seeded random faults into a dev cluster.
//
// Process faults, network faults and operator actions each run as a sequence,
// and the three sequences overlap. A seed fixes the order, targets and durations
// that are drawn, but not the cluster's reaction to them.
package schedule

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cinderholt/meridian/internal/devcluster"
	"github.com/cinderholt/meridian/internal/platform/retry"
	"github.com/cinderholt/meridian/test/faults/workload"
	"github.com/cinderholt/meridian/test/history"
)

const (
	// queryTimeout bounds a request to a cluster that other faults may have disabled.
	queryTimeout = 5 * time.Second
	// pausedLeaderTimeout bounds the attempts at the fault that starts every run.
	pausedLeaderTimeout = time.Minute
)

// errSkipped marks a fault that the cluster's current state did not allow.
var errSkipped = errors.New("skipped")

func wrapSkipped(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: %w", errSkipped, err)
}

// Config describes a schedule.
type Config struct {
	Cluster      *devcluster.Cluster
	LocalNetwork *LocalNetwork
	Workload     *workload.Workload
	// Binary is the executable under test.
	Binary string
	Seed   uint64
	// Duration is how long new faults start.
	Duration time.Duration
	// NeedsExtension reports whether the load lacks some kind of operation. Meanwhile, faults also start
	// after Duration, for up to maxExtension.
	NeedsExtension func() bool
	// HasEnoughGrants is a precondition of every extension, which could otherwise hide a cluster that grants too little.
	HasEnoughGrants func() bool
	Clock           history.Clock
	WriteRecord     func(*history.Record)
	// HasRollingRestart makes a rolling restart precede the process faults. It
	// overlaps the other sequences, and completes even after Duration.
	HasRollingRestart bool
	// HasFullRestart kills and restarts every node at once before the sequences.
	HasFullRestart bool
	// HasReboots adds rebootFaults to the process faults.
	HasReboots bool
	// StartsWithReboots makes each of rebootFaults precede the process faults. They
	// overlap the other sequences, and complete even after Duration.
	StartsWithReboots bool
	// HasClusterRollback ends the schedule with a rollback of every disk.
	HasClusterRollback bool
	// PrefersFastPolicy draws each change of policy from MostlyFastPolicies.
	PrefersFastPolicy bool
	// LongTTLs is that of the workload.
	LongTTLs map[string]time.Duration
	// Log receives a line for each fault, from several goroutines.
	Log io.Writer
	// fixedOutage replaces the random duration of each outage, unless it is 0.
	fixedOutage time.Duration
}

// fault injects a fault, waits, and reverts it.
type fault func(*injection, context.Context) error

// injection is one occurrence of a fault.
type injection struct {
	Config
	random *rand.Rand
	name   string
}

// Run injects faults, and returns once all are reverted. It fails if a server
// exits by itself or cannot be restarted.
func Run(ctx context.Context, config Config) error {
	deadline := time.Now().Add(config.Duration)
	random := rand.New(rand.NewPCG(config.Seed, 0))
	config.Workload.SetHasOldServers(config.HasRollingRestart)
	retryCtx, cancel := context.WithTimeout(ctx, pausedLeaderTimeout)
	defer cancel()
	if err := workload.RetryUntilSuccess(retryCtx, func() error { return config.injectFault(ctx, (*injection).pauseLeader, random) }); err != nil {
		return fmt.Errorf("pause a leader of the healthy cluster: %w", err)
	}
	if config.HasFullRestart {
		retry.Sleep(ctx, 2*config.getDelegationDuration())
		if err := config.injectFault(ctx, (*injection).killEveryNode, random); err != nil {
			return err
		}
		// Faults would restart the recovery's wait, and leave few grants to check.
		config.Workload.RequireGrantsBefore(ctx, time.Now().Add(upgradeTimeout))
		deadline = time.Now().Add(config.Duration)
	}
	var err error
	runSequences := func() error {
		return config.repeatWhileExtended(deadline, func(c Config) error { return c.runSequences(ctx, random, deadline) })
	}
	if config.HasRollingRestart {
		err = runSequences() // The previous release may execute a rejected call.
	} else {
		err = config.checkRejectedCallsDuring(ctx, runSequences)
	}
	if err != nil || !config.HasClusterRollback {
		return err
	}
	return config.injectFault(ctx, (*injection).restoreEveryDisk, random)
}

func (c Config) runSequences(ctx context.Context, random *rand.Rand, deadline time.Time) error {
	nodeFaults := processFaults
	if c.HasReboots {
		nodeFaults = slices.Concat(processFaults, rebootFaults)
	}
	faultsBySequence := [][]fault{nodeFaults, networkFaults, operatorActions}
	if len(c.LongTTLs) > 0 {
		faultsBySequence = append(faultsBySequence, []fault{(*injection).reduceMaxTTL, (*injection).waitForLongTTL})
	}
	sequences, sequenceCtx := errgroup.WithContext(ctx)
	for index, faults := range faultsBySequence {
		sequences.Go(func() error {
			if index == 0 && c.HasRollingRestart {
				if err := c.runRollingRestart(sequenceCtx, random, c.getDelegationDuration()); err != nil {
					return err
				}
				c.Workload.SetHasOldServers(false)
			}
			if index == 0 && c.StartsWithReboots {
				if err := c.runRound(sequenceCtx, rebootFaults, random, func() time.Duration { return math.MaxInt64 }); err != nil {
					return err
				}
			}
			return c.runSequence(sequenceCtx, faults, rand.New(rand.NewPCG(c.Seed, uint64(index+1))), deadline)
		})
	}
	return sequences.Wait()
}

// maxExtension lets a slow machine complete the operations that a meaningful history needs.
const maxExtension = 3 * time.Minute

func (c Config) getRemainingTime(deadline time.Time) time.Duration {
	if !c.HasEnoughGrants() || !c.NeedsExtension() {
		return time.Until(deadline)
	}
	return time.Until(deadline.Add(maxExtension))
}

// repeatWhileExtended calls runSequences again if the grants became enough only during its last faults, which outlast deadline.
func (c Config) repeatWhileExtended(deadline time.Time, runSequences func(Config) error) error {
	for {
		if err := runSequences(c); err != nil || c.getRemainingTime(deadline) <= 0 {
			return err
		}
		c.HasRollingRestart, c.StartsWithReboots = false, false
	}
}

// runSequence injects every one of faults once before it repeats any.
func (c Config) runSequence(ctx context.Context, faults []fault, random *rand.Rand, deadline time.Time) error {
	for c.getRemainingTime(deadline) > 0 {
		if err := c.runRound(ctx, faults, random, func() time.Duration { return c.getRemainingTime(deadline) }); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// runRound injects faults in random order, for as long as getRemainingTime is positive.
func (c Config) runRound(ctx context.Context, faults []fault, random *rand.Rand, getRemainingTime func() time.Duration) error {
	for _, index := range random.Perm(len(faults)) {
		retry.Sleep(ctx, min(workload.DrawDuration(random, 0, c.getDelegationDuration()), getRemainingTime()))
		if ctx.Err() != nil || getRemainingTime() <= 0 {
			return ctx.Err()
		}
		if err := c.injectFault(ctx, faults[index], random); err != nil && !errors.Is(err, errSkipped) {
			return err
		}
	}
	return nil
}

// injectFault gives the fault a generator of its own, so that a skipped fault
// does not change the later ones.
func (c Config) injectFault(ctx context.Context, inject fault, random *rand.Rand) error {
	i := &injection{Config: c, random: rand.New(rand.NewPCG(random.Uint64(), 0))}
	record := &history.Record{Kind: history.Fault, Call: c.Clock.Now(), Outcome: history.OK}
	err := inject(i, ctx)
	record.Name, record.Return = i.name, c.Clock.Now()
	if err != nil {
		record.Outcome, record.Error = history.Unknown, err.Error()
	}
	c.WriteRecord(record)
	return err
}

// logFault names the fault once its targets are known.
func (i *injection) logFault(format string, values ...any) {
	i.name = fmt.Sprintf(format, values...)
	fmt.Fprintln(i.Log, time.Now().Format("15:04:05.000"), i.name)
}

func (c Config) getDelegationDuration() time.Duration {
	return c.Cluster.Config().Timing.DelegationDuration
}

// drawOutage returns a duration that leases survive, one that ends near their
// expiry, or one that allows a takeover.
func (i *injection) drawOutage() time.Duration {
	if i.fixedOutage != 0 {
		return i.fixedOutage
	}
	lease := i.getDelegationDuration()
	bounds := workload.DrawElement(i.random, [][2]time.Duration{{0, lease / 4}, {3 * lease / 4, 3 * lease / 2}, {2 * lease, 5 * lease / 2}})
	return workload.DrawDuration(i.random, bounds[0], bounds[1]).Round(time.Millisecond)
}

func (i *injection) drawRegion() string {
	return workload.DrawElement(i.random, i.Cluster.ListRegions())
}

// drawSubset returns count distinct elements of items.
func (i *injection) drawSubset(items []string, count int) (subset []string) {
	for _, index := range i.random.Perm(len(items))[:count] {
		subset = append(subset, items[index])
	}
	return subset
}
