package simulation

import (
	"slices"
	"time"

	"github.com/cinderholt/meridian/internal/client/clientcore"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
)

const (
	jobLock = "job"
	// checkRunOnce requires that two runs of a cron job are at least its minimum hold apart.
	checkRunOnce = "run once"
)

// RandomCronJobs draws the faults of Random, while hosts in all regions keep starting one job with a minimum hold.
var RandomCronJobs = Scenario{"random-cron-jobs", (*simulation).runRandomCronJobs}

func init() {
	Randomized = append(Randomized, RandomCronJobs)
	Directed = append(Directed,
		Scenario{"cron-job-through-takeover", runCronJobThroughTakeover}, Scenario{"cron-job-through-move", runCronJobThroughMove})
}

// cronJob is the recipe `meridian lock --try --min-hold`. Each attempt is a new client.
type cronJob struct {
	simulation *simulation
	namespace  string
	minHold    time.Duration
	runs       []jobRun
}

type jobRun struct {
	*grant
	// The owner granted the lock between requestedAt and startedAt.
	requestedAt, startedAt time.Duration
}

// startAttempt ends a run by a release, a close, a crash or a pause.
func (j *cronJob) startAttempt(region string) {
	s := j.simulation
	c, requestedAt := s.addClient(s.listGateways(region), protocol.MinSessionTTL), s.now
	acquisition := &clientcore.Acquisition{Namespace: j.namespace, Name: jobLock, MinHoldMs: clock.ToMilliseconds(j.minHold)}
	c.runStep(func() {
		c.acquire(acquisition, func(g *grant) {
			j.recordRun(jobRun{g, requestedAt, s.now})
			c.runStepAt(s.now+s.random.drawDuration(0, exchangeTime), drawItem(s.random,
				func() { g.release("") },
				func() { c.core.Close(nil) },
				func() { c.isStopped = true; c.disconnect() },
				func() { c.isStopped = true },
			))
		})
	})
}

func (j *cronJob) recordRun(run jobRun) {
	s := j.simulation
	s.countEvent("cron job runs")
	for _, other := range j.runs {
		earlier, later := other, run
		if later.token < earlier.token {
			earlier, later = later, earlier
		}
		// An operator may end a minimum hold.
		isForced := slices.Contains(s.getHistory(j.namespace).forcedHolders, earlier.holderName)
		if later.startedAt-earlier.requestedAt < j.minHold && !isForced {
			s.failCheck(checkRunOnce, "%s started at %s, less than the minimum hold (%s) after %s was requested at %s",
				later.grant, later.startedAt, j.minHold, earlier.grant, earlier.requestedAt)
		}
	}
	if j.runs = append(j.runs, run); len(j.runs) > 1 {
		s.countEvent("repeated cron job runs")
	}
}

func (s *simulation) runRandomCronJobs() {
	s.startRandomRun()
	// The longer holds outlast a takeover.
	job := &cronJob{simulation: s, namespace: s.drawNamespace(), minHold: s.random.drawDuration(time.Second, 12*time.Second)}
	s.pollUntil((s.faultsEndAt-s.now)/32, func() bool {
		if s.now < s.faultsEndAt {
			job.startAttempt(s.drawRegion())
		}
		return s.now >= s.faultsEndAt
	})
	s.injectRandomFaults()
	s.checkRecovery()
}

// runCronJobThroughFault runs a job in region a, injects a fault, and makes attempts in region b until the job runs again.
func (s *simulation) runCronJobThroughFault(injectFault func()) {
	s.configureScript(3, 1, 1)
	s.startScript()
	job := &cronJob{simulation: s, namespace: scriptNamespace, minHold: 4 * scriptDuration}
	job.startAttempt("a")
	s.waitForCondition("the job runs", func() bool { return len(job.runs) == 1 })
	injectFault()
	for deadline := s.now + s.livenessTimeout; len(job.runs) == 1; s.runFor(time.Second / 2) {
		if job.startAttempt("b"); s.now > deadline {
			s.failCheck(checkLiveness, "the job did not run again within %s", s.livenessTimeout)
		}
	}
	s.finishScript()
}

// runCronJobThroughTakeover cuts off the owner just after a run.
//
// Expected: the next owner runs the job again, but not within the minimum hold.
func runCronJobThroughTakeover(s *simulation) {
	s.runCronJobThroughFault(func() { s.isolateNodes(s.selectRegion("a")) })
}

// runCronJobThroughMove kills the owner's leader after a run, and then moves the namespace.
//
// Expected: the same.
func runCronJobThroughMove(s *simulation) {
	s.runCronJobThroughFault(func() {
		s.groups[0].findLeader().node.kill(s.now + time.Second)
		s.runFor(2 * time.Second)
		s.startMove("c")
		s.waitForOwner("c")
	})
}
