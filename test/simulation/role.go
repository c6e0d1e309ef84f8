package simulation

import (
	"log/slog"
	"math/rand/v2"
	"strings"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/actor"
	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/consensus/raftlog"
	"github.com/cinderholt/meridian/internal/consensus/replication"
	"github.com/cinderholt/meridian/internal/gateway/routing"
	"github.com/cinderholt/meridian/internal/global"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
	"github.com/cinderholt/meridian/internal/regional"
)

// role runs one production actor for the life of one process. It implements
// actor.Environment.
type role struct {
	thread
	simulation *simulation
	node       *node
	kind       meridianv1.Role
	// groupName is empty unless the actor is a replica.
	groupName string
	logger    *slog.Logger
	random    *rand.Rand
	// hasReadWallTime is false until a voter has taken its baseline.
	hasReadWallTime bool
	// flushAt is the time of the last scheduled flush, on the node's clock.
	flushAt             clock.Instant
	chargedRequestCount uint64

	// actor is the one of router, replica and voter that is set.
	actor   actor.Actor
	router  *routing.Router
	replica *regional.Replica
	voter   *global.Voter
	// adapter is set by the first call that a singleUseCaller makes at this gateway.
	adapter *adapter
	// checkedEntries is for checkReleasedEntries.
	checkedEntries map[*group]*peerpb.LogProgress

	// The other fields are unset for a gateway.
	group             *group
	member            *replication.Member
	checkedIndex      raftlog.Index
	checkedTerm       uint64
	checkedMembership *peerpb.Membership
}

func (n *node) startRole(kind meridianv1.Role, g *group) {
	s := n.simulation
	r := &role{simulation: s, node: n, kind: kind, group: g, random: s.random.deriveRandom()}
	r.thread = thread{scheduler: &s.scheduler, stepCost: s.stepCost, flush: r.flushActor}
	slot := int(kind)
	if kind == roleReplica {
		slot, r.groupName = g.slot, g.name
	}
	r.logger, n.roles[slot] = s.newLogger(r), r
	if err := r.openActor(); err != nil {
		r.Fail(err)
		return
	}
	var tick func()
	postTick := func() { r.post(tick) }
	tick = func() {
		s.scheduleAfter(time.Duration(float64(actor.TickInterval)/n.clock.rate), postTick)
		r.actor.Tick()
	}
	s.scheduleAfter(s.random.drawDuration(0, actor.TickInterval), postTick)
}

func (r *role) openActor() (err error) {
	tuning := r.simulation.tuning
	switch r.kind {
	case roleReplica:
		if tuning == (replication.Tuning{}) {
			tuning = regional.GetDefaultTuning()
		}
		tuning.DefersCommitNotices = regional.GetDefaultTuning().DefersCommitNotices
		if r.replica, err = regional.Open(r, r.group.name, r.node.disk, tuning); err == nil {
			r.actor, r.member = r.replica, r.replica.Member()
		}
	case roleVoter:
		if r.voter, err = global.Open(r, r.node.disk, tuning); err == nil {
			r.actor, r.member = r.voter, r.voter.Member()
		}
	default:
		r.router = routing.NewRouter(r)
		r.actor, r.checkedEntries = r.router, map[*group]*peerpb.LogProgress{}
	}
	return err
}

// submitFrame charges only a copy, because a gateway decodes frames on other threads.
func (r *role) submitFrame(route *routing.Connection, frame []byte) {
	r.chargeCopy(len(frame))
	r.chargePacket()
	r.simulation.requireNoError(r.router.SubmitFrame(route, frame))
}

func (r *role) flushActor() {
	r.actor.Flush()
	r.chargeRequests()
	if r.member != nil && !r.isStopped {
		r.simulation.checkMember(r)
	} else if !r.isStopped {
		r.simulation.checkReleasedEntries(r)
	}
}

func (r *role) String() string {
	if r.groupName != "" && r.groupName != r.node.Group {
		return r.node.Name + "/" + r.groupName
	}
	return r.node.Name + "/" + strings.ToLower(strings.TrimPrefix(r.kind.String(), "ROLE_"))
}

func (r *role) Node() *config.Node     { return r.node.Node }
func (r *role) Config() *config.Config { return r.node.config }
func (r *role) Logger() *slog.Logger   { return r.logger }
func (r *role) Random() *rand.Rand     { return r.random }
func (r *role) Now() clock.Instant {
	r.chargeRequests()
	return r.node.clock.read().Add(time.Duration(float64(r.stepWork) * r.node.clock.rate))
}

func (r *role) Send(envelope *peerpb.Envelope) {
	if r.isStopped {
		return
	}
	if reply := envelope.GetEarlyReply(); reply != nil {
		r.recordEarlyReply(reply)
	}
	if actor.SetSender(envelope, r.node.Name, r.kind, r.groupName); r.simulation.capacity.isLimited() {
		r.sendWithinCapacity(envelope)
	} else {
		r.simulation.sendEnvelope(r.node, envelope)
	}
}

func (r *role) RunInBackground(work func() error, done func(error)) {
	if !r.isStopped {
		r.node.startJob(&job{role: r, work: work, done: done})
	}
}

// Yield does nothing, because no message or job waits for the end of a step.
func (*role) Yield() {}

func (r *role) ScheduleFlush(delay time.Duration) {
	if now := r.Now(); now >= r.flushAt || now.Add(delay) < r.flushAt {
		r.flushAt = now.Add(delay)
		// The margin covers the rounding of the node's clock.
		r.postAfter(r.stepWork+time.Duration(float64(delay)/r.node.clock.rate)+time.Microsecond, func() {})
	}
}

func (r *role) Fail(err error) {
	if !r.isStopped {
		r.node.handleFailure(err)
	}
}
