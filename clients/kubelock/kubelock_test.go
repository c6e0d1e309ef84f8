package kubelock_test

import (
	"context"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"k8s.io/client-go/rest"
	"k8s.io/client-go/tools/leaderelection"
	"k8s.io/client-go/tools/leaderelection/resourcelock"
	"sigs.k8s.io/controller-runtime/pkg/manager"
	metrics "sigs.k8s.io/controller-runtime/pkg/metrics/server"

	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/clients/kubelock"
	"github.com/cinderholt/meridian/clients/kubelock/managerlock"
)

// With these, client-go works on for longer than the server waits beyond a grant's deadline.
var slowOptions = kubelock.Options{Identity: "leader", TTL: 7 * time.Second, RetryPeriod: 200 * time.Millisecond, RenewDeadline: 2300 * time.Millisecond}

var (
	leaderOptions  = kubelock.Options{Identity: "leader"}
	standbyOptions = kubelock.Options{Identity: "standby"}
)

func startLeader(t *testing.T, path string, options kubelock.Options) (*candidate, context.CancelFunc) {
	leader := newCandidate(t, path, options)
	_, cancel := leader.startElector(leader.newConfig())
	receiveValue(t, leader.started)
	return leader, cancel
}

func TestCutOffLeaderStopsBeforeItsSuccessorStarts(t *testing.T) {
	t.Parallel()
	for kind, options := range map[string]kubelock.Options{"default": slowOptions, "fast": leaderOptions, "long": slowOptions} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			path := createElection(t, kind)
			leader, _ := startLeader(t, path, options)
			standby, _ := startStandby(t, path, standbyOptions, 1)
			time.Sleep(4 * time.Second) // Longer than a grant of a fast namespace.
			require.Empty(t, leader.stopped)
			leader.proxy.CutLinks()
			requireSuccession(t, leader, standby)
			_, err := leader.lock.Token(t.Context())
			require.ErrorIs(t, err, client.ErrNotHeld)
		})
	}
}

func TestLongTTLOutlastsAnOutage(t *testing.T) {
	t.Parallel()
	options := kubelock.Options{Identity: "leader", TTL: 5 * time.Minute, RetryPeriod: 2 * time.Second, RenewDeadline: 10 * time.Second}
	path := createElection(t, "long")
	leader, cancel := startLeader(t, path, options)
	standby, _ := startStandby(t, path, standbyOptions, 1)
	leader.proxy.CutLinks()
	time.Sleep(options.RetryPeriod + options.RenewDeadline + time.Second)
	require.Empty(t, leader.stopped)
	leader.proxy.RestoreLinks()
	cancel()
	requireSuccession(t, leader, standby)
}

// The TTL exceeds stepTimeout, so only a release can start the successor.
func TestStoppedLeaderReleasesAfterItsWork(t *testing.T) {
	t.Parallel()
	for _, method := range []string{"cancel", "close", "cancel and close"} {
		t.Run(method, func(t *testing.T) {
			t.Parallel()
			path := createElection(t, "long")
			leader, cancel := startLeader(t, path, kubelock.Options{Identity: "leader", TTL: 5 * time.Minute, StopTimeout: time.Second, RenewDeadline: 2 * time.Second})
			standby, _ := startStandby(t, path, standbyOptions, 1)
			if method != "close" {
				cancel()
			}
			if method != "cancel" {
				require.NoError(t, leader.lock.Close(t.Context()))
			}
			requireSuccession(t, leader, standby)
		})
	}
}

func TestForcedReleaseStopsTheLeaderFirst(t *testing.T) {
	t.Parallel()
	path := createElection(t, "default")
	leader, _ := startLeader(t, path, slowOptions)
	standby, _ := startStandby(t, path, standbyOptions, 1)
	_, err := server.Connect(t).ForceRelease(t.Context(), path, 0)
	require.NoError(t, err)
	requireSuccession(t, leader, standby)
}

// The process continues, and so does its session.
func TestGrantEndsWithoutARelease(t *testing.T) {
	t.Parallel()
	path := createElection(t, "fast")
	leader := newCandidate(t, path, leaderOptions)
	config := leader.newConfig()
	config.ReleaseOnCancel = false
	elector, cancel := leader.startElector(config)
	receiveValue(t, leader.started)
	standby, cancelStandby := startStandby(t, path, standbyOptions, 1)
	cancel()
	requireSuccession(t, leader, standby)

	go elector.Run(t.Context())
	waitForWaiters(t, path, 1)
	require.False(t, elector.IsLeader())
	cancelStandby()
	requireSuccession(t, standby, leader)
}

func TestEndedWorkGetsNoTokenOfALaterTerm(t *testing.T) {
	t.Parallel()
	leader := newCandidate(t, createElection(t, "fast"), leaderOptions)
	workContexts, stopped := make(chan context.Context, 2), make(chan struct{}, 2)
	config := leader.lock.NewConfig(leaderelection.LeaderCallbacks{
		OnStartedLeading: func(ctx context.Context) { workContexts <- ctx },
		OnStoppedLeading: func() { stopped <- struct{}{} },
	})
	_, cancel := leader.startElector(config)
	endedContext := receiveValue(t, workContexts)
	cancel()
	receiveValue(t, stopped)

	leader.startElector(config)
	_, err := leader.lock.Token(receiveValue(t, workContexts))
	require.NoError(t, err)
	_, err = leader.lock.Token(endedContext)
	require.ErrorIs(t, err, client.ErrNotHeld)
}

func TestStandbysQueueAndReportEachLeader(t *testing.T) {
	t.Parallel()
	path := createElection(t, "default")
	leader, cancel := startLeader(t, path, leaderOptions)
	withdrawn, withdraw := startStandby(t, path, kubelock.Options{Identity: "withdrawn"}, 1)
	first, _ := startStandby(t, path, standbyOptions, 2)
	namesake := newCandidate(t, path, leaderOptions)
	elector, _ := namesake.startElector(namesake.newConfig())
	waitForWaiters(t, path, 3)
	require.Equal(t, "leader", receiveValue(t, first.leaders))
	require.Regexp(t, `^leader \(token \d+\)$`, receiveValue(t, namesake.leaders))
	require.False(t, elector.IsLeader())

	withdraw()
	waitForWaiters(t, path, 2)
	cancel()
	requireSuccession(t, leader, first)
	require.Equal(t, "standby", receiveValue(t, namesake.leaders))
	require.Empty(t, withdrawn.started)
	require.Empty(t, namesake.started)
}

// winElection makes the calls of client-go, and returns the record with which it would renew.
func winElection(t *testing.T, lock *kubelock.Lock) resourcelock.LeaderElectionRecord {
	leaseDuration := lock.NewConfig(leaderelection.LeaderCallbacks{}).LeaseDuration
	record := resourcelock.LeaderElectionRecord{HolderIdentity: lock.Identity(), LeaseDurationSeconds: int(leaseDuration.Seconds())}
	_, _, err := lock.Get(t.Context())
	require.NoError(t, err)
	require.NoError(t, lock.Update(t.Context(), record))
	return record
}

func TestNoReleaseFollowsAFailedRenewal(t *testing.T) {
	t.Parallel()
	for _, cause := range []string{"error", "pause"} {
		lock := newCandidate(t, createElection(t, "default"), leaderOptions).lock
		record := winElection(t, lock)
		if cause == "pause" {
			time.Sleep(kubelock.DefaultRenewDeadline)
		} else {
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
			require.ErrorContains(t, lock.Update(ctx, record), "RenewDeadline")
			cancel()
		}
		require.NoError(t, lock.Update(t.Context(), resourcelock.LeaderElectionRecord{}))
		_, err := lock.Token(t.Context())
		require.NoError(t, err, cause)
	}
}

// No elector runs, as if a pause had delayed its timers.
func TestContextEndsWhileTheGrantIsValid(t *testing.T) {
	t.Parallel()
	leader := newCandidate(t, createElection(t, "default"), kubelock.Options{Identity: "leader", TTL: 6 * time.Second, StopTimeout: 2 * time.Second})
	ctx := leader.lock.WithCancelOnLoss(t.Context())
	record := winElection(t, leader.lock)
	leader.proxy.CutLinks()
	receiveValue(t, ctx.Done())
	require.ErrorIs(t, context.Cause(ctx), client.ErrLockLost)
	_, err := leader.lock.Token(t.Context())
	require.NoError(t, err)
	require.ErrorIs(t, leader.lock.Update(t.Context(), record), client.ErrLockLost)
}

func TestOptionsThatDoNotFitAreRejected(t *testing.T) {
	t.Parallel()
	connection := server.Connect(t)
	for kind, options := range map[string]kubelock.Options{
		"default": {Identity: "a", TTL: 15 * time.Second, RetryPeriod: 2 * time.Second, RenewDeadline: 10 * time.Second},
		"fast":    {Identity: "a", RenewDeadline: 2 * time.Second},
	} {
		path := createElection(t, kind)
		_, err := kubelock.New(t.Context(), connection, path, options)
		require.ErrorIs(t, err, client.ErrInvalidArgument)
		suggestion := regexp.MustCompile(`RetryPeriod (\S+), RenewDeadline (\S+) and StopTimeout (\S+) would fit`).FindStringSubmatch(err.Error())
		require.NotNil(t, suggestion, err)
		for i, field := range []*time.Duration{&options.RetryPeriod, &options.RenewDeadline, &options.StopTimeout} {
			*field, err = time.ParseDuration(suggestion[i+1])
			require.NoError(t, err)
		}
		startLeader(t, path, options)
	}
}

func TestInvalidInputIsRejected(t *testing.T) {
	t.Parallel()
	connection := server.Connect(t)
	for _, options := range []kubelock.Options{{}, {Identity: "a", StopTimeout: -1}, {Identity: "a", RetryPeriod: time.Second}, {Identity: "a", TTL: time.Minute}} {
		_, err := kubelock.New(t.Context(), connection, "test/operator", options)
		require.ErrorIs(t, err, client.ErrInvalidArgument, "%+v", options)
	}
	for path, expected := range map[string]error{"test": client.ErrInvalidArgument, "test/": client.ErrInvalidArgument, "absent/operator": client.ErrNotFound} {
		_, err := kubelock.New(t.Context(), connection, path, leaderOptions)
		require.ErrorIs(t, err, expected, path)
	}
	// This is the record of an elector with Kubernetes' default durations.
	record := resourcelock.LeaderElectionRecord{HolderIdentity: "leader", LeaseDurationSeconds: 15}
	require.ErrorContains(t, newCandidate(t, "test/operator", leaderOptions).lock.Update(t.Context(), record), "Lock.NewConfig")
}

// blockedRunnable needs no election, and delays a manager's shutdown until it is closed.
type blockedRunnable chan struct{}

func (blockedRunnable) NeedLeaderElection() bool { return false }

func (r blockedRunnable) Start(context.Context) error {
	<-r
	return nil
}

// The manager has no controller, so it never contacts its API server.
func (c *candidate) startManager(runnables ...manager.Runnable) context.CancelFunc {
	options := manager.Options{Metrics: metrics.Options{BindAddress: "0"}}
	managerlock.Configure(c.lock, &options)
	controllerManager, err := manager.New(&rest.Config{Host: server.HTTPURL}, options)
	require.NoError(c.t, err)
	work := manager.RunnableFunc(func(ctx context.Context) error {
		c.runWork(ctx)
		return nil
	})
	for _, runnable := range append(runnables, work) {
		require.NoError(c.t, controllerManager.Add(runnable))
	}
	ctx, cancel := context.WithCancel(c.t.Context())
	go func() { _ = controllerManager.Start(ctx) }() // It fails after a loss.
	return cancel
}

func TestManagersNeverOverlap(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"cut", "shutdown", "cut during a shutdown"} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			path := createElection(t, "fast")
			leader, standby := newCandidate(t, path, leaderOptions), newCandidate(t, path, standbyOptions)
			blocked := make(blockedRunnable)
			cancel := leader.startManager(blocked)
			receiveValue(t, leader.started)
			standby.startManager()
			waitForWaiters(t, path, 1)
			if fault == "shutdown" {
				close(blocked)
			} else {
				defer close(blocked)
				leader.proxy.CutLinks()
			}
			if fault != "cut" {
				cancel()
			}
			requireSuccession(t, leader, standby)
		})
	}
}
