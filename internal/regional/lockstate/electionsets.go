package lockstate

import (
	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/regional/electionset"
)

// DropElectionSets is for a replica that no longer leads. Members declare themselves to the next leader.
func (s *State) DropElectionSets() { s.electionSets = electionset.Registry{} }

func (t *Table) pollElectionSet(c *call) {
	sender := electionset.Sender{Identity: c.identity, Gateway: uint32(c.route.Gateway), Connection: c.route.Connection}
	reply, err := c.electionSets.AnswerPoll(c.Now, plannerView{t, c.Context}, sender, c.request)
	if err != nil {
		c.refuse(meridianv1.Status_STATUS_FAILED_PRECONDITION, "%s", err)
	}
	c.response.ElectionSet = reply
}

// plannerView implements electionset.Table.
type plannerView struct {
	table   *Table
	context *Context
}

func (v plannerView) GetHolder(name string) (sessionID uint64) {
	t := v.table
	if index := t.findHeldLock(name, 0); index != 0 {
		return t.sessions.get(t.locks.get(index).holder).id
	}
	return 0
}

func (v plannerView) IsQueued(name string, sessionID uint64) bool {
	t := v.table
	if lockIndex := t.findLock(name); lockIndex != 0 {
		for index := range iterateQueue(t.waiters.pages, t.locks.get(lockIndex).waiters) {
			if t.sessions.get(t.waiters.get(index).session).id == sessionID {
				return t.isEligible(index)
			}
		}
	}
	return false
}

func (v plannerView) RequestPoll(sender electionset.Sender, memberID uint64) {
	v.context.event = meridianv1.Response{Event: meridianv1.Event_EVENT_ASSIGNMENT_CHANGED, SessionId: memberID}
	v.context.Output.SendResponse(Route{GatewayID(sender.Gateway), sender.Connection}, &v.context.event)
}
