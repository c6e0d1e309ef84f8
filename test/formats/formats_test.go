package formats

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/prototext"

	"github.com/cinderholt/meridian/internal/cli/backup"
	"github.com/cinderholt/meridian/internal/global/delegation"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/regional/lockstate/statepb"
)

const divergenceMessage = "the release gives another state for the entry {%v}; gate the new rule on a new format version"

func checkFixtures(t *testing.T, tier string, check func(*testing.T, *Transition)) {
	t.Parallel()
	paths, err := filepath.Glob("testdata/releases/*/" + tier + ".gz")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		t.Run(filepath.Base(filepath.Dir(path)), func(t *testing.T) {
			transitions, err := ReadFixture(path)
			require.NoError(t, err)
			require.NotEmpty(t, transitions)
			for _, transition := range transitions {
				check(t, transition)
			}
		})
	}
}

func formatRecords(t *testing.T, snapshot []byte) (text string) {
	for item, rest, err := protocol.CutItem(snapshot); err == nil; item, rest, err = protocol.CutItem(rest) {
		record := &statepb.Record{}
		require.NoError(t, record.UnmarshalVT(item))
		text += prototext.Format(record)
	}
	return text
}

func TestRegionalEntriesGiveTheReleasedStates(t *testing.T) {
	checkFixtures(t, "regional", func(t *testing.T, transition *Transition) {
		after, err := transition.ReplayRegional()
		require.NoError(t, err)
		if !bytes.Equal(transition.After, after) {
			entry := &statepb.Entry{}
			require.NoError(t, entry.UnmarshalVT(transition.Entry))
			require.Equal(t, formatRecords(t, transition.After), formatRecords(t, after), divergenceMessage, entry)
		}
		require.Equal(t, transition.After, after)
	})
}

func TestGlobalEntriesGiveTheReleasedStates(t *testing.T) {
	checkFixtures(t, "global", func(t *testing.T, transition *Transition) {
		after, err := transition.ReplayGlobal()
		require.NoError(t, err)
		if !bytes.Equal(transition.After, after) {
			command, err := delegation.DecodeCommand(transition.Entry)
			require.NoError(t, err)
			require.Equal(t, prototext.Format(decodeGlobalState(t, transition.After)), prototext.Format(decodeGlobalState(t, after)), divergenceMessage, command)
		}
		require.Equal(t, transition.After, after)
	})
}

func decodeGlobalState(t *testing.T, snapshot []byte) *delegation.State {
	state, err := delegation.DecodeState(snapshot)
	require.NoError(t, err)
	return state
}

var (
	creationTime  = regexp.MustCompile(`"created_at": "[^"]*"`)
	checksumField = regexp.MustCompile(`"sha256": "[^"]*",`)
)

// resetCreationTime also removes the checksum, which covers the time.
func resetCreationTime(file []byte) []byte {
	return creationTime.ReplaceAll(checksumField.ReplaceAll(file, nil), []byte(`"created_at": "2026-01-01T00:00:00Z"`))
}

func readClusterName(t *testing.T, backupPath string) string {
	file, err := os.ReadFile(backupPath)
	require.NoError(t, err)
	var fields struct{ Cluster string }
	require.NoError(t, json.Unmarshal(file, &fields))
	return fields.Cluster
}

func TestBackupsMatchTheReleasedFiles(t *testing.T) {
	path := filepath.Join(t.TempDir(), "backup.json")
	checkFixtures(t, "global", func(t *testing.T, transition *Transition) {
		released, expected := resetCreationTime(transition.Backup), decodeGlobalState(t, transition.After).Directory
		require.NoError(t, os.WriteFile(path, transition.Backup, 0o600))
		cluster := readClusterName(t, path)
		actual, err := backup.Read(path, cluster)
		require.NoError(t, err)
		require.True(t, expected.EqualVT(actual), "read {%v}, expected {%v}", actual, expected)

		require.NoError(t, backup.Write(path, cluster, expected))
		written, err := os.ReadFile(path)
		require.NoError(t, err)
		require.JSONEq(t, string(released), string(resetCreationTime(written)))
	})
}
