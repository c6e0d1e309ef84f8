package simulation

import (
	"cmp"
	"errors"
	"time"

	"github.com/cinderholt/meridian/internal/client/clientcore"
	"github.com/cinderholt/meridian/internal/protocol"
)

const (
	fleetSetName         = "set"
	fleetShutdownTimeout = 10 * time.Second
)

// fleetMember is a client that runs an elector.
type fleetMember struct {
	*client
	fleet     *electionFleet
	label     string
	ttl       time.Duration
	elector   *clientcore.Elector
	priority  int32
	isLeaving bool
	// Before failsUntil, the member's preparations or terms fail.
	failsUntil time.Duration
	// terms has the elections whose preparation or work has started and not finished.
	terms map[string]*fleetTerm
}

// startElector starts again after an error, such as that of a deleted namespace.
func (m *fleetMember) startElector() {
	if m.isLeaving {
		return
	}
	f := m.fleet
	m.ttl = cmp.Or(f.ttl, f.drawTTL())
	m.elector = &clientcore.Elector{
		Namespace: scriptNamespace, SetName: fleetSetName, Elections: f.elections, Weight: 1, Priority: m.priority,
		NewTerm:     func(election string) clientcore.Term { return &fleetTerm{member: m, election: election} },
		Synchronize: func(step func()) { step() },
	}
	opened, err := m.core.NewSession(m.ttl, m.label)
	f.requireNoError(err)
	f.requireNoError(opened.StartElector(m.elector, m.trackCall(func(err error) {
		if len(m.terms) > 0 && !errors.Is(err, clientcore.ErrShutdownTimeout) {
			f.failCheck(checkHandover, "the elector of %s ended while %d of its elections had work", m.name, len(m.terms))
		}
		m.runStepAt(f.now+protocol.MinSessionTTL, m.startElector)
	})))
}

func (m *fleetMember) leaveSet() {
	m.runStep(func() {
		m.isLeaving = true
		m.elector.Leave()
		m.runStepAt(m.fleet.now+fleetShutdownTimeout/2, func() { m.elector.Stop(nil) })
		m.runStepAt(m.fleet.now+fleetShutdownTimeout, m.elector.Abandon)
	})
}

// fleetTerm implements clientcore.Term. Its work takes a random time to stop.
type fleetTerm struct {
	member      *fleetMember
	election    string
	acquisition clientcore.Acquisition
	finish      func()
	isStopping  bool
	hangsUntil  time.Duration
}

func (t *fleetTerm) Acquisition() *clientcore.Acquisition { return &t.acquisition }

func (t *fleetTerm) recordCallback() {
	m := t.member
	if m.terms[t.election] != nil {
		m.fleet.failCheck(checkHandover, "%s started a callback for election %s before the previous one had finished", m.name, t.election)
	}
	m.terms[t.election] = t
}

func (t *fleetTerm) StartPreparation(finish func(isReady bool)) bool {
	m, f := t.member, t.member.fleet
	if f.warmUp == 0 {
		return false
	}
	t.recordCallback()
	m.runStepAt(f.now+f.warmUp, func() {
		delete(m.terms, t.election)
		hasFailed := f.now < m.failsUntil && f.random.drawBool(0.5)
		if hasFailed {
			f.countEvent("failed preparations")
		}
		finish(!hasFailed)
	})
	return true
}

func (t *fleetTerm) DiscardPreparation() {
	if t.finish != nil {
		t.member.fleet.failCheck(checkHandover, "%s discarded the state of election %s after its work had started", t.member.name, t.election)
	}
}

func (t *fleetTerm) StartWork(finish func()) {
	m, f := t.member, t.member.fleet
	t.recordCallback()
	t.finish = finish
	if f.termCount++; f.stoppedAt[t.election] != 0 {
		f.longestVacancy = max(f.longestVacancy, f.now-f.stoppedAt[t.election])
	}
	granted := m.trackGrant(&t.acquisition, []string{t.acquisition.Name}, m.ttl)
	granted.holderName = m.label
	granted.SetEndHook(func(cause error) {
		granted.recordEnd(cause)
		switch {
		case errors.Is(cause, clientcore.ErrLockLost):
			if f.countEvent("lost terms"); granted.isRevoked {
				f.countEvent("revoked terms")
			}
			t.StopWork()
		case m.terms[t.election] == t:
			f.failCheck(checkHandover, "%s was given up before its work had stopped", granted)
		default:
			f.countEvent("cooperative handovers")
		}
	})
	if f.now < m.failsUntil {
		f.countEvent("failed terms")
		t.StopWork()
	}
}

func (t *fleetTerm) StopWork() {
	if m, f := t.member, t.member.fleet; !t.isStopping {
		t.isStopping = true
		m.runStepAt(max(t.hangsUntil, f.now+f.random.drawLogDuration(time.Millisecond, 2*time.Second)), func() {
			delete(m.terms, t.election)
			f.stoppedAt[t.election] = f.now
			t.endReliance()
			t.finish()
		})
	}
}

// endReliance ends the protection of a revoked grant whose work has stopped before its deadline.
func (t *fleetTerm) endReliance() {
	if granted := t.member.fleet.getHistory(scriptNamespace).grantsByToken[t.acquisition.Token()]; granted.isRevoked {
		granted.isReleased = true
	}
}
