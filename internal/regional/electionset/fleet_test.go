package electionset

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
)

const settleTime = 5 * time.Second

// fleet is a Table, and members that follow their assignments at once.
type fleet struct {
	t         testing.TB
	registry  Registry
	now       clock.Instant
	instances []*instance
	// queues has each lock's holder, and then its waiters.
	queues        map[string][]*instance
	lastID        uint64
	handoverCount int
	campaignCount int
	dropsEvents   bool
}

type instance struct {
	poll       *meridianv1.ElectionSetPoll
	elections  []string
	assignment *meridianv1.ElectionAssignment
	// campaigns maps an index in elections to the name of its lock.
	campaigns map[uint32]string
	pollAt    clock.Instant
	// A frozen instance does nothing. A stuck one polls, but its work never stops.
	isFrozen, isStuck bool
}

func newFleet(t testing.TB) *fleet { return &fleet{t: t, queues: map[string][]*instance{}} }

func listElections(count int) (names []string) {
	for index := range count {
		names = append(names, fmt.Sprintf("%05d", index))
	}
	return names
}

func (f *fleet) GetHolder(name string) uint64 {
	if queue := f.queues[name]; len(queue) > 0 {
		return queue[0].poll.SessionId
	}
	return 0
}

func (f *fleet) IsQueued(name string, sessionID uint64) bool {
	return slices.IndexFunc(f.queues[name], func(i *instance) bool { return i.poll.SessionId == sessionID }) > 0
}

func (f *fleet) RequestPoll(_ Sender, memberID uint64) {
	for _, i := range f.instances {
		if i.poll.MemberId == memberID && !f.dropsEvents {
			i.pollAt = f.now
		}
	}
}

func (f *fleet) addInstances(count int, elections []string) (last *instance) {
	digest := protocol.HashElections(elections)
	for range count {
		f.lastID++
		poll := &meridianv1.ElectionSetPoll{MemberId: f.lastID, SessionId: f.lastID, Label: fmt.Sprint(f.lastID), Weight: 1, ElectionsDigest: digest}
		last = &instance{poll: poll, elections: elections, campaigns: map[uint32]string{}}
		f.instances = append(f.instances, last)
	}
	return last
}

// removeInstance ends the instance's session.
func (f *fleet) removeInstance(i *instance) {
	for index := range i.campaigns {
		f.endCampaign(i, index)
	}
	f.instances = slices.DeleteFunc(f.instances, func(other *instance) bool { return other == i })
}

func (f *fleet) endCampaign(i *instance, index uint32) {
	name := i.campaigns[index]
	f.queues[name] = slices.DeleteFunc(f.queues[name], func(other *instance) bool { return other == i })
	delete(i.campaigns, index)
}

func (f *fleet) runFor(duration time.Duration) {
	for end := f.now.Add(duration); f.now < end; f.now = f.now.Add(10 * time.Millisecond) {
		f.registry.RemoveSilentMembers(f.now)
		for _, i := range f.instances {
			if !i.isFrozen && i.pollAt <= f.now {
				reply, err := f.sendPoll("set", i)
				require.NoError(f.t, err)
				f.followReply(i, reply)
			}
		}
	}
}

func (f *fleet) sendPoll(setName string, i *instance) (*meridianv1.ElectionSetReply, error) {
	request := &meridianv1.Request{Namespace: "orders", Name: setName, ElectionSet: i.poll.CloneVT()}
	reply, err := f.registry.AnswerPoll(f.now, f, Sender{}, request)
	if !reply.GetNeedsElections() {
		return reply, err
	}
	request.ElectionSet.Elections = i.elections
	return f.registry.AnswerPoll(f.now, f, Sender{}, request)
}

func (f *fleet) followReply(i *instance, reply *meridianv1.ElectionSetReply) {
	if i.pollAt = f.now.Add(clock.FromMilliseconds(reply.PollAfterMs)); reply.Assignment != nil {
		i.assignment, i.poll.AssignmentVersion = reply.Assignment, reply.Assignment.Version
	}
	isAssigned := map[uint32]bool{}
	for _, index := range i.assignment.GetCampaignIndexes() {
		if isAssigned[index] = true; i.campaigns[index] == "" {
			name := protocol.JoinElectionName("set", i.elections[index])
			i.campaigns[index], f.queues[name] = name, append(f.queues[name], i)
			f.campaignCount++
		}
	}
	for index, name := range i.campaigns {
		if !isAssigned[index] && f.queues[name][0] != i {
			f.endCampaign(i, index)
		}
	}
	for _, handover := range i.assignment.GetHandovers() {
		if queue := f.queues[i.campaigns[handover.Index]]; len(queue) > 0 && queue[0] == i && !i.isStuck {
			if position := slices.IndexFunc(queue, func(waiter *instance) bool { return waiter.poll.Label == handover.Successor }); position > 0 {
				queue[0], queue[position] = queue[position], queue[0]
			}
			f.endCampaign(i, handover.Index)
			f.handoverCount++
		}
	}
	i.poll.LeaderCount = uint32(f.countLeaderships(i))
}

func (f *fleet) countLeaderships(i *instance) (count int) {
	for _, name := range i.campaigns {
		if f.queues[name][0] == i {
			count++
		}
	}
	return count
}

func (f *fleet) listLoads() (loads []int) {
	for _, i := range f.instances {
		loads = append(loads, f.countLeaderships(i))
	}
	return loads
}

// countHandovers returns the number of handovers within settleTime.
func (f *fleet) countHandovers() int {
	f.handoverCount = 0
	f.runFor(settleTime)
	return f.handoverCount
}

func startFleet(t testing.TB, instanceCount, electionCount int) (*fleet, []string) {
	f, elections := newFleet(t), listElections(electionCount)
	f.addInstances(instanceCount, elections)
	require.Zero(t, f.countHandovers(), "handovers among instances that start together")
	return f, elections
}
