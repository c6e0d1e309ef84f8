package regional

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/actor"
	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/consensus/replication"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/platform/vfs"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
	"github.com/cinderholt/meridian/internal/regional/grantarchive"
	"github.com/cinderholt/meridian/internal/regional/grantlog"
	"github.com/cinderholt/meridian/internal/regional/lockstate"
)

const (
	historyVoter      = "voter"
	historyNamespace  = "orders"
	historyRevision   = 100
	historyStartIndex = 1
)

// historyGroup is the group "east" with archives, beside a voter that only confirms the directory current.
type historyGroup struct {
	*upgradingGroup
	current      *meridianv1.Directory
	archives     map[string]*grantarchive.Archive
	clockOffsets map[string]time.Duration
	// isVoterDown and dropsFetches discard messages.
	isVoterDown, dropsFetches bool
}

func startHistoryGroup(t *testing.T, names ...string) *historyGroup {
	g := &historyGroup{upgradingGroup: newUpgradingGroup(t), archives: map[string]*grantarchive.Archive{}, clockOffsets: map[string]time.Duration{}}
	for _, name := range names {
		g.config.Nodes = append(g.config.Nodes, config.Node{Name: name, Group: "east", DataDirectory: "/data"})
	}
	g.config.Nodes = append(g.config.Nodes, config.Node{Name: historyVoter, Voter: true})
	for _, name := range names {
		node, fs := g.addNode(name), vfs.NewMemory()
		node.OnSend = func(envelope *peerpb.Envelope) { g.deliverEnvelope(name, envelope) }
		require.NoError(t, Initialize(fs, &g.config, node.Node()))
		replica, err := Open(node, "east", fs, replication.Tuning{})
		require.NoError(t, err)
		archive := grantarchive.New(filepath.Join(t.TempDir(), "history"))
		t.Cleanup(func() { require.NoError(t, archive.Close()) })
		replica.SetGrantArchive(archive, func() time.Time { return g.getWallTime().Add(g.clockOffsets[name]) })
		g.replicas[name], g.archives[name] = replica, archive
	}
	g.runFor(5 * time.Second)
	logID := g.replicas[names[0]].state.LogID()
	g.current = &meridianv1.Directory{
		Version: directory.LatestVersion, DurationMs: 20_000, Voters: []*meridianv1.Voter{{Node: historyVoter}},
		Groups:     []*meridianv1.Group{{Name: "east", LogId: logID, Members: &meridianv1.GroupMembers{Nodes: names, LogId: logID, Index: 1}}},
		Namespaces: []*meridianv1.Namespace{{Name: historyNamespace, Group: "west", Epoch: 1, TableId: 1}},
	}
	g.setRetention(time.Minute)
	for _, replica := range g.replicas {
		require.True(t, replica.directory.Accept(g.current))
	}
	g.runFor(time.Second)
	return g
}

func (g *historyGroup) getWallTime() time.Time {
	return time.Unix(1_800_000_000, 0).Add(g.now.Sub(clock.Instant(0)))
}

// setRetention tells no replica of the change.
func (g *historyGroup) setRetention(retention time.Duration) {
	g.current = g.current.CloneVT()
	g.current.Index++
	g.current.Namespaces[0].History = &meridianv1.HistorySettings{RetentionMs: uint64(retention.Milliseconds()), StartIndex: historyStartIndex}
}

func (g *historyGroup) receiveNamespace() {
	g.current = g.current.CloneVT()
	g.current.Index++
	g.current.Namespaces[0].Group = "east"
	for _, replica := range g.replicas {
		require.True(g.t, replica.directory.Accept(g.current))
	}
}

func (g *historyGroup) deliverEnvelope(sender string, envelope *peerpb.Envelope) {
	envelope.From, envelope.FromRole = sender, meridianv1.Role_ROLE_REPLICA
	if query := envelope.GetDirectoryQuery(); envelope.To == historyVoter && query.GetChallenge() != nil && g.current != nil && !g.isVoterDown {
		confirmation := (&directory.History{}).NewConfirmation(query, g.current)
		envelope = &peerpb.Envelope{From: historyVoter, To: sender, Body: &peerpb.Envelope_DirectoryConfirmation{DirectoryConfirmation: confirmation}}
	}
	isFetch := envelope.GetGrantFetch() != nil && !envelope.GetGrantFetch().IsProbe
	if g.replicas[envelope.To] != nil && sender != g.mutedNode && (!isFetch || !g.dropsFetches) {
		g.postEvent(envelope.To, func(r *Replica) { r.Receive(envelope) })
	}
}

func (g *historyGroup) runFor(duration time.Duration) {
	for range duration / actor.TickInterval {
		g.now = g.now.Add(actor.TickInterval)
		for _, name := range g.config.ListReplicas("east") {
			g.postEvent(name, (*Replica).Tick)
		}
		for ; len(g.events) > 0; g.events = g.events[1:] {
			g.events[0]()
		}
	}
}

func (g *historyGroup) writeBlock(names ...string) {
	now := g.getWallTime().UnixMicro()
	for _, name := range names {
		block := &peerpb.GrantBlock{Last: historyRevision, StartedAtUs: now, EndedAtUs: now}
		write := grantlog.Write{Namespace: historyNamespace, Settings: g.current.Namespaces[0].History, Block: block}
		require.NoError(g.t, g.archives[name].Write([]grantlog.Write{write}, now))
	}
}

func (g *historyGroup) hasBlock(name string) bool {
	reply, err := g.archives[name].AnswerFetch(&peerpb.GrantFetch{
		Namespace: historyNamespace, StartIndex: historyStartIndex, Ranges: []*peerpb.RevisionRange{{Last: historyRevision}}, IsProbe: true,
	})
	require.NoError(g.t, err)
	return reply != nil
}

func TestPreviousOwnerDeletesOnlyByConfirmedSettings(t *testing.T) {
	g := startHistoryGroup(t, "a", "b", "c")
	g.writeBlock("a")
	g.isVoterDown = true
	g.setRetention(3 * time.Minute)
	g.runFor(90 * time.Second)
	require.True(t, g.hasBlock("a"), "the replica does not know of the longer retention")
	g.isVoterDown = false
	g.runFor(80 * time.Second)
	require.True(t, g.hasBlock("a"))
	g.runFor(30 * time.Second)
	require.False(t, g.hasBlock("a"))
}

func TestOneClockDeletesNoHistory(t *testing.T) {
	for _, names := range [][]string{{"a"}, {"a", "b"}, {"a", "b", "c"}} {
		g := startHistoryGroup(t, names...)
		g.writeBlock(names...)
		g.clockOffsets["a"] = 31 * 24 * time.Hour
		g.runFor(12 * time.Second)
		if len(names) == 1 { // It has only the earlier and later readings of its own clock.
			g.clockOffsets["a"] = 0
		}
		g.runFor(40 * time.Second)
		for _, name := range names {
			require.True(t, g.hasBlock(name), "%s of %v", name, names)
		}
		g.runFor(30 * time.Second)
		require.False(t, g.hasBlock("a"), "%v", names)
	}
}

func TestLongerRetentionFetchesWhatAPeerStillHas(t *testing.T) {
	g := startHistoryGroup(t, "a", "b", "c")
	g.receiveNamespace()
	g.writeBlock("a")
	g.dropsFetches = true
	g.runFor(80 * time.Second)
	require.False(t, g.hasBlock("a"))
	g.dropsFetches = false
	g.setRetention(time.Hour)
	g.writeBlock("b")
	g.runFor(25 * time.Second)
	require.True(t, g.hasBlock("a"))
}

func (g *historyGroup) checkRemovalOfA() error {
	return g.replicas[g.replicas["b"].member.Leader()].checkHistoriesCopied("a")
}

func TestRemovalWaitsUntilAMajorityHasTheHistory(t *testing.T) {
	g := startHistoryGroup(t, "a", "b", "c")
	g.setRetention(time.Hour)
	g.receiveNamespace()
	g.runFor(5 * time.Second)
	g.dropsFetches = true
	g.writeBlock("a", "b")
	require.ErrorContains(t, g.checkRemovalOfA(), "has not yet answered")
	g.runFor(40 * time.Second)
	require.ErrorContains(t, g.checkRemovalOfA(), "still fetching (namespace orders")
	require.EqualValues(t, 1, g.replicas["c"].GetStatus().FetchedHistoryCount)

	g.dropsFetches = false
	g.runFor(15 * time.Second)
	require.NoError(t, g.checkRemovalOfA())
	require.True(t, g.hasBlock("c"))
	require.Zero(t, g.replicas["c"].GetStatus().FetchedHistoryCount)
}

func TestStoppedReplicaIsRemovedWithoutItsHistory(t *testing.T) {
	g := startHistoryGroup(t, "a", "b", "c")
	g.writeBlock("a")
	g.mutedNode = "a"
	g.runFor(5 * time.Second)
	require.Error(t, g.checkRemovalOfA())
	g.runFor(11 * time.Second)
	require.NoError(t, g.checkRemovalOfA())
}

func TestIdleGroupWithAHistoryLogsTheTime(t *testing.T) {
	g := startHistoryGroup(t, "a", "b", "c")
	countEntries := func() uint64 {
		firstIndex := g.replicas["a"].context.Index
		g.runFor(4 * idleEntryInterval)
		return g.replicas["a"].context.Index - firstIndex
	}
	require.Zero(t, countEntries())
	g.receiveNamespace()
	g.runFor(time.Minute)
	require.EqualValues(t, 4, countEntries())
}

func TestHistoryRejectsAPeriodInTheFuture(t *testing.T) {
	g := startHistoryGroup(t, "a")
	replica := g.replicas["a"]
	for _, test := range []struct {
		query      *meridianv1.HistoryQuery
		isRejected bool
	}{
		{&meridianv1.HistoryQuery{SinceUs: g.getWallTime().Add(time.Minute).UnixMicro()}, true},
		{&meridianv1.HistoryQuery{SinceUs: g.getWallTime().Add(time.Minute).UnixMicro(), Follow: true}, false},
		{&meridianv1.HistoryQuery{SinceUs: g.getWallTime().Add(time.Second).UnixMicro()}, false},
		{&meridianv1.HistoryQuery{UntilUs: g.getWallTime().Add(time.Minute).UnixMicro()}, false},
		{nil, false},
	} {
		require.Equal(t, test.isRejected, replica.grants.checkPeriod(test.query, g.now) != nil, "%v", test.query)
	}
}

func TestIdentitiesTakeTurnsAtTheArchive(t *testing.T) {
	var queue historyReadQueue
	for identity := range protocol.IdentityID(4) {
		for range 10 {
			queue.reads = append(queue.reads, &lockstate.HistoryRead{Identity: identity})
		}
	}
	takeIdentities := func() (identities []protocol.IdentityID) {
		for _, read := range queue.takeReads(2, func(read *lockstate.HistoryRead) bool { return read.Identity != 1 }) {
			identities = append(identities, read.Identity)
		}
		return identities
	}
	require.Equal(t, []protocol.IdentityID{0, 2}, takeIdentities())
	require.Equal(t, []protocol.IdentityID{3, 0}, takeIdentities())
}
