package lockstate

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
	"github.com/cinderholt/meridian/internal/regional/lockstate/statepb"
	"github.com/cinderholt/meridian/internal/regional/lockstore"
)

// remoteRecords describes the remote records of a table. It is derived from a move's encoding, not from that of a copy.
type remoteRecords struct {
	// byKey has "session ID", "grants NAME" and "queue NAME", without the fields that a copy may have in an earlier state.
	byKey map[string]string
	// tokens has the name, the session and the token of each grant.
	tokens []string
	// localCount counts the other sessions, grants and waiters.
	localCount int
}

func (c *copyChecker) describeRemoteRecords(records *lockstore.Store) remoteRecords {
	t := c.t
	described, sessions := remoteRecords{byKey: map[string]string{}}, map[uint64]*statepb.Session{}
	grants := map[string][]string{}
	data := encodeChanges(t, records.Capture(), &lockstore.TableCapture{})
	require.NoError(t, lockstore.ReadRecords(data, func() *lockstore.Store { return nil }, func(record *statepb.Record) error {
		switch session, grant, waiter := record.Session, record.Lock, record.Waiter; {
		case session.GetRegionId() == uint32(farRegion):
			session.NotificationCount, session.Stale, session.Disconnected = 0, false, false
			sessions[session.Id], described.byKey[fmt.Sprint("session ", session.Id)] = session, string(protocol.Marshal(session))
		case sessions[grant.GetSessionId()] != nil || grant.GetHold().GetRegionId() == uint32(farRegion):
			grant.Urgent, grant.RemoteTurnCount = false, 0
			if grant.Hold != nil && c.hadFormat6 {
				grant.Hold.MinHoldMs = 0
			}
			holder := sessions[grant.SessionId]
			described.tokens = append(described.tokens, fmt.Sprint(string(grant.Name), " ", grant.SessionId, grant.Token))
			grants[string(grant.Name)] = append(grants[string(grant.Name)], fmt.Sprintf("%q %t %t", protocol.Marshal(grant), holder.GetEnded(), holder.GetRevoked()))
		case sessions[waiter.GetSessionId()] != nil:
			described.byKey["queue "+string(waiter.Name)] += string(protocol.Marshal(waiter))
		case session != nil || grant.GetToken() != 0 || waiter != nil:
			described.localCount++
		}
		return nil
	}))
	for name, descriptions := range grants {
		described.byKey["grants "+name] = strings.Join(slices.Sorted(slices.Values(descriptions)), ",")
	}
	return described
}

// ownerState is the owner's table after one entry.
type ownerState struct {
	remoteRecords
	revision int64
	// changedAt has, by key, the last index at which that record changed. The key "" stands for any record.
	changedAt map[string]uint64
}

// copyChecker follows the owner's outputs, and checks that the secondary has every change that they show.
type copyChecker struct {
	*copyFixture
	random   *rand.Rand
	follower *State
	states   map[uint64]ownerState
	// requests has each request of the term, and executedAt the index of the state that answered it.
	requests   map[uint64]*meridianv1.Request
	executedAt map[uint64]uint64
	// shownIndex is the latest change that any output has shown.
	shownIndex uint64
	shownKey   string
	lockNames  []string
	sentChunks []*peerpb.CopyChunk
	// hadFormat6 is set if the secondary has started with that format, whose grants lack Hold.min_hold_ms.
	hadFormat6 bool
	// backlogRandom is separate, so that a seed's requests and messages do not depend on changeBacklog.
	backlogRandom *rand.Rand
	// applyCommand makes one random change.
	applyCommand func()
}

func newCopyChecker(t *testing.T, seed uint64, secondaryVersion uint32) *copyChecker {
	c := &copyChecker{
		copyFixture: newCopyFixtureWithVersion(t, secondaryVersion), random: rand.New(rand.NewPCG(seed, 7)),
		requests: map[uint64]*meridianv1.Request{}, executedAt: map[uint64]uint64{}, states: map[uint64]ownerState{},
		hadFormat6: secondaryVersion == FastPolicyVersion, backlogRandom: rand.New(rand.NewPCG(seed, 8)),
	}
	c.follower, c.applyCommand = c.restoreSnapshot(), func() { c.applyRandomCommands(c.random, 1) }
	c.recordState()
	c.onApply, c.onRequest, c.onResponse = c.recordEntry, c.recordRequest, c.checkResponse
	c.onChange = func(change *peerpb.LockChange) {
		c.recordShown(c.findIndexOfRevision(change.State.Revision), listGrantKeys(append(slices.Clone(change.EarlierStates), change.State))...)
	}
	return c
}

func (c *copyChecker) recordEntry(entry []byte) {
	require.NoError(c.t, c.follower.Apply(&Context{Now: c.context.Now, Index: c.context.Index, GetGatewayID: c.context.GetGatewayID}, entry))
	c.recordState()
}

// recordState is also called for an output during an entry, which has then made all of its changes.
func (c *copyChecker) recordState() {
	index, table := c.context.Index, c.getTable()
	previous := c.states[index-1]
	next := ownerState{c.describeRemoteRecords(table.Store), int64(table.Revision), map[string]uint64{}}
	maps.Copy(next.changedAt, previous.changedAt)
	for _, key := range slices.AppendSeq(slices.Collect(maps.Keys(previous.byKey)), maps.Keys(next.byKey)) {
		if previous.byKey[key] != next.byKey[key] {
			next.changedAt[key], next.changedAt[""] = index, index
		}
	}
	c.states[index] = next
}

func (c *copyChecker) recordRequest(request *meridianv1.Request) {
	c.requests[request.Id], c.executedAt[request.Id] = request, c.context.Index
	if protocol.IsLogged(request.Operation) {
		c.executedAt[request.Id]++
	}
	if request.Operation == meridianv1.Operation_OPERATION_ACQUIRE {
		c.lockNames = append(c.lockNames, request.Name)
		request.MinHoldMs = uint32(c.random.IntN(8) / 7 * 2000)
	}
}

func (c *copyChecker) findIndexOfRevision(revision int64) uint64 {
	index := c.context.Index
	for c.states[index-1].revision >= revision {
		index--
	}
	return index
}

func listGrantKeys(states []*meridianv1.LockState) (keys []string) {
	for _, state := range states {
		keys = append(keys, "grants "+state.Name)
	}
	return keys
}

func listRequestKeys(request *meridianv1.Request) []string {
	keys := []string{"grants " + request.Name}
	if !protocol.IsSessionCommand(request.Operation) {
		return keys
	}
	keys = append(keys, fmt.Sprint("session ", request.SessionId))
	for _, name := range request.AdditionalNames {
		keys = append(keys, "grants "+name)
	}
	return keys
}

func (c *copyChecker) checkResponse(response *meridianv1.Response) {
	switch request := c.requests[response.Id]; {
	case response.Event == meridianv1.Event_EVENT_GRANTED:
		if acquire := c.requests[response.AcquireId]; acquire != nil {
			c.recordShown(c.findIndexOfRevision(response.Token), listRequestKeys(acquire)...)
		}
	case request == nil || response.Status == meridianv1.Status_STATUS_UNAVAILABLE:
	case request.List != nil || request.PrefixPoll != nil:
		c.recordShown(c.executedAt[request.Id], "")
	default:
		c.recordShown(c.executedAt[request.Id], listRequestKeys(request)...)
	}
}

// recordShown takes an output that shows the records keys as they were at index.
func (c *copyChecker) recordShown(index uint64, keys ...string) {
	if _, exists := c.states[index]; !exists {
		c.recordState()
	}
	for _, key := range keys {
		if changedAt := c.states[index].changedAt[key]; changedAt > c.shownIndex {
			c.shownIndex, c.shownKey = changedAt, key
		}
	}
	c.checkCopyIndex()
}

// checkCopyIndex returns 0 if no takeover could activate the copy.
func (c *copyChecker) checkCopyIndex() uint64 {
	held := c.secondary.state.copies[testNamespace]
	if held == nil || held.complete == nil {
		return 0
	}
	require.GreaterOrEqual(c.t, held.complete.index, c.shownIndex, "the owner has shown a change to %q that the copy lacks", c.shownKey)
	return held.complete.index
}

func (c *copyChecker) checkCopy(expected ownerState) {
	version := c.secondary.state.copies[testNamespace].complete
	require.False(c.t, version.isCorrupt)
	copied := c.describeRemoteRecords(version.records)
	require.Equal(c.t, expected.byKey, copied.byKey)
	require.Zero(c.t, copied.localCount)
	checkCopiedLocks(c.t, version.records)
}

func (c *copyChecker) sendRandomRead() {
	request := &meridianv1.Request{Operation: meridianv1.Operation_OPERATION_GET, Name: "0"}
	if len(c.lockNames) > 0 {
		request.Name = c.lockNames[c.random.IntN(len(c.lockNames))]
	}
	token := c.getTable().describeLock(request.Name, "").Token
	switch c.random.IntN(9) {
	case 0:
		request.Operation, request.WatchId = meridianv1.Operation_OPERATION_WATCH, 1
	case 1:
		request = &meridianv1.Request{Operation: meridianv1.Operation_OPERATION_POLL_PREFIX, WatchId: 2, PrefixPoll: &meridianv1.PrefixPoll{}}
	case 2:
		request = &meridianv1.Request{Operation: meridianv1.Operation_OPERATION_LIST, List: &meridianv1.ListQuery{Kind: meridianv1.ListKind_LIST_KIND_WAITERS}}
	case 3:
		request.Operation, request.Token = meridianv1.Operation_OPERATION_VALIDATE_TOKEN, token
	case 4:
		request.Operation, request.Token = meridianv1.Operation_OPERATION_FORCE_RELEASE, token
	}
	c.send(false, request)
	c.state.PushThrottledChanges(c.context)
}

// takeRandom removes the first of items, or sometimes another.
func takeRandom[T any](random *rand.Rand, items *[]T) T {
	position := random.IntN(len(*items)) * (random.IntN(6) / 5)
	item := (*items)[position]
	*items = slices.Delete(*items, position, position+1)
	return item
}

// deliverRandomMessages loses, reorders, joins and repeats chunks, also long after their terms and IDs have ended.
func (c *copyChecker) deliverRandomMessages() {
	for len(c.chunks) > 0 && c.random.IntN(4) > 0 {
		chunk := takeRandom(c.random, &c.chunks)
		if c.sentChunks = append(c.sentChunks, chunk); c.random.IntN(8) == 0 {
			chunk = c.sentChunks[c.random.IntN(len(c.sentChunks))]
		}
		for chunk = chunk.CloneVT(); len(c.chunks) > 0 && !c.ignoresVersions && c.random.IntN(4) == 0; {
			further := takeRandom(c.random, &c.chunks)
			chunk.FurtherChunks, c.sentChunks = append(chunk.FurtherChunks, further), append(c.sentChunks, further)
		}
		if c.deliverChunk(chunk); c.checkCopyIndex() != 0 {
			c.checkCopy(c.states[c.checkCopyIndex()])
		}
	}
	for len(c.replies) > 0 && c.random.IntN(4) > 0 {
		if reply := takeRandom(c.random, &c.replies); c.random.IntN(8) > 0 {
			c.state.ReceiveCopyReply(c.context, c, reply)
		}
	}
}

// changeBacklog does what only many changes cause, on either replica.
func (c *copyChecker) changeBacklog() {
	tracker := []*State{c.state, c.follower}[c.backlogRandom.IntN(2)].tablesByName[testNamespace].tracker
	switch choice := c.backlogRandom.IntN(200); {
	case choice < 40 && tracker.table.getContext() != nil:
		tracker.extendBacklog()
	case choice == 40:
		tracker.dropChanges(c.backlogRandom.IntN(len(tracker.changes) + 1))
	case choice == 41:
		tracker.discardBacklog()
	}
}

func (c *copyChecker) runRandomStep() {
	c.changeBacklog()
	switch choice := c.random.IntN(200); {
	case choice < 90:
		c.isRemote = c.random.IntN(2) == 0
		c.applyCommand()
	case choice < 120:
		c.sendRandomRead()
	case choice < 150:
		c.context.Now = c.context.Now.Add(time.Duration(c.random.IntN(200)) * time.Millisecond)
		c.finishBackgroundWork()
		c.advanceCopies()
	case choice < 180:
		c.deliverRandomMessages()
	case choice < 186:
		c.logAcknowledgements()
	case choice < 189:
		c.follower = c.restoreSnapshot()
	case choice < 191:
		c.secondary.state = c.secondary.restoreSnapshot()
	case choice < 194:
		previous := c.state
		c.replaceLeader(c.follower)
		c.follower = previous
		maps.DeleteFunc(c.requests, func(id uint64, _ *meridianv1.Request) bool { return !c.completedBatches[id] })
	case choice < 195:
		c.assignSecondary()
	default:
		c.synchronize()
		c.checkCopy(c.states[c.context.Index])
	}
}

// checkActivation also compares the secondary's leader with a replica that has loaded a snapshot.
func (c *copyChecker) checkActivation(t *testing.T) {
	expected, restored := c.states[c.checkCopyIndex()], c.secondary.restoreSnapshot()
	owner := c.takeOver()
	require.NoError(c.t, restored.Apply(&Context{GetGatewayID: c.context.GetGatewayID}, owner.entries[len(owner.entries)-1]))
	require.Equal(c.t, dumpTable(t, owner.getTable()), dumpTable(t, restored.tables[0]))
	require.ElementsMatch(c.t, expected.tokens, c.describeRemoteRecords(owner.getTable().Store).tokens)
}

func TestCopyHasEverythingThatTheOwnerHasShown(t *testing.T) {
	for seed := range uint64(seedCount / 2) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			c := newCopyChecker(t, seed, LatestVersion)
			c.hasLockModes = seed >= firstSeedWithModes/2
			c.runSteps(500)
			c.finishRun(t, seed)
		})
	}
}

func (c *copyChecker) runSteps(count int) {
	for range count {
		c.runRandomStep()
	}
}

func (c *copyChecker) finishRun(t *testing.T, seed uint64) {
	if seed%2 == 0 || c.checkCopyIndex() == 0 {
		c.synchronize()
		c.advanceCopies()
		require.Zero(t, c.state.delayedSize)
		for id := range c.requests {
			require.True(t, c.completedBatches[id], "batch %d is complete", id)
		}
	}
	c.checkActivation(t)
	require.NotZero(t, c.shownIndex)
}
