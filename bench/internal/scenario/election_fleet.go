package scenario

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cinderholt/meridian/bench/internal/harness"
	"github.com/cinderholt/meridian/bench/internal/result"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/test/exclusion"
)

// electionFleet is the processes of one election set, and the history of their terms.
type electionFleet struct {
	*trial
	electionCount int
	warmUp        time.Duration
	// environments are used by the instances in turn.
	environments [][]string
	instances    []*fleetInstance
	// processGroups has, by index, the process group that an instance joins.
	processGroups map[int]int
	// regions has the region of each environment, or is nil if all are of the hot region.
	regions []string
	// expectsLosses is set if a takeover ends the terms.
	expectsLosses bool

	mutex     sync.Mutex
	terms     map[string][]*fleetTerm
	lostCount int64
	// remoteLostCount is the part of lostCount outside the hot region.
	remoteLostCount int64
	lossCauses      result.LossCauses
}

// fleetTerm has times on the machine's clock. Its End is math.MaxInt64 while it runs.
type fleetTerm struct {
	exclusion.Interval
	region            string
	hasFailed, isLost bool
}

type fleetInstance struct {
	command     *exec.Cmd
	input       io.Closer
	region      string
	leaderCount atomic.Int64
	killedAt    atomic.Int64
	// waitForExit returns once all of the process's terms are recorded.
	waitForExit func() error
}

func readMachineClock() time.Duration { return time.Duration(clock.Now()) }

// runElectionFleet calls measure with a fleet that has no process yet. It then checks the history.
func (t *trial) runElectionFleet(warmUp time.Duration, measure func(*electionFleet) error) error {
	settings, err := t.cluster.GetClientSettings(hotRegion)
	if err != nil {
		return err
	}
	f := &electionFleet{
		trial: t, electionCount: t.scaleCount(12_000), warmUp: warmUp, environments: [][]string{settings.FormatEnvironment()},
		instances: make([]*fleetInstance, max(t.scaleCount(100), 3)), terms: map[string][]*fleetTerm{}, processGroups: map[int]int{},
	}
	err = measure(f)
	f.killInstances(slices.DeleteFunc(f.instances, func(instance *fleetInstance) bool { return instance == nil })...)
	return errors.Join(err, f.checkHistory())
}

func (f *electionFleet) startInstance(ctx context.Context, index int, failsEveryTerm bool) error {
	description, err := json.Marshal(ElectorInstance{fmt.Sprint("instance-", index), f.electionCount, f.warmUp, failsEveryTerm})
	command := exec.CommandContext(ctx, f.BenchBinary, "elect", string(description))
	command.Env, command.Stderr = append(slices.Clip(f.environments[index%len(f.environments)]), "GOMAXPROCS=2"), f.Progress
	if group := f.processGroups[index]; group != 0 {
		command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pgid: group}
	}
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	if err := errors.Join(err, inputErr, outputErr, command.Start()); err != nil {
		return err
	}
	instance := &fleetInstance{command: command, input: input, region: hotRegion}
	if f.regions != nil {
		instance.region = f.regions[index%len(f.regions)]
	}
	var reader errgroup.Group
	reader.Go(func() error { return errors.Join(f.recordTerms(instance, output), command.Wait()) })
	instance.waitForExit, f.instances[index] = reader.Wait, instance
	return nil
}

// startInstances starts those from first up to end together, and waits until all before end are even.
func (f *electionFleet) startInstances(ctx context.Context, first, end int) error {
	var starts errgroup.Group
	for index := first; index < end; index++ {
		starts.Go(func() error { return f.startInstance(ctx, index, false) })
	}
	if err := starts.Wait(); err != nil {
		return err
	}
	return f.waitUntilEven(ctx, f.instances[:end])
}

func (f *electionFleet) killInstances(instances ...*fleetInstance) {
	for _, instance := range instances {
		instance.killedAt.Store(int64(readMachineClock()))
		_ = instance.command.Process.Kill() // It fails only if the process has ended.
	}
	for _, instance := range instances {
		_ = instance.waitForExit() // It reports the signal.
	}
}

// groupInstances precedes the start of those from first up to end. killGroup signals them all at
// one instant. A loop would take longer than the failover, because each exit preempts it.
func (f *electionFleet) groupInstances(ctx context.Context, first, end int) (killGroup func() error, err error) {
	leader := exec.CommandContext(ctx, "cat")
	leader.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	_, inputErr := leader.StdinPipe() // It stays open until Wait.
	if err := errors.Join(inputErr, leader.Start()); err != nil {
		return nil, err
	}
	for index := first; index < end; index++ {
		f.processGroups[index] = leader.Process.Pid
	}
	return func() error {
		for _, instance := range f.instances[first:end] {
			instance.killedAt.Store(int64(readMachineClock()))
		}
		if err := syscall.Kill(-leader.Process.Pid, syscall.SIGKILL); err != nil {
			return err
		}
		for _, instance := range f.instances[first:end] {
			_ = instance.waitForExit() // It reports the signal.
		}
		_ = leader.Wait() // So does this.
		return nil
	}, nil
}

func (f *electionFleet) recordTerms(instance *fleetInstance, output io.Reader) error {
	running, lines := map[int64]*fleetTerm{}, bufio.NewScanner(output)
	for lines.Scan() {
		if cause, found := strings.CutPrefix(lines.Text(), lossCausePrefix); found {
			f.mutex.Lock()
			f.lossCauses.Add(cause, 1)
			f.mutex.Unlock()
			continue
		}
		event, election, token, now, err := parseTermEvent(lines.Text())
		if err != nil {
			return fmt.Errorf("parse the event %q: %w", lines.Text(), err)
		}
		f.mutex.Lock()
		if event == termStarted {
			running[token] = &fleetTerm{Interval: exclusion.Interval{Token: token, Start: now, End: math.MaxInt64}, region: instance.region}
			f.terms[election] = append(f.terms[election], running[token])
		} else {
			running[token].End, running[token].hasFailed, running[token].isLost = now, event == termFailed, event == termLost
			delete(running, token)
		}
		if event == termLost {
			if f.lostCount++; instance.region != hotRegion {
				f.remoteLostCount++
			}
		}
		f.mutex.Unlock()
		instance.leaderCount.Store(int64(len(running)))
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, term := range running {
		term.End = max(term.Start, time.Duration(instance.killedAt.Load()))
	}
	return lines.Err()
}

func (f *electionFleet) waitUntilEven(ctx context.Context, instances []*fleetInstance) error {
	evenCount := float64(f.electionCount) / float64(len(instances))
	return harness.WaitUntil(ctx, "every election has a leader, and the leaders are within 10% of even", func(context.Context) (bool, error) {
		total := 0
		for index, instance := range instances {
			count := int(instance.leaderCount.Load())
			if total += count; math.Abs(float64(count)-evenCount) > max(evenCount/10, 1) {
				return false, fmt.Errorf("instance %d leads %d elections, expected about %.0f", index, count, evenCount)
			}
		}
		return total == f.electionCount, nil
	})
}

// fleetPhase summarizes the terms that started, and the service that was missing, in one period.
type fleetPhase struct {
	termCount, maxTermsPerElection int
	// affectedCount counts the elections that were unserved at any time.
	affectedCount int
	// unserved has each time from the end of an election's service to the start of the next.
	unserved      result.Histogram
	unservedTotal time.Duration
}

// summarizePhase covers the period from start until now. A term shorter than minService serves nothing.
func (f *electionFleet) summarizePhase(start, minService time.Duration) (phase fleetPhase) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	now := readMachineClock()
	for _, terms := range f.terms {
		slices.SortFunc(terms, func(a, b *fleetTerm) int { return cmp.Compare(a.Token, b.Token) })
		servedUntil, termCount, previousTotal := start, 0, phase.unservedTotal
		for _, term := range terms {
			if term.Start > start {
				termCount++
			}
			if !term.hasFailed && term.End-term.Start >= minService {
				phase.addUnserved(term.Start - servedUntil)
				servedUntil = max(servedUntil, term.End)
			}
		}
		if phase.addUnserved(now - servedUntil); phase.unservedTotal > previousTotal {
			phase.affectedCount++
		}
		phase.termCount, phase.maxTermsPerElection = phase.termCount+termCount, max(phase.maxTermsPerElection, termCount)
	}
	return phase
}

func (p *fleetPhase) addUnserved(duration time.Duration) {
	if duration > 0 {
		p.unserved.Record(duration)
		p.unservedTotal += duration
	}
}

func (f *electionFleet) checkHistory() error {
	history := exclusion.History{}
	for election, terms := range f.terms {
		for _, term := range terms {
			history[election] = append(history[election], term.Interval)
		}
	}
	violations := exclusion.CheckHistory(history, 0)
	if f.regions != nil && !f.expectsLosses {
		f.outcome.ExpectZero("terms lost in the owner's region", f.lostCount-f.remoteLostCount)
	}
	if f.expectsLosses {
		f.outcome.RecordValue("terms lost", float64(f.lostCount))
	} else if f.outcome.ExpectZero("grants lost unexpectedly", f.lostCount); f.lostCount > 0 {
		f.logProgress("the causes of the lost grants:%s", f.lossCauses.FormatLines())
	}
	f.outcome.ExpectZero("safety violations", violations.Count)
	if violations.Count > 0 {
		return fmt.Errorf("%d safety violations, such as %s", violations.Count, violations.Examples[0])
	}
	return nil
}
