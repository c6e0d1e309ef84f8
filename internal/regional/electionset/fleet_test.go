package electionset

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
)

const (
	// settleTime covers a probation.
	settleTime = 12 * time.Second
	fleetTick  = 10 * time.Millisecond
)

// fleet is a Table, and members that follow their assignments at once.
type fleet struct {
	t         testing.TB
	registry  Registry
	now       clock.Instant
	instances []*instance
	// queues has each election's holder, and then its waiters.
	queues map[string][]*instance
	// tokens and instance.sessionStart are values of revision.
	revision      int64
	tokens        map[string]int64
	termCounts    map[string]int
	lastID        uint64
	handoverCount int
	campaignCount int
	dropsEvents   bool
	warmUp        time.Duration
	revocations   []Revocation
	// isolatedAt is 0 while the lease's acceptors answer.
	isolatedAt          clock.Instant
	takenOverAt         clock.Instant
	keepsRemoteSessions bool
}

type instance struct {
	poll         *meridianv1.ElectionSetPoll
	sessionID    uint64
	sessionStart int64
	elections    []string
	assignment   *meridianv1.ElectionAssignment
	// campaigns has the end of each preparation, or clock.Never once the instance has queued.
	campaigns     map[string]clock.Instant
	declinedUntil map[string]clock.Instant
	pollAt        clock.Instant
	// A frozen instance does nothing. A stuck one polls, but its work never stops.
	isFrozen, isStuck, isNeverReady bool
	isRemote, isInSecondaryRegion   bool
	// With hasLateReleases, a stuck instance's work does stop. With hasLateGrants, no further work starts.
	hasLateReleases, hasLateGrants bool
	leaderCount                    int
	// failsTerm may be nil.
	failsTerm func(election string) bool
}

func newFleet(t testing.TB) *fleet {
	return &fleet{t: t, queues: map[string][]*instance{}, termCounts: map[string]int{}, tokens: map[string]int64{}}
}

func listElections(count int) (names []string) {
	for index := range count {
		names = append(names, fmt.Sprintf("%05d", index))
	}
	return names
}

func (f *fleet) ReadLock(name string, lock *Lock) {
	election := name[len("set/"):]
	*lock = Lock{WaiterSessionIDs: lock.WaiterSessionIDs[:0]}
	for position, i := range f.queues[election] {
		if position == 0 {
			lock.SessionID, lock.Token = i.sessionID, f.tokens[election]
		} else {
			lock.WaiterSessionIDs = append(lock.WaiterSessionIDs, i.sessionID)
		}
	}
}

func (f *fleet) GetSessionStart(sessionID uint64) int64 {
	return f.instances[slices.IndexFunc(f.instances, func(i *instance) bool { return i.sessionID == sessionID })].sessionStart
}

func (f *fleet) HasSetRecord(string) bool { return true }

func (f *fleet) GetLeaseAnswerTime() clock.Instant { return cmp.Or(f.isolatedAt, f.now) }

func (f *fleet) GetTakeoverTime() clock.Instant { return f.takenOverAt }

func (f *fleet) KeepsRemoteSessions() bool { return f.keepsRemoteSessions }

func (f *fleet) ListRevocations() []Revocation { return f.revocations }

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
		poll := &meridianv1.ElectionSetPoll{MemberId: f.lastID << 40, Label: fmt.Sprint(f.lastID), Weight: 1, ElectionsDigest: digest}
		last = &instance{poll: poll, sessionID: f.lastID, elections: elections, campaigns: map[string]clock.Instant{}, declinedUntil: map[string]clock.Instant{}}
		f.instances = append(f.instances, last)
	}
	return last
}

// removeInstance ends the instance's session.
func (f *fleet) removeInstance(i *instance) {
	for election := range i.campaigns {
		f.endCampaign(i, election)
	}
	f.registry.RecordSessionEnd(f.now, "orders", i.sessionID)
	f.instances = slices.DeleteFunc(f.instances, func(other *instance) bool { return other == i })
}

func (f *fleet) setElections(i *instance, elections []string) {
	for election := range i.campaigns {
		if !slices.Contains(elections, election) {
			f.endCampaign(i, election)
		}
	}
	i.poll.MemberId++
	i.elections, i.poll.ElectionsDigest, i.assignment, i.poll.AssignmentVersion, i.pollAt = elections, protocol.HashElections(elections), nil, 0, f.now
}

func (f *fleet) isLeader(i *instance, election string) bool {
	return len(f.queues[election]) > 0 && f.queues[election][0] == i
}

func (f *fleet) endCampaign(i *instance, election string) {
	wasLeader := f.isLeader(i, election)
	f.queues[election] = slices.DeleteFunc(f.queues[election], func(other *instance) bool { return other == i })
	delete(i.campaigns, election)
	if wasLeader && len(f.queues[election]) > 0 {
		f.startTerm(election)
	}
}

func (f *fleet) startTerm(election string) {
	leader := f.queues[election][0]
	f.termCounts[election]++
	f.revision++
	f.tokens[election] = f.revision
	if leader.pollAt = min(leader.pollAt, f.now.Add(busyInterval)); leader.failsTerm != nil && leader.failsTerm(election) {
		leader.declinedUntil[election] = f.now.Add(time.Second)
		f.endCampaign(leader, election)
	}
}

func (f *fleet) runFor(duration time.Duration) {
	for end := f.now.Add(duration); f.now < end; f.now = f.now.Add(fleetTick) {
		f.registry.Tick(f.now, func(string) Table { return f })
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
	if count := f.countLeaderships(i); !i.hasLateGrants || count < i.leaderCount {
		i.leaderCount = count
	}
	if i.hasLateReleases {
		i.leaderCount -= len(i.assignment.GetHandovers())
	}
	if request.ElectionSet.LeaderCount = uint32(i.leaderCount); len(i.campaigns) > 0 {
		request.ElectionSet.SessionId = i.sessionID
	}
	for _, election := range slices.Sorted(maps.Keys(i.declinedUntil)) {
		if index, found := slices.BinarySearch(i.elections, election); found {
			request.ElectionSet.DeclinedIndexes = append(request.ElectionSet.DeclinedIndexes, uint32(index))
		}
	}
	reply, err := f.registry.AnswerPoll(f.now, f, Sender{IsRemote: i.isRemote, IsInSecondaryRegion: i.isInSecondaryRegion}, request)
	if !reply.GetNeedsElections() {
		return reply, err
	}
	request.ElectionSet.Elections = i.elections
	return f.registry.AnswerPoll(f.now, f, Sender{IsRemote: i.isRemote, IsInSecondaryRegion: i.isInSecondaryRegion}, request)
}

func (f *fleet) followReply(i *instance, reply *meridianv1.ElectionSetReply) {
	if i.pollAt = f.now.Add(clock.FromMilliseconds(reply.PollAfterMs)); reply.Assignment != nil {
		i.assignment, i.poll.AssignmentVersion = reply.Assignment, reply.Assignment.Version
	}
	maps.DeleteFunc(i.declinedUntil, func(_ string, until clock.Instant) bool { return until <= f.now })
	isAssigned := map[string]bool{}
	for _, index := range i.assignment.GetCampaignIndexes() {
		if election := i.elections[index]; i.declinedUntil[election] == 0 && !i.poll.Leaving {
			isAssigned[election] = true
			f.advanceCampaign(i, election)
		}
	}
	for election := range i.campaigns {
		if !isAssigned[election] && !f.isLeader(i, election) {
			f.endCampaign(i, election)
		}
	}
	for _, handover := range i.assignment.GetHandovers() {
		if election := i.elections[handover.Index]; f.isLeader(i, election) && !i.isStuck {
			queue := f.queues[election]
			if position := slices.IndexFunc(queue, func(waiter *instance) bool { return waiter.poll.Label == handover.Successor }); position > 0 {
				queue[1], queue[position] = queue[position], queue[1]
				f.registry.RecordHandover(f.now, "orders", "set/"+election)
			}
			f.endCampaign(i, election)
			f.handoverCount++
		}
	}
}

func (f *fleet) advanceCampaign(i *instance, election string) {
	if i.campaigns[election] == 0 {
		i.campaigns[election] = f.now.Add(f.warmUp)
		f.campaignCount++
	}
	if i.campaigns[election] <= f.now && !i.isNeverReady {
		f.revision++
		i.sessionStart = cmp.Or(i.sessionStart, f.revision)
		if i.campaigns[election], f.queues[election] = clock.Never, append(f.queues[election], i); f.isLeader(i, election) {
			f.startTerm(election)
		}
	}
}

func (f *fleet) countLeaderships(i *instance) (count int) {
	for election := range i.campaigns {
		count += countIf(f.isLeader(i, election))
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

// countNewTerms returns the terms that start during run, for each election that has any.
func (f *fleet) countNewTerms(run func()) (counts map[string]int, total int) {
	before, counts := maps.Clone(f.termCounts), map[string]int{}
	run()
	for election, count := range f.termCounts {
		if count -= before[election]; count > 0 {
			counts[election], total = count, total+count
		}
	}
	return counts, total
}

func (f *fleet) countQueuesShorterThan(length int) (count int) {
	for _, queue := range f.queues {
		count += countIf(len(queue) < length)
	}
	return count
}

func (f *fleet) getStatus() *meridianv1.ElectionSetStatus {
	return f.registry.DescribeSet(f.now, "orders", "set")
}

func startFleet(t testing.TB, instanceCount, electionCount int) (*fleet, []string) {
	f, elections := newFleet(t), listElections(electionCount)
	f.addInstances(instanceCount, elections)
	require.Zero(t, f.countHandovers(), "handovers among instances that start together")
	return f, elections
}
