package simulation

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/client/clientcore"
)

// maxFleetBackoff covers the backoff that the failures of one run can cause.
const maxFleetBackoff = time.Minute

// electionFleet is the members of one election set. Each can lead every election.
type electionFleet struct {
	*simulation
	elections []string
	// members has those that have been neither killed nor told to leave.
	members []*fleetMember
	// region is that of every member, or empty.
	region string
	// priority is that of the next member. ttl is that of every member, or 0 for a random one.
	priority int32
	ttl      time.Duration
	// warmUp is the duration of each preparation.
	warmUp time.Duration
	// movedLocks has the elections that an operator may have pinned to their leaders.
	movedLocks []string

	termCount int
	// stoppedAt has the end of each election's last work.
	stoppedAt      map[string]time.Duration
	longestVacancy time.Duration
}

// runRandomElections requires, beyond the checks of every grant, that no election is released
// while its work runs, and that the leaders become even and stay put once the faults end.
func (s *simulation) runRandomElections() {
	s.startRandomRun()
	f := &electionFleet{simulation: s, stoppedAt: map[string]time.Duration{}, warmUp: drawItem(s.random, 0, 100*time.Millisecond, 2*time.Second)}
	f.changeElections()
	for range 2 + s.random.IntN(4) {
		f.addMember("")
	}
	s.pollUntil(s.random.drawLogDuration(200*time.Millisecond, 3*time.Second), func() bool {
		if s.now < s.faultsEndAt {
			f.disturbMember()
		}
		return s.now >= s.faultsEndAt
	})
	s.injectRandomFaults()
	s.waitUntil(s.checkMembersVote)
	// A shorter list may leave an imbalance until the next join. The wait includes backoffs and probations.
	s.runFor(2 * time.Second)
	f.addMember("")
	s.livenessTimeout += maxFleetBackoff
	s.waitUntil(f.newStabilityCheck())
	if f.movedLocks = nil; !f.areLeadersEven() {
		// An operator's move lasts until the regional leader changes.
		s.countEvent("imbalances from an operator's moves")
		leader, _ := s.splitMembers(s.findGroup(s.getScriptNamespace().GetGroup()))
		leader.kill(s.now + exchangeTime)
		s.runFor(2 * time.Second)
		f.addMember("")
		s.waitUntil(f.newStabilityCheck())
	}
	s.livenessTimeout -= maxFleetBackoff
	f.stopMembers()
	s.checkRecovery()
}

// addMember uses the client's name if label is empty.
func (f *electionFleet) addMember(label string) *fleetMember {
	m := &fleetMember{client: f.addClient(f.listGateways(cmp.Or(f.region, f.drawRegion()))), fleet: f, priority: f.priority, terms: map[string]*fleetTerm{}}
	m.label, f.members = cmp.Or(label, m.name), append(f.members, m)
	m.runStep(m.startElector)
	return m
}

// replaceMember starts a new process under the label of m.
func (f *electionFleet) replaceMember(m *fleetMember) *fleetMember {
	f.members = slices.DeleteFunc(f.members, func(other *fleetMember) bool { return other == m })
	return f.addMember(m.label)
}

func (f *electionFleet) disturbMember() {
	switch m := drawItem(f.random, f.members...); f.random.IntN(8) {
	case 0:
		m.pauseUntil(f.drawFaultEnd())
		m.runStep(func() {}) // A client with an empty mailbox counts as running.
	case 1:
		m.isStopped = true
		f.replaceMember(m)
	case 2:
		m.leaveSet()
		f.replaceMember(m).failsUntil = f.faultsEndAt
	case 3:
		f.changeElections()
	case 4, 5:
		f.moveElection(m)
	default:
		m.leaveSet()
		f.replaceMember(m)
	}
}

func (f *electionFleet) numberElections(first, count int) {
	f.elections = nil
	for index := range count {
		f.elections = append(f.elections, fmt.Sprint(first+index))
	}
}

func (f *electionFleet) changeElections() {
	f.numberElections(f.random.IntN(4), 1+f.random.IntN(24))
	f.declareElections()
}

// declareElections makes each member apply the list after its own delay.
func (f *electionFleet) declareElections() {
	for _, m := range f.members {
		m.runStepAt(f.now+f.random.drawLogDuration(time.Millisecond, 2*time.Second), func() {
			if m.elector.SetElections(f.elections, nil) == nil {
				f.countEvent("changed lists of elections")
			}
		})
	}
}

// moveElection sends an operator's move or revocation of a term of m. A revoked term's work hangs.
func (f *electionFleet) moveElection(m *fleetMember) {
	if len(m.grants) == 0 {
		return
	}
	g, operator := drawItem(f.random, m.grants...), drawItem(f.random, f.members...)
	move := &meridianv1.ElectionMove{Election: strings.TrimPrefix(g.Name, fleetSetName+"/"), Successor: drawItem(f.random, "", operator.label)}
	if move.Revoke = f.random.drawBool(0.5); move.Revoke {
		term := m.terms[move.Election]
		g.isRevoked, term.hangsUntil = true, f.now+2*m.ttl
	}
	f.movedLocks = append(f.movedLocks, g.Name)
	request := &meridianv1.Request{Operation: meridianv1.Operation_OPERATION_MOVE_ELECTION, Namespace: scriptNamespace, Name: fleetSetName, Token: g.token, ElectionMove: move}
	operator.runStep(func() {
		operator.validateToken(g)
		operator.sendQuery(request, func(_ *clientcore.Query, err error) {
			if err == nil {
				f.countEvent("operator's moves of elections")
				f.validateRepeatedly(g, m.ttl)
			}
		})
	})
}

// validateRepeatedly makes other clients rely on deadlines that the holder of g does not know.
func (f *electionFleet) validateRepeatedly(g *grant, ttl time.Duration) {
	for index := range time.Duration(8) {
		f.operator.runStepAt(f.now+index*ttl/4, func() { f.operator.validateToken(g) })
	}
}

// runBadElectors redeploys every member, and adds one that crash-loops and then fails every term.
//
// Expected: every handover is warm, the crash loop starts no term, and the failures start at most nine.
func runBadElectors(s *simulation) {
	s.configureScript(3, 1)
	s.startScript()
	f := &electionFleet{simulation: s, stoppedAt: map[string]time.Duration{}, region: "a", warmUp: 2 * time.Second}
	f.numberElections(0, 40)
	for range 5 {
		f.addMember("")
	}
	s.waitUntil(f.newStabilityCheck())

	for range len(f.members) {
		old := f.members[0]
		old.leaveSet()
		s.waitForCondition("the leaving member has ended", func() bool { return old.unfinishedCallCount == 0 })
		f.replaceMember(old)
	}
	s.waitUntil(f.newStabilityCheck())
	f.requireWarmHandovers()

	looping := f.addMember("")
	f.requireTermLimit("a member is in a crash loop", 0, func() {
		for range 15 {
			s.runFor(time.Second)
			looping.isStopped = true
			looping = f.replaceMember(looping)
		}
	})
	looping.failsUntil = time.Hour
	s.runFor(15 * time.Second) // This covers its first failure.
	// Each of at most three trials is a failed term, that of its standby, and a handover that relieves the standby.
	f.requireTermLimit("a member fails every term", 9, func() { s.runFor(45 * time.Second) })
	f.requireWarmHandovers()
	f.stopMembers()
	s.finishScript()
}

func (f *electionFleet) requireTermLimit(condition string, limit int, run func()) {
	f.termCount = 0
	if run(); f.termCount > limit {
		f.failCheck(checkLiveness, "expected at most %d new terms while %s, but %d started", limit, condition, f.termCount)
	}
}

func (f *electionFleet) requireWarmHandovers() {
	if f.longestVacancy > f.warmUp/4 {
		f.failCheck(checkLiveness, "an election had no leader for %s, with a warm-up of %s", f.longestVacancy, f.warmUp)
	}
}

func (f *electionFleet) stopMembers() {
	for _, m := range f.members {
		m.leaveSet()
	}
}

// listActiveMembers returns those that run and can reach the set.
func (f *electionFleet) listActiveMembers() []*fleetMember {
	return slices.DeleteFunc(slices.Clone(f.members), func(m *fleetMember) bool {
		return m.isStopped || f.getScriptNamespace() == nil || !slices.ContainsFunc(m.gateways, func(n *node) bool { return !n.isDestroyed })
	})
}

// areLeadersEven is false if a member leads two elections more than another, unless all of its elections are in movedLocks.
func (f *electionFleet) areLeadersEven() bool {
	members := f.listActiveMembers()
	return !slices.ContainsFunc(members, func(m *fleetMember) bool {
		return slices.ContainsFunc(members, func(other *fleetMember) bool { return len(m.grants) > len(other.grants)+1 }) &&
			slices.ContainsFunc(m.grants, func(g *grant) bool { return !slices.Contains(f.movedLocks, g.Name) })
	})
}

// newStabilityCheck returns a check that passes once the leaders have been even for a
// while, with no new term.
func (f *electionFleet) newStabilityCheck() func() error {
	const stablePeriod = 3 * time.Second
	stableSince, lastToken := f.now, int64(0)
	return func() error {
		var counts []int
		total, maxToken := 0, int64(0)
		for _, m := range f.listActiveMembers() {
			counts, total = append(counts, len(m.grants)), total+len(m.grants)
			for _, g := range m.grants {
				maxToken = max(maxToken, g.token)
			}
		}
		if len(counts) == 0 {
			return nil
		}
		if total != len(f.elections) || !f.areLeadersEven() || maxToken != lastToken {
			stableSince, lastToken = f.now, maxToken
		}
		if f.now-stableSince < stablePeriod {
			return fmt.Errorf("expected even and stable leaders of %d elections, but the members lead %v", len(f.elections), counts)
		}
		f.countEvent("balanced election sets")
		return nil
	}
}
