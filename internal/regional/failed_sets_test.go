package regional

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/consensus/replication"
	"github.com/cinderholt/meridian/internal/platform/vfs"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
	"github.com/cinderholt/meridian/internal/regional/lockstate"
)

// groupPair is the groups east, whose only replica is a, and west, whose only replica is b.
type groupPair struct {
	*upgradingGroup
	directoryIndex uint64
	isCut          bool
}

// startWithCrashedSet returns groups that both know of a crashed set in east.
func startWithCrashedSet(t *testing.T) *groupPair {
	g := &groupPair{upgradingGroup: newUpgradingGroup(t, config.Node{Name: "a", Group: "east", DataDirectory: "/data"}, config.Node{Name: "b", Group: "west", DataDirectory: "/data"})}
	for _, name := range []string{"a", "b"} {
		node, fs := g.addNode(name), vfs.NewMemory()
		deliver := node.OnSend
		node.OnSend = func(envelope *peerpb.Envelope) {
			if envelope.GetFailedSetAnnouncement() != nil && (!g.isCut || envelope.To == name) {
				deliver(envelope)
			}
		}
		err := Initialize(fs, &g.config, node.Node())
		require.NoError(t, err)
		g.replicas[name], err = Open(node, node.Node().Group, fs, replication.Tuning{})
		require.NoError(t, err)
	}
	g.setOwner("east")
	g.pollOnce(false)
	return g
}

func (g *groupPair) runFor(duration time.Duration) {
	for end := g.now.Add(duration); g.now < end; {
		g.requireSettledVersion(lockstate.LatestVersion)
	}
}

// setOwner deletes the namespace if group is "".
func (g *groupPair) setOwner(group string) {
	g.directoryIndex++
	for _, replica := range g.replicas {
		replica.directory.Accept(&meridianv1.Directory{
			Index: g.directoryIndex, DurationMs: 15_000, Groups: []*meridianv1.Group{{Name: "east"}, {Name: "west"}},
			Namespaces: []*meridianv1.Namespace{{Name: "orders", Group: group, Deleted: group == "", Epoch: 1, TableId: g.directoryIndex}},
		})
	}
	g.runFor(5 * time.Second)
}

// pollOnce adds a member in east, and waits until the planner has removed it.
func (g *groupPair) pollOnce(isLeaving bool) {
	elections := []string{"book"}
	request := &meridianv1.Request{Id: 1, Operation: meridianv1.Operation_OPERATION_POLL_ELECTION_SET, Namespace: "orders", Name: "books", ElectionSet: &meridianv1.ElectionSetPoll{
		MemberId: 1, Label: "matcher", Weight: 1, Leaving: isLeaving, Elections: elections, ElectionsDigest: protocol.HashElections(elections),
	}}
	east := g.replicas["a"]
	east.state.AnswerReads(east.refreshContext(), &peerpb.Batch{Gateway: "a", Segments: protocol.AppendSegment(nil, protocol.Segment{Items: protocol.AppendItem(nil, request)})})
	g.runFor(15 * time.Second)
}

func (g *groupPair) countSetsAfterTransfer() int {
	g.setOwner("west")
	return len(g.replicas["b"].state.SummarizeElectionSets()["orders"])
}

func TestCrashedSetOutlastsALateTakeover(t *testing.T) {
	g := startWithCrashedSet(t)
	g.isCut = true
	g.runFor(10 * time.Minute)
	require.Equal(t, 1, g.countSetsAfterTransfer())
}

func TestNextOwnerInheritsNoRetractedSet(t *testing.T) {
	g := startWithCrashedSet(t)
	g.replicas["b"].leadership.failedSets.nextQueryAt = g.now.Add(time.Hour)
	g.pollOnce(true)
	require.Zero(t, g.countSetsAfterTransfer())
}

func TestLostRetractionIsRepaired(t *testing.T) {
	for name, repair := range map[string]func(*groupPair){
		"by a query": func(g *groupPair) { g.runFor(2 * failedSetRepeatInterval) },
		"by a move": func(g *groupPair) {
			g.replicas["b"].leadership.failedSets.nextQueryAt = g.now.Add(time.Hour)
			g.replicas["a"].announceMovingSets("orders", "west", g.now)
		},
	} {
		t.Run(name, func(t *testing.T) {
			g := startWithCrashedSet(t)
			g.isCut = true
			g.pollOnce(true)
			g.isCut = false
			repair(g)
			require.Zero(t, g.countSetsAfterTransfer())
		})
	}
}

func TestRecreatedNamespaceInheritsNoSet(t *testing.T) {
	g := startWithCrashedSet(t)
	g.setOwner("")
	g.runFor(20 * time.Second)
	require.Zero(t, g.countSetsAfterTransfer())
}

func TestDeletionRetractsItsSets(t *testing.T) {
	g := startWithCrashedSet(t)
	g.directoryIndex++
	deleting := g.replicas["a"].directory.Current().CloneVT()
	deleting.Index, deleting.Namespaces[0].Move = g.directoryIndex, &meridianv1.Move{Id: g.directoryIndex}
	g.replicas["a"].directory.Accept(deleting)
	g.runFor(5 * time.Second)
	require.Zero(t, g.countSetsAfterTransfer())
}
