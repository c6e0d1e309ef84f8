package delegation

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

// buildGroupLoads gives each group the namespaces of rates that owners assigns to it.
func buildGroupLoads(groupCount int, owners []int, rates []uint32) (groups []*groupLoad) {
	for index := range groupCount {
		groups = append(groups, &groupLoad{name: fmt.Sprint(index)})
	}
	for index, rate := range rates {
		group := groups[owners[index]]
		group.initialRate, group.rate = group.rate+int(rate), group.rate+int(rate)
		group.movable = append(group.movable, &peerpb.NamespaceLoad{Name: fmt.Sprint(index), RequestsPerSecond: rate})
	}
	return groups
}

func TestBalancingEndsNearTheOptimum(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		groupCount, rates, total := 2+random.IntN(5), make([]uint32, 1+random.IntN(200)), 0
		for index := range rates {
			rates[index] = uint32(1_000_000 / (1 + random.IntN(len(rates))))
			total += int(rates[index])
		}
		owners := make([]int, len(rates))
		for roundCount := 0; ; roundCount++ {
			moves := selectBalancingMoves(buildGroupLoads(groupCount, owners, rates), 1)
			if len(moves) == 0 {
				break
			}
			require.Less(t, roundCount, 3, "seed %d", seed)
			for _, move := range moves {
				var namespace, destination int
				_, err := fmt.Sscan(move.namespace+" "+move.destination, &namespace, &destination)
				require.NoError(t, err)
				owners[namespace] = destination
			}
		}
		for _, group := range buildGroupLoads(groupCount, owners, rates) {
			require.LessOrEqual(t, group.rate, (total/groupCount+int(slices.Max(rates)))*5/4, "seed %d", seed)
		}
	}
}

func TestBalancingNeedsAGain(t *testing.T) {
	for name, test := range map[string]struct {
		owners []int
		rates  []uint32
	}{
		"below the threshold": {[]int{0, 0}, []uint32{40, 40}},
		"one namespace":       {[]int{0}, []uint32{9000}},
		"nearly even":         {[]int{0, 0, 1}, []uint32{1000, 100, 930}},
		"a swap of roles":     {[]int{0, 0, 1}, []uint32{1010, 1000, 1000}},
	} {
		require.Empty(t, selectBalancingMoves(buildGroupLoads(2, test.owners, test.rates), 100), name)
	}
}

// newSharedNodeFixture adds the group a2 to the node of region a, and the namespace busy to group a.
func newSharedNodeFixture(t *testing.T) *fixture {
	f := newFixture(t)
	f.config.FindNode("a").AdditionalGroups = []string{"a2"}
	f.requireAdminSuccess(`add_group {name: "a2" region: "a"}`)
	f.requireAdminSuccess(`create_namespace {name: "busy" group: "a"}`)
	f.runFor(2 * promiseDuration)
	return f
}

// runUnderLoad lets each group report the rates of the namespaces that it owns.
func (f *fixture) runUnderLoad(duration time.Duration, rates map[string]uint32) {
	for range duration / time.Second {
		for _, group := range f.state.Directory.Groups {
			report := &peerpb.LoadReport{}
			for _, namespace := range f.state.Directory.Namespaces {
				if rate := rates[namespace.Name]; namespace.Group == group.Name && rate > 0 {
					report.RequestsPerSecond += rate
					report.Namespaces = append(report.Namespaces, &peerpb.NamespaceLoad{Name: namespace.Name, RequestsPerSecond: rate})
				}
			}
			f.coordinator.ObserveLoad(group.Name, report, f.now)
		}
		f.runFor(time.Second)
	}
}

var unevenRates = map[string]uint32{"a": 300_000, "busy": 200_000}

func TestLastingImbalanceMovesANamespaceWithinItsRegion(t *testing.T) {
	f := newSharedNodeFixture(t)
	f.runUnderLoad(minImbalanceDuration-time.Second, unevenRates)
	f.runUnderLoad(2*time.Second, nil)
	f.runUnderLoad(minImbalanceDuration-time.Second, unevenRates)
	require.False(t, f.coordinator.HasPendingMove())

	f.runUnderLoad(3*time.Second, unevenRates)
	f.releaseOwnership("busy")
	f.runUnderLoad(20*testHoldDown, unevenRates)
	require.False(t, f.coordinator.HasPendingMove())
	require.Equal(t, []string{"a", "a2", "a2"}, []string{f.findNamespace("a").Group, f.findNamespace("busy").Group, f.findNamespace("busy").HomeGroup})
}

func TestAddedGroupTakesNamespacesThatHaveJustMoved(t *testing.T) {
	f := newSharedNodeFixture(t)
	f.config.Timing.FailbackHoldDown = time.Hour
	runUntilMove := func(rates map[string]uint32) {
		f.runUnderLoad(minImbalanceDuration+3*time.Second, rates)
		require.NotNil(t, f.findNamespace("busy").Move)
		f.releaseOwnership("busy")
	}
	runUntilMove(unevenRates)
	f.requireAdminSuccess(`create_namespace {name: "later" group: "a2"}`)
	rates := map[string]uint32{"a": 300_000, "busy": 200_000, "later": 300_000}

	f.config.FindNode("a").AdditionalGroups = []string{"a2", "a3"}
	f.requireAdminSuccess(`add_group {name: "a3" region: "a"}`)
	f.runFor(2 * promiseDuration)
	runUntilMove(rates)
	require.Equal(t, "a3", f.findNamespace("busy").Group)
}

func TestBalancingNeverLeavesTheRegion(t *testing.T) {
	f := newFixture(t)
	f.requireAdminSuccess(`create_namespace {name: "busy" group: "a"}`)
	f.runUnderLoad(minImbalanceDuration+3*time.Second, unevenRates)
	require.False(t, f.coordinator.HasPendingMove())
	start := &StartMoveCommand{Namespace: "busy", Epoch: f.findNamespace("busy").Epoch, DestinationGroup: "b", BalancesLoad: true}
	require.NotNil(t, f.commitAction(&Command_StartMove{start}))
}

func TestBalancingKeepsTheHomeOfAFailedOverNamespace(t *testing.T) {
	f := newSharedNodeFixture(t)
	f.requireAdminSuccess(`set_failover_regions {name: "b" failover_regions: ["a"]}`)
	f.stoppedGroups = []string{"b"}
	f.runFor(time.Minute)
	require.Equal(t, "a2", f.findNamespace("b").Group)
	start := &StartMoveCommand{Namespace: "b", Epoch: f.findNamespace("b").Epoch, DestinationGroup: "a", BalancesLoad: true}
	require.Nil(t, f.commitAction(&Command_StartMove{start}))
	f.releaseOwnership("b")
	require.Equal(t, []string{"a", "b"}, []string{f.findNamespace("b").Group, f.findNamespace("b").HomeGroup})
}

func TestNewNamespaceGoesToTheGroupWithTheLowestRate(t *testing.T) {
	f := newSharedNodeFixture(t)
	f.requireAdminSuccess(`create_namespace {name: "first" region: "a"}`)
	require.Equal(t, "a2", f.findNamespace("first").Group)
	f.runUnderLoad(time.Second, map[string]uint32{"first": 9000, "a": 100})
	f.requireAdminSuccess(`create_namespace {name: "second" region: "a"}`)
	require.Equal(t, "a", f.findNamespace("second").Group)
}

func TestSharedNodesAndLoadWaitForTheUpgrade(t *testing.T) {
	f := newSharedNodeFixture(t)
	f.state.Version = sharedNodeVersion - 1
	f.config.FindNode("b").AdditionalGroups = []string{"b2"}
	require.Contains(t, f.callAdmin(`add_group {name: "b2" region: "b"}`).Message, "once every node is upgraded")
	f.runUnderLoad(minImbalanceDuration+3*time.Second, unevenRates)
	require.False(t, f.coordinator.HasPendingMove())
}

func TestAcceptorsCountAMachineOnce(t *testing.T) {
	current := &meridianv1.Directory{Version: sharedNodeVersion}
	for index, nodes := range [][]string{{"1", "2", "3"}, {"1", "2", "3"}, {"3", "4", "5"}, {"4", "5", "6"}, {"7", "8", "9"}} {
		current.Groups = append(current.Groups, &meridianv1.Group{Name: fmt.Sprint(index), Region: "a", Members: &meridianv1.GroupMembers{Nodes: nodes}})
	}
	var nodes []string
	for _, acceptor := range selectAcceptors(current, "a") {
		nodes = append(nodes, acceptor.Node)
	}
	require.Equal(t, []string{"1", "2", "3", "4", "5", "6", "7", "8", "9"}, nodes)

	current.Groups[0].StartIndex = 50
	require.Equal(t, "1", selectAcceptors(current, "a")[0].Group, "the older group keeps its acceptors")
}

// createEvenNamespaces adds count namespaces to group a, and returns their equal rates.
func (f *fixture) createEvenNamespaces(count int) map[string]uint32 {
	rates := map[string]uint32{}
	for index := range count {
		rates[fmt.Sprint("n", index)] = 10_000
		f.requireAdminSuccess(fmt.Sprintf(`create_namespace {name: "n%d" group: "a"}`, index))
	}
	return rates
}

// completeMoves returns the number of pending moves.
func (f *fixture) completeMoves() (count int) {
	for _, namespace := range slices.Clone(f.state.Directory.Namespaces) {
		if namespace.Move != nil {
			f.releaseOwnership(namespace.Name)
			count++
		}
	}
	return count
}

func TestBalancingPausesASmallShareOfTheLoadAtATime(t *testing.T) {
	const namespaceCount = 80
	f := newSharedNodeFixture(t)
	rates, totalCount := f.createEvenNamespaces(namespaceCount), 0
	for range (minImbalanceDuration + fullRoundDuration/2 + 3*time.Second) / time.Second {
		f.runUnderLoad(time.Second, rates)
		count := f.completeMoves()
		require.LessOrEqual(t, count, int(namespaceCount*time.Second/fullRoundDuration))
		totalCount += count
	}
	require.InDelta(t, namespaceCount/2, totalCount, namespaceCount/evenGapDivisor/2)
}

func TestBalancingRoundSkipsObsoleteMoves(t *testing.T) {
	f := newSharedNodeFixture(t)
	rates := f.createEvenNamespaces(20)
	for !f.coordinator.HasPendingMove() {
		f.runUnderLoad(time.Second, rates)
	}
	f.completeMoves()
	for name := range rates {
		f.requireAdminSuccess(fmt.Sprintf(`move_namespace {name: %q group: "b"}`, name))
	}
	f.runFor(time.Second)
	f.completeMoves()
	for range fullRoundDuration / time.Second {
		f.runUnderLoad(time.Second, rates)
		require.False(t, f.coordinator.HasPendingMove())
	}
}
