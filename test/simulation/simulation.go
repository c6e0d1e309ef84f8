// Package simulation runs a whole cluster and its clients, from the production
// actors, on a simulated clock, network and disk. A scenario and a seed determine
// a run completely. docs/contributing/simulation.md lists the faults and the checks.
package simulation

import (
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/config"
)

// Options selects the output of a run. It does not affect the run.
type Options struct {
	// Trace receives faults, client operations and server logs, unless it is nil.
	Trace io.Writer
	// TracesMessages adds every message to Trace.
	TracesMessages bool
}

// Result is the outcome of a run.
type Result struct {
	// Violation is nil if every check passed.
	Violation *Violation
	// Fingerprint is a hash of the time, route and kind of every message between
	// nodes, and of every byte that a client received.
	Fingerprint uint64
	// Counters says how often each fault and notable event occurred.
	Counters map[string]int
}

// Violation is a failed check.
type Violation struct {
	Scenario string
	Seed     uint64
	Time     time.Duration
	Check    string
	Message  string
}

func (v *Violation) String() string {
	return fmt.Sprintf("-scenario %s -seed %d: %s at %.6fs: %s", v.Scenario, v.Seed, v.Check, v.Time.Seconds(), v.Message)
}

// The values of Violation.Check.
const (
	checkOneHolder    = "P1 one holder"
	checkTokenOrder   = "P2 token order"
	checkDurability   = "P3 durability"
	checkReads        = "P4 linearizable reads"
	checkLossNotice   = "P5 loss notice"
	checkHandover     = "P6 handover"
	checkNoOrphan     = "orphan lock"
	checkAgreement    = "replica agreement"
	checkOneLeader    = "one leader per term"
	checkAvailability = "availability"
	checkIsolation    = "isolation"
	checkLiveness     = "liveness"
	checkNoFailure    = "unexpected failure"
)

type simulation struct {
	scheduler
	parameters
	seed    uint64
	options Options
	result  Result
	random  generator

	config      *config.Config
	nodes       []*node
	nodesByName map[string]*node
	// groups has the regional groups in region order, the spare group if any, and then global.
	groups            []*group
	global            *group
	network           network
	correctWallClocks nodeSet
	wallTimeOffset    time.Duration
	// directory is the newest that any voter has applied.
	directory *meridianv1.Directory

	clients []*client
	// agentsByGateway is nil unless clients use host agents.
	agentsByGateway  map[*node]*hostAgent
	singleUseCallers []*singleUseCaller
	operator         *client
	namespaces       map[string]*namespaceHistory
	// operations is the subset that the workload of this run uses.
	operations []func(*client)
	// hasPrefixWatches makes each client of the workload follow a prefix.
	hasPrefixWatches bool
	// hasLockModes makes most acquisitions of the workload shared ones or permits.
	hasLockModes bool
	// faultsEndAt is when the last random fault and the workload end.
	faultsEndAt     time.Duration
	livenessTimeout time.Duration
	// alwaysChecksHandovers checks each directory that descends from the previous one, even if the voters have discarded history.
	alwaysChecksHandovers bool
	// needsRestore is set while the cluster may wait for the operator to correct a mistake.
	needsRestore bool
	// unmetExpectation describes the first failed expectCondition.
	unmetExpectation string
	// knownIssue is the description by recordKnownIssue.
	knownIssue string
}

// Run simulates the scenario with seed, until its end or the first violation.
func (c Scenario) Run(seed uint64, options Options) (result Result) {
	s := &simulation{
		seed:            seed,
		options:         options,
		livenessTimeout: defaultLivenessTimeout,
		result:          Result{Counters: map[string]int{}},
		random:          generator{rand.New(rand.NewPCG(seed, 0))},
		nodesByName:     map[string]*node{},
		namespaces:      map[string]*namespaceHistory{},
	}
	defer func() {
		result = s.result
		result.Counters["simulated seconds"] = int(s.now.Round(time.Second).Seconds())
		if cause := recover(); cause != nil {
			violation, isViolation := cause.(*Violation)
			if !isViolation {
				violation = &Violation{Check: checkNoFailure, Message: fmt.Sprintf("panic: %v\n%s", cause, debug.Stack())}
			}
			violation.Scenario, violation.Seed, violation.Time = c.Name, seed, s.now
			result.Violation = violation
			s.traceClusterState()
		}
	}()
	s.parameters = drawParameters(s.random)
	c.run(s)
	if s.unmetExpectation != "" {
		s.failCheck(checkLiveness, "%s", s.unmetExpectation)
	}
	if s.knownIssue != "" {
		s.failCheck(CheckKnownIssue, "%s", s.knownIssue)
	}
	return result
}

// failCheck ends the run.
func (s *simulation) failCheck(check, format string, values ...any) {
	panic(&Violation{Check: check, Message: fmt.Sprintf(format, values...)})
}

func (s *simulation) requireNoError(err error) {
	if err != nil {
		s.failCheck(checkNoFailure, "%v", err)
	}
}

func (s *simulation) countEvent(name string) { s.result.Counters[name]++ }

func (s *simulation) addToFingerprint(value uint64) {
	const fnvPrime = 1099511628211
	s.result.Fingerprint = (s.result.Fingerprint ^ value) * fnvPrime
}
