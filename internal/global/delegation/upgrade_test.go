package delegation

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/cinderholt/meridian/internal/directory"
)

// readFixture returns a file that the last release with format version 1 wrote.
func readFixture(t *testing.T, name string) []byte {
	data, err := os.ReadFile(filepath.Join("testdata", name))
	require.NoError(t, err)
	return data
}

func readFixtureState(t *testing.T, name string) *State {
	state, err := DecodeState(readFixture(t, name))
	require.NoError(t, err)
	return state
}

// Voters of both releases apply one log during a rolling upgrade.
func TestVersion1LogGivesTheReleasedState(t *testing.T) {
	state, log := readFixtureState(t, "snapshot-v1"), bytes.NewReader(readFixture(t, "log-v1"))
	for index := uint64(initialIndex + 1); log.Len() > 0; index++ {
		command := &Command{}
		require.NoError(t, protodelim.UnmarshalFrom(log, command))
		state = state.Apply(index, command).State
	}
	encoded, err := EncodeState(state)
	require.NoError(t, err)
	require.Equal(t, readFixture(t, "snapshot-after-log-v1"), encoded)
}

func TestUpgradeRaisesTheVersionOnce(t *testing.T) {
	state, upgrade := readFixtureState(t, "snapshot-after-log-v1"), &Command{Action: &Command_Upgrade{Upgrade: 2}}
	upgraded := state.Apply(state.Directory.Index+1, upgrade).State
	require.EqualValues(t, 2, upgraded.Version)
	require.NotNil(t, upgraded.Apply(upgraded.Directory.Index+1, upgrade).Rejection)

	unknown, err := upgraded.EncodeCommand(&Command{Action: &Command_Upgrade{Upgrade: directory.LatestVersion + 1}})
	require.NoError(t, err)
	_, err = DecodeCommand(unknown)
	require.ErrorContains(t, err, fmt.Sprint("version is ", directory.LatestVersion+1))
}

func TestUpgradeVerifiesTheHistoryOfVersion1(t *testing.T) {
	image := readFixtureState(t, "snapshot-after-log-v1")
	lost := directory.GetPosition(image.Directory)
	lost.Index++
	state := image.Apply(image.Directory.Index+2, &Command{Action: &Command_Upgrade{Upgrade: 2}}).State
	state = state.Apply(image.Directory.Index+3, &Command{Action: &Command_StartTerm{&StartTermCommand{Term: 2, BranchId: 7}}}).State
	require.EqualValues(t, 2, state.Directory.Version)
	require.True(t, state.IsFrozen())
	require.True(t, directory.Lacks(state.Directory, lost))
}

func TestUpgradeFromVersion2NeedsNoNewTermAndNoRound(t *testing.T) {
	f := newFixture(t)
	f.state.Version, f.state.Directory.Version = 2, 2
	require.Nil(t, f.commitAction(&Command_Upgrade{Upgrade: 3}))
	require.EqualValues(t, 3, f.state.Directory.Version)
	require.Nil(t, f.commitAction(&Command_StartTerm{&StartTermCommand{Term: 99, BranchId: 99}}))
	require.Nil(t, f.state.Directory.Recovery)
}
