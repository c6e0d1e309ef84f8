package delegation

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/protocol"
)

// pruneNamespace deletes the namespace a, and as many others as it takes to prune its tombstone.
func (f *fixture) pruneNamespace() {
	deleteNamespace := func(name string) {
		f.requireAdminSuccess(fmt.Sprintf(`delete_namespace {name: %q force: true}`, name))
		f.releaseOwnership(name)
	}
	deleteNamespace("a")
	for index := range maxTombstoneCount {
		name := fmt.Sprint("deleted", index)
		f.requireAdminSuccess(fmt.Sprintf(`create_namespace {name: %q region: "a"}`, name))
		deleteNamespace(name)
	}
}

// hasPredecessor reports whether the first table of a namespace called name would await unknown minimum holds.
func (f *fixture) hasPredecessor(name string) bool {
	previous := f.state
	defer func() { f.state = previous }()
	command, rejection := f.newAdminCommand(fmt.Sprintf(`create_namespace {name: %q region: "a"}`, name))
	require.Nil(f.t, rejection)
	f.state = previous.Apply(f.index+1, command).State
	return f.findNamespace(name).Epoch > f.findNamespace(name).InitialEpoch+1
}

func TestPrunedNameHasAPredecessorUntilItsHoldsHaveEnded(t *testing.T) {
	f := newFixture(t)
	f.pruneNamespace()
	require.False(t, f.hasPredecessor("new"))
	require.True(t, f.hasPredecessor("deleted7"))

	const step = pruningPeriod / 20
	require.Nil(t, f.commitAction(&Command_EndPruningPeriod{0})) // The first period may end at once.
	require.NotNil(t, f.commitAction(&Command_EndPruningPeriod{0}))
	prunedAt := f.now
	for f.hasPredecessor("a") {
		require.Less(t, f.now.Sub(prunedAt), 2*protocol.MaxMinHold)
		f.now = f.now.Add(step)
		for _, command := range f.planCommands() {
			if _, endsPeriod := command.Action.(*Command_EndPruningPeriod); endsPeriod {
				require.Nil(t, f.commitAction(command.Action))
			}
		}
	}
	require.GreaterOrEqual(t, f.now.Sub(prunedAt), testDrift.AddMargin(protocol.MaxMinHold))
	require.Empty(t, f.state.PrunedNames)
}

func TestEveryNameHasAPredecessorAfterAnUpgradeWithPrunedTombstones(t *testing.T) {
	f := newFixture(t)
	f.state.Version = prunedNamesVersion - 1
	f.pruneNamespace()
	require.Empty(t, f.state.PrunedNames)
	require.True(t, f.hasPredecessor("new"))
	require.Nil(t, f.commitAction(&Command_Upgrade{prunedNamesVersion}))
	require.True(t, f.hasPredecessor("a"))
}

func TestNamesBeyondTheLimitMakeThePrunedOnesIncomplete(t *testing.T) {
	state := &transition{State: &State{Version: prunedNamesVersion, PrunedNames: []*PrunedNames{{Hashes: make([]uint64, maxPrunedNameCount)}}}}
	require.False(t, state.mayHavePrunedName("a"))
	state.recordPrunedName("a")
	require.True(t, state.mayHavePrunedName("a"))
	require.Len(t, state.PrunedNames[0].Hashes, maxPrunedNameCount)
}
