package lockstate

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/regional/lockstate/statepb"
)

// Release 0.1.0 wrote both files. The log has length-prefixed entries, with fields
// unknown to that release: single_use, also with a wrong wire type, and the
// used_acquire_ids of an imported session.
func TestVersion1LogReplaysToTheSameSnapshot(t *testing.T) {
	log, err := os.ReadFile("testdata/log-v1")
	require.NoError(t, err)
	expected, err := os.ReadFile("testdata/snapshot-after-log-v1")
	require.NoError(t, err)
	f := newFixture(t)
	f.state, err = Restore([]byte("\x0a\x06\x0a\x04\x08\x01\x12\x00"), f.context.Now) // What its init wrote.
	require.NoError(t, err)
	for len(log) > 0 {
		entry, size := protowire.ConsumeBytes(log)
		require.NoError(t, f.state.Apply(f.context, entry))
		log = log[size:]
	}
	require.Equal(t, expected, encodeSnapshot(t, f.state))
}

func TestSingleUseStartsAtTheUpgradeEntry(t *testing.T) {
	f := newFixture(t)
	f.setVersion(1)
	require.Equal(t, statusOK, f.cancelSingleUse(7))
	require.NoError(t, f.state.Apply(f.context, EncodeUpgradeEntry(1)))
	var err error
	f.state, err = Restore(encodeSnapshot(t, f.state), f.context.Now)
	require.NoError(t, err)
	require.EqualValues(t, LatestVersion, f.state.Version())
	require.Equal(t, statusOK, f.cycleSingleUse(7))
	require.Equal(t, statusNotHeld, f.cycleSingleUse(7))
}

func TestEntryOfAnotherVersionIsRejected(t *testing.T) {
	for _, test := range []struct {
		stateVersion uint32
		entry        *statepb.Entry
		expected     string
	}{
		{1, &statepb.Entry{Version: 2}, "the state has version 1"},
		{2, &statepb.Entry{Version: 1}, "the state has version 2"},
		{2, &statepb.Entry{Version: 99, PreviousVersion: 2}, "format version is 99"},
	} {
		state := New()
		state.version = test.stateVersion
		require.ErrorContains(t, state.Apply(&Context{}, protocol.Marshal(test.entry)), test.expected)
	}
}
