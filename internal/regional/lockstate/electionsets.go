package lockstate

import (
	"slices"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
	"github.com/cinderholt/meridian/internal/regional/electionset"
	"github.com/cinderholt/meridian/internal/regional/lockstore"
)

// maxPlannerQueueDepth bounds the planner's scan of one queue. Its own members have at most three waiters there.
const maxPlannerQueueDepth = 64

// ElectionSets returns the registry, which is not replicated.
func (s *State) ElectionSets() *electionset.Registry { return &s.electionSets }

// DropElectionSets is for a replica that no longer leads.
func (s *State) DropElectionSets() { s.electionSets.DropSets() }

// RecordForeignElectionSets ignores the regular announcements of this group's own failed sets.
func (s *State) RecordForeignElectionSets(announcement *peerpb.FailedSetAnnouncement, now clock.Instant) {
	s.electionSets.DropForeignSets(func(namespace string) bool { return namespace == announcement.MovingNamespace })
	s.electionSets.RecordForeignSets(now, slices.DeleteFunc(slices.Clone(announcement.Sets), func(set *peerpb.FailedElectionSet) bool {
		return s.HasTable(set.Namespace) && announcement.MovingNamespace == "" && set.HolderSessionId == 0
	}))
}

// ImportFailedElectionSets takes the list of this follower's leader, which is complete for the group's namespaces.
func (s *State) ImportFailedElectionSets(sets []*peerpb.FailedElectionSet, now clock.Instant) {
	s.electionSets.DropForeignSets(s.HasTable)
	s.electionSets.ImportFailedSets(now, sets)
}

// HasTable reports whether the group has the namespace's table.
func (s *State) HasTable(namespace string) bool { return s.tablesByName[namespace] != nil }

// KnowsElectionSets reports whether this leader has had the namespace for long enough to have inherited its failed sets.
func (s *State) KnowsElectionSets(namespace string, now clock.Instant) bool {
	return s.HasTable(namespace) && !s.electionSets.MayLackMembers(s.tablesByName[namespace].arrivedAt, now)
}

func (t *Table) pollElectionSet(c *call) {
	// The planner attributes the locks of the poll's session to its member.
	if index := t.FindSession(c.request.ElectionSet.GetSessionId()); index != 0 && t.Sessions.Get(index).Identity != c.identity {
		c.setRejection(lockstore.NewForeignSessionRejection(c.request.ElectionSet.SessionId))
		return
	}
	sender := electionset.Sender{Identity: c.identity, Gateway: uint32(c.route.Gateway), Connection: c.route.Connection}
	reply, err := c.electionSets.AnswerPoll(c.Now, plannerView{t, c.Context}, sender, c.request)
	if err != nil {
		c.reject(meridianv1.Status_STATUS_FAILED_PRECONDITION, "%s", err)
	}
	c.response.ElectionSet = reply
}

func (t *Table) describeElectionSet(c *call) {
	if c.electionSets.MayLackMembers(t.arrivedAt, c.Now) {
		c.reject(meridianv1.Status_STATUS_RETRY, "%s", electionset.ErrRecovering)
	} else {
		c.response.ElectionSetStatus = c.electionSets.DescribeSet(c.Now, c.request.Namespace, c.request.Name)
	}
}

// SummarizeElectionSets returns the sets of each namespace. Only a leader may report them.
func (s *State) SummarizeElectionSets() map[string][]*meridianv1.ElectionSetStatus {
	return s.electionSets.SummarizeSets()
}

// ReplaceEndedMembers plans at once for the election sets that have lost a member, and reports whether there are any.
func (s *State) ReplaceEndedMembers(getContext func() *Context) bool {
	needsTick := s.electionSets.NeedsTick()
	if needsTick {
		s.tickElectionSets(getContext())
	}
	return needsTick
}

func (s *State) tickElectionSets(context *Context) {
	s.context = context
	s.electionSets.Tick(context.Now, func(namespace string) electionset.Table {
		if table := s.tablesByName[namespace]; table != nil {
			return plannerView{table, context}
		}
		return nil
	})
}

// plannerView implements electionset.Table.
type plannerView struct {
	table   *Table
	context *Context
}

// ReadLock reports an offer or a tentative grant as held, so that the plan does not change while its waiter answers.
func (v plannerView) ReadLock(name string, lock *electionset.Lock) {
	t, lockIndex := v.table, v.table.FindLock(name)
	*lock = electionset.Lock{WaiterSessionIDs: lock.WaiterSessionIDs[:0]}
	if lockIndex == 0 {
		return
	}
	record := t.Locks.Get(lockIndex)
	if record.State == lockstore.StateRetained || record.Holder != 0 && !t.Sessions.Get(record.Holder).HasEnded {
		lock.SessionID, lock.Token = t.getHolderID(lockIndex), int64(record.Token)
	}
	depth := 0
	for index := range t.IterateLockQueue(lockIndex) {
		if depth++; depth > maxPlannerQueueDepth {
			return
		}
		switch queued := t.Waiters.Get(index); {
		case !t.rules.isEligible(index):
		case queued.State == lockstore.StateOffered:
			lock.SessionID, lock.Token = t.Sessions.Get(queued.Session).ID, int64(queued.Revision)
		default:
			lock.WaiterSessionIDs = append(lock.WaiterSessionIDs, t.Sessions.Get(queued.Session).ID)
		}
	}
}

func (v plannerView) GetSessionStart(sessionID uint64) int64 {
	if index := v.table.FindSession(sessionID); index != 0 {
		return int64(v.table.Sessions.Get(index).Incarnation)
	}
	return 0
}

func (v plannerView) RequestPoll(sender electionset.Sender, memberID uint64) {
	v.context.event = meridianv1.Response{Event: meridianv1.Event_EVENT_ASSIGNMENT_CHANGED, SessionId: memberID}
	v.context.Output.SendResponse(Route{GatewayID(sender.Gateway), sender.Connection}, &v.context.event)
}

// getHolderID returns the session of a lock's grant. For a retained one, it returns an ID that is as good as random.
func (t *Table) getHolderID(index lockstore.LockSlot) uint64 {
	if record := t.Locks.Get(index); record.State == lockstore.StateRetained {
		return ^uint64(record.Token)
	}
	return t.Sessions.Get(t.Locks.Get(index).Holder).ID
}
