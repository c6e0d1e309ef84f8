package lockstate

import (
	"cmp"
	"errors"
	"strings"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/regional/electionset"
	"github.com/cinderholt/meridian/internal/regional/lockstore"
)

// maxPlannerQueueDepth bounds the planner's scan of one queue. Its own members have at most three waiters there.
const maxPlannerQueueDepth = 64

// DropElectionSets is for a replica that no longer leads.
func (s *State) DropElectionSets() {
	s.electionSets.DropSets()
	s.setChecks, s.setSummarizer = setChecks{}, setSummarizer{}
}

func (t *Table) pollElectionSet(c *call) {
	// The planner attributes the locks of the poll's session to its member.
	if index := t.FindSession(c.request.ElectionSet.GetSessionId()); index != 0 && t.Sessions.Get(index).Identity != c.identity {
		c.setRejection(lockstore.NewForeignSessionRejection(c.request.ElectionSet.SessionId))
		return
	}
	if !t.hasSetRecord(c.request.Name) {
		if failure := cmp.Or(t.CheckGroupCapacity(), t.CheckIdentityShare(c.identity, false)); failure != nil {
			c.setRejection(failure)
			return
		}
		t.shared.nextSetCheck = 0
	} else if c.request.ElectionSet.GetLeaving() {
		t.shared.nextSetCheck = 0 // The next leader must not report a clean stop as a crash.
	}
	sender := electionset.Sender{Identity: c.identity, Gateway: uint32(c.route.Gateway), Connection: c.route.Connection, IsRemote: c.isRemote}
	if secondary := directory.FindGroup(c.view, t.Namespace.Secondary.GetGroup()); secondary != nil {
		sender.IsInSecondaryRegion = c.gatewayRegion == protocol.GetRegionID(secondary.Region)
	}
	reply, err := c.electionSets.AnswerPoll(c.Now, plannerView{t, c.Context}, sender, c.request)
	if errors.Is(err, electionset.ErrAwaitingUpload) {
		c.reject(meridianv1.Status_STATUS_RETRY, "%s", err)
		c.response.RetryAfterMs = clock.ToMilliseconds(electionset.UploadRetryDelay)
	} else if err != nil {
		c.reject(meridianv1.Status_STATUS_FAILED_PRECONDITION, "%s", err)
	}
	c.response.ElectionSet = reply
}

func (t *Table) describeElectionSet(c *call) {
	if c.electionSets.MayLackMembers(t.arrivedAt, c.Now) {
		c.reject(meridianv1.Status_STATUS_RETRY, "%s", electionset.ErrRecovering)
		return
	}
	c.response.ElectionSetStatus = c.electionSets.DescribeSet(c.Now, c.request.Namespace, c.request.Name)
	if record, exists := t.FindElectionSet(c.request.Name); exists && c.response.ElectionSetStatus == nil {
		c.response.ElectionSetStatus = describeAbsentSet(strings.Clone(c.request.Name), record)
	}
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
		lock.IsRetained = record.State == lockstore.StateRetained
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

func (v plannerView) HasSetRecord(name string) bool { return v.table.hasSetRecord(name) }

func (v plannerView) GetLeaseAnswerTime() clock.Instant {
	return v.context.GetLeaseAnswerTime(v.table.Namespace.Policy)
}

// KeepsRemoteSessions stays true between two secondaries and after a move, so that no standby prepares again.
func (v plannerView) KeepsRemoteSessions() bool {
	namespace := v.table.Namespace
	return namespace.LeaseOverrunMs != 0 && isFast(namespace) &&
		(namespace.MaxTtlMs == 0 || clock.FromMilliseconds(namespace.MaxTtlMs) > v.table.shared.fastTiming.Duration)
}

func (v plannerView) GetTakeoverTime() clock.Instant {
	if namespace := v.table.Namespace; namespace.Imported && namespace.ActivatedSecondaryId == 0 || namespace.Epoch == 1 {
		return 0
	}
	return v.table.arrivedAt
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
