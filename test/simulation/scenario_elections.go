package simulation

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cinderholt/meridian/internal/client/clientcore"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/protocol"
)

// electionFleet is the members of one election set. Each can lead every election.
type electionFleet struct {
	*simulation
	elections []string
	// members has those that have been neither killed nor told to leave.
	members []*fleetMember
}

type fleetMember struct {
	*client
	ttl       time.Duration
	elector   *clientcore.Elector
	isLeaving bool
	// working has the elections whose work has started and not finished.
	working map[string]bool
}

// runRandomElections requires, beyond the checks of every grant, that no election is released
// while its work runs, and that the leaders become even and stay put once the faults end.
func (s *simulation) runRandomElections() {
	s.startRandomRun()
	f := &electionFleet{simulation: s}
	for index := range 1 + s.random.IntN(24) {
		f.elections = append(f.elections, fmt.Sprint(index))
	}
	for range 2 + s.random.IntN(4) {
		f.addMember()
	}
	s.pollUntil(s.random.drawLogDuration(200*time.Millisecond, 3*time.Second), func() bool {
		if s.now < s.faultsEndAt {
			f.disturbMember()
		}
		return s.now >= s.faultsEndAt
	})
	s.injectRandomFaults()
	s.waitUntil(s.checkMembersVote)
	s.waitUntil(f.newStabilityCheck())
	for _, m := range f.members {
		m.leaveSet()
	}
	s.checkRecovery()
}

func (f *electionFleet) addMember() {
	m := &fleetMember{client: f.addClient(f.listGateways(f.drawRegion())), working: map[string]bool{}}
	f.members = append(f.members, m)
	m.runStep(func() { f.startElector(m) })
}

// startElector starts again after an error, such as that of a deleted namespace.
func (f *electionFleet) startElector(m *fleetMember) {
	if m.isLeaving {
		return
	}
	m.ttl = f.drawTTL()
	m.elector = &clientcore.Elector{
		Namespace: scriptNamespace, SetName: "set", Elections: f.elections, Weight: 1,
		NewTerm:     func(string) clientcore.Term { return &fleetTerm{member: m} },
		Synchronize: func(step func()) { step() },
	}
	m.openSession(m.ttl).StartElector(m.elector, m.trackCall(func(error) {
		if len(m.working) > 0 {
			f.failCheck(checkHandover, "the elector of %s ended while %d of its elections had work", m.name, len(m.working))
		}
		m.runStepAt(f.now+protocol.MinSessionTTL, func() { f.startElector(m) })
	}))
}

// disturbMember pauses, kills or redeploys a member.
func (f *electionFleet) disturbMember() {
	index := f.random.IntN(len(f.members))
	switch m := f.members[index]; f.random.IntN(4) {
	case 0:
		m.pauseUntil(f.drawFaultEnd())
		m.runStep(func() {}) // A client with an empty mailbox counts as running.
		return
	case 1:
		m.isStopped = true
	default:
		m.leaveSet()
	}
	f.members = slices.Delete(f.members, index, index+1)
	f.addMember()
}

func (m *fleetMember) leaveSet() {
	m.runStep(func() {
		m.isLeaving = true
		m.elector.Leave()
		m.runStepAt(m.simulation.now+3*time.Second, func() { m.elector.Stop(nil) })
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
		for _, m := range f.members {
			if !m.isStopped && slices.ContainsFunc(m.gateways, func(n *node) bool { return !n.isDestroyed }) {
				counts, total = append(counts, len(m.grants)), total+len(m.grants)
				for _, g := range m.grants {
					maxToken = max(maxToken, g.token)
				}
			}
		}
		if len(counts) == 0 || directory.FindNamespace(f.directory, scriptNamespace) == nil {
			return nil
		}
		if total != len(f.elections) || slices.Max(counts) > slices.Min(counts)+1 || maxToken != lastToken {
			stableSince, lastToken = f.now, maxToken
		}
		if f.now-stableSince < stablePeriod {
			return fmt.Errorf("expected even and stable leaders of %d elections, but the members lead %v", len(f.elections), counts)
		}
		f.countEvent("balanced election sets")
		return nil
	}
}

// fleetTerm implements clientcore.Term. Its work takes a random time to stop.
type fleetTerm struct {
	member      *fleetMember
	acquisition clientcore.Acquisition
	finish      func()
	isStopping  bool
}

func (t *fleetTerm) Acquisition() *clientcore.Acquisition { return &t.acquisition }

func (t *fleetTerm) StartWork(finish func()) {
	m, s, name := t.member, t.member.simulation, t.acquisition.Name
	if m.working[name] {
		s.failCheck(checkHandover, "%s started the work of %s before its previous work had finished", m.name, name)
	}
	m.working[name], t.finish = true, finish
	granted := m.trackGrant(&t.acquisition, []string{name}, m.ttl)
	granted.SetEndHook(func(cause error) {
		granted.recordEnd(cause)
		switch {
		case errors.Is(cause, clientcore.ErrLockLost):
			s.countEvent("lost terms")
			t.StopWork()
		case m.working[name]:
			s.failCheck(checkHandover, "%s was given up before its work had stopped", granted)
		default:
			s.countEvent("cooperative handovers")
		}
	})
}

func (t *fleetTerm) StopWork() {
	if m, s := t.member, t.member.simulation; !t.isStopping {
		t.isStopping = true
		m.runStepAt(s.now+s.random.drawLogDuration(time.Millisecond, 2*time.Second), func() {
			delete(m.working, t.acquisition.Name)
			t.finish()
		})
	}
}
