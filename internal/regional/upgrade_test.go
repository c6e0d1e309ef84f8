package regional

import (
	"math/rand/v2"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/actor"
	"github.com/cinderholt/meridian/internal/actor/actortest"
	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/consensus/replication"
	"github.com/cinderholt/meridian/internal/consensus/storage"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/platform/vfs"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
	"github.com/cinderholt/meridian/internal/regional/lockstate"
)

// upgradingGroup runs replicas on a simulated clock, with instant messages and disks.
type upgradingGroup struct {
	t            *testing.T
	config       config.Config
	now          clock.Instant
	random       *rand.Rand
	replicas     map[string]*Replica
	environments map[string]*actortest.Environment
	events       []func()
	// oldNode sends no VersionReport, and mutedNode sends nothing.
	oldNode, mutedNode string
}

func newUpgradingGroup(t *testing.T, nodes ...config.Node) *upgradingGroup {
	return &upgradingGroup{
		t: t, config: config.Config{Timing: config.DefaultTiming(), Nodes: nodes}, now: clock.Instant(time.Hour),
		random: actortest.NewRandom(), replicas: map[string]*Replica{}, environments: map[string]*actortest.Environment{},
	}
}

type upgradingNode struct {
	*upgradingGroup
	*actortest.Environment
	name string
}

func (g *upgradingGroup) addNode(name string) upgradingNode {
	environment := actortest.NewEnvironment(name, &g.config, &g.now, g.random)
	environment.OnSend = func(envelope *peerpb.Envelope) {
		if name != g.mutedNode && (name != g.oldNode || envelope.GetVersionReport() == nil) {
			g.postEvent(envelope.To, func(r *Replica) { r.Receive(envelope) })
		}
	}
	g.environments[name] = environment
	return upgradingNode{g, environment, name}
}

func (g *upgradingGroup) postEvent(node string, handleEvent func(*Replica)) {
	g.events = append(g.events, func() {
		handleEvent(g.replicas[node])
		if g.replicas[node].Flush(); g.environments[node].CountBackgroundWork() > 0 {
			g.postEvent(node, func(*Replica) { g.environments[node].RunBackgroundWork() })
		}
	})
}

// requireSettledVersion returns the leader.
func (g *upgradingGroup) requireSettledVersion(expected uint32) string {
	for range 5 * time.Second / actor.TickInterval {
		g.now = g.now.Add(actor.TickInterval)
		for _, node := range g.config.Nodes {
			g.postEvent(node.Name, (*Replica).Tick)
		}
		for ; len(g.events) > 0; g.events = g.events[1:] {
			g.events[0]()
		}
	}
	for name, replica := range g.replicas {
		require.Equal(g.t, expected, replica.state.Version(), name)
	}
	return g.replicas["a"].member.Leader()
}

// startOutdatedGroup returns three replicas at format version 1, of which one sends no VersionReport.
func startOutdatedGroup(t *testing.T) *upgradingGroup {
	snapshot, err := os.ReadFile("lockstate/testdata/snapshot-v1")
	require.NoError(t, err)
	g := newUpgradingGroup(t)
	g.oldNode = "c"
	names := []string{"a", "b", "c"}
	for _, name := range names {
		g.config.Nodes = append(g.config.Nodes, config.Node{Name: name, Group: "east", DataDirectory: "/data"})
		node, fs := g.addNode(name), vfs.NewMemory()
		require.NoError(t, replication.Initialize(fs, GetStoreDirectory(node.Node(), "east"), storage.Identity{Group: "east", Node: name}, names, snapshot))
		g.replicas[name], err = Open(node, node.Node().Group, fs, replication.Tuning{})
		require.NoError(t, err)
	}
	g.requireSettledVersion(1)
	return g
}

// A group that is restored from disks of before the upgrade may have a member down.
func TestVersionRisesWithoutReportsUnderTheLatestGlobalFormat(t *testing.T) {
	g := startOutdatedGroup(t)
	g.publishLatestFormat(g.replicas["a"].state.LogID())
	g.requireSettledVersion(lockstate.LatestVersion)
}

func TestNewGlobalLogStopsNoMemberOfThePreviousRelease(t *testing.T) {
	g := startOutdatedGroup(t)
	g.publishLatestFormat(0)
	leader := g.requireSettledVersion(1)
	require.True(t, g.replicas[leader].member.TransferLeadership(func(node string) bool { return node != g.oldNode }))
	require.NotEqual(t, leader, g.requireSettledVersion(1))

	g.mutedNode = g.oldNode
	g.requireSettledVersion(lockstate.LatestVersion)
}

func (g *upgradingGroup) publishLatestFormat(registeredLogID uint64) {
	published := &meridianv1.Directory{Index: 100, Version: directory.LatestVersion, Groups: []*meridianv1.Group{{Name: "east", LogId: registeredLogID}}}
	for _, replica := range g.replicas {
		require.True(g.t, replica.directory.Accept(published))
	}
}

func TestVersionRisesOnceEveryReplicaIsUpgraded(t *testing.T) {
	g := startOutdatedGroup(t)
	g.oldNode = ""
	leader := g.requireSettledVersion(lockstate.LatestVersion)
	require.Empty(t, g.replicas[leader].leadership.proposals)

	require.True(t, g.replicas[leader].member.TransferLeadership(nil))
	require.NotEqual(t, leader, g.requireSettledVersion(lockstate.LatestVersion))
}

func TestRebuiltGroupKeepsThePreviousFormatInAManualUpgrade(t *testing.T) {
	g := newUpgradingGroup(t, config.Node{Name: "a", Group: "east", DataDirectory: "/data"})
	node, fs := g.addNode("a"), vfs.NewMemory()
	require.NoError(t, Initialize(fs, &g.config, node.Node()))
	replica, err := Open(node, "east", fs, replication.Tuning{})
	require.NoError(t, err)
	replica.RequireManualUpgrade()
	g.replicas["a"] = replica
	g.requireSettledVersion(lockstate.LatestVersion - 1)
	require.True(t, replica.defersUpgrade())

	g.publishLatestFormat(0)
	g.requireSettledVersion(lockstate.LatestVersion)
}
