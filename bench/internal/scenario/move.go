package scenario

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/bench/internal/cohort"
	"github.com/cinderholt/meridian/bench/internal/harness"
	"github.com/cinderholt/meridian/bench/internal/load"
	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/directory"
)

const (
	// movedNamespace is the load's least busy namespace in the hot region. At full
	// scale it has about 50,000 standing locks and 23,000 operations/s of its own.
	movedNamespace = hotRegion + "-3"
	// moveHoldDown shortens the wait for the failback, but not its pause.
	moveHoldDown     = 2 * time.Second
	moveStepDuration = 6 * time.Second
	moveWaiterCount  = 3
	maxMovePause     = 500 * time.Millisecond
	probeInterval    = 5 * time.Millisecond
)

// moveStep is an operator's action that moves movedNamespace.
type moveStep struct {
	name    string
	request *meridianv1.AdminRequest
	isDone  func(*meridianv1.Namespace) bool
}

func listMoveSteps() []moveStep {
	newMove := func(region string, policy meridianv1.Policy) *meridianv1.AdminRequest {
		return &meridianv1.AdminRequest{Action: &meridianv1.AdminRequest_MoveNamespace{
			MoveNamespace: &meridianv1.MoveNamespace{Name: movedNamespace, Region: region, Policy: policy},
		}}
	}
	newDrain := func(isDraining bool) *meridianv1.AdminRequest {
		return &meridianv1.AdminRequest{Action: &meridianv1.AdminRequest_DrainRegion{
			DrainRegion: &meridianv1.DrainRegion{Region: nearestRegion, Draining: isDraining},
		}}
	}
	const majority = meridianv1.Policy_POLICY_MAJORITY
	hasArrived := func(namespace *meridianv1.Namespace) bool { return namespace.GetGroup() == nearestRegion }
	return []moveStep{
		{"move", newMove(nearestRegion, meridianv1.Policy_POLICY_UNSPECIFIED), hasArrived},
		{"policy change", newMove("", majority), func(namespace *meridianv1.Namespace) bool { return namespace.GetPolicy() == majority }},
		{"drain", newDrain(true), func(namespace *meridianv1.Namespace) bool { return !hasArrived(namespace) }},
		{"failback", newDrain(false), hasArrived},
	}
}

func runMove(ctx context.Context, t *trial) error {
	steps := listMoveSteps()
	_, err := t.runLoad(ctx, baseline+time.Duration(len(steps))*moveStepDuration, nil, func() error {
		locks, sessionCount := cohort.NewLocks(movedNamespace+"/moved-", t.scaleCount(100_000), 0), t.scaleCount(1000)
		holders, err := t.openPool(ctx, sessionCount/10, sessionCount, "holder")
		if err != nil {
			return err
		}
		grants, err := holders.AcquireLocks(ctx, locks)
		if err != nil {
			return err
		}
		queues, err := t.queueWaiters(ctx, locks[:len(locks)/10], grants, moveWaiterCount, sessionCount)
		if err != nil {
			return err
		}
		steady, err := t.sampleReplicas(ctx)
		if err != nil {
			return err
		}
		for index, step := range steps {
			t.sleepUntil(ctx, baseline+time.Duration(index)*moveStepDuration)
			if err := t.measureMove(ctx, holders, step); err != nil {
				return fmt.Errorf("%s: %w", step.name, err)
			}
		}
		if err := t.checkRSSGrowth(ctx, steady); err != nil {
			return err
		}
		if err := t.checkTokens(ctx, holders.Clients[0], locks, grants); err != nil {
			return err
		}
		return t.checkQueueOrder(ctx, queues)
	})
	return err
}

func (t *trial) measureMove(ctx context.Context, pool *cohort.Pool, step moveStep) error {
	stopProbe := startProbe(ctx, pool.Sessions[0])
	defer stopProbe()
	operator, startedAt := pool.Clients[0], time.Now()
	if _, err := operator.Admin(ctx, step.request); err != nil {
		return err
	}
	var namespace *meridianv1.Namespace
	if err := harness.WaitUntil(ctx, "namespace "+movedNamespace+" has moved", func(ctx context.Context) (bool, error) {
		response, err := operator.Admin(ctx, &meridianv1.AdminRequest{Action: &meridianv1.AdminRequest_GetDirectory{GetDirectory: &meridianv1.GetDirectory{Cached: true}}})
		namespace = directory.FindNamespace(response.GetDirectory(), movedNamespace)
		return step.isDone(namespace), err
	}); err != nil {
		return err
	}
	if err := harness.WaitUntil(ctx, "group "+namespace.Group+" serves", func(ctx context.Context) (bool, error) {
		_, err := operator.Get(ctx, movedNamespace+"/probe")
		return true, err
	}); err != nil {
		return err
	}
	t.outcome.RecordValue(fmt.Sprintf("%s (owner: %s): total, ms", step.name, namespace.Group), toMilliseconds(time.Since(startedAt)))
	load.SleepUntil(ctx, time.Now().Add(2*maxMovePause))
	t.outcome.ExpectAtMost(step.name+": pause, ms", toMilliseconds(stopProbe()), toMilliseconds(maxMovePause))
	return nil
}

// startProbe tries a new lock in movedNamespace every probeInterval. The returned
// function stops that, and returns the longest period without a grant.
func startProbe(ctx context.Context, session *client.Session) func() time.Duration {
	var mutex sync.Mutex
	var longestGap time.Duration
	lastGrantAt := time.Now()
	endGap := func() time.Duration {
		mutex.Lock()
		defer mutex.Unlock()
		longestGap, lastGrantAt = max(longestGap, time.Since(lastGrantAt)), time.Now()
		return longestGap
	}
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		for load.SleepUntil(ctx, time.Now().Add(probeInterval)) {
			session.TryAcquireAsync(ctx, fmt.Sprint(movedNamespace, "/probe-", time.Now().UnixNano()), func(grant *client.Grant, err error) {
				if err == nil {
					endGap()
					grant.ReleaseAsync(nil)
				}
			})
		}
	}()
	return func() time.Duration {
		cancel()
		return endGap()
	}
}

// checkTokens compares the clients' grants with the owner's table.
func (t *trial) checkTokens(ctx context.Context, reader *client.Client, locks []cohort.Lock, grants []*client.Grant) error {
	var changedCount atomic.Int64
	err := load.RunConcurrently(ctx, len(locks), 16384, func(ctx context.Context, index int) error {
		state, err := reader.Get(ctx, locks[index].Path, client.WithWaitForAvailability())
		if !grants[index].Valid() || !state.GetHeld() || state.Token != grants[index].Token() {
			changedCount.Add(1)
		}
		return err
	})
	t.outcome.ExpectZero("locks lost or with another token", changedCount.Load())
	return err
}

// checkQueueOrder passes each lock through its whole queue.
func (t *trial) checkQueueOrder(ctx context.Context, queues *lockQueues) error {
	var totalCount int64
	for round := range moveWaiterCount {
		for index := range queues.locks {
			queues.endGrant(index, round).ReleaseAsync(nil)
		}
		_, misorderedCount, err := queues.awaitHandoffs(ctx, round, round+1)
		if err != nil {
			return err
		}
		totalCount += misorderedCount
	}
	t.outcome.ExpectZero("grants out of queue order", totalCount)
	return nil
}
