package backup

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

func TestWriteReplacesFileAndReadsBack(t *testing.T) {
	path := filepath.Join(t.TempDir(), "backup.json")
	require.NoError(t, os.WriteFile(path, []byte("previous"), 0o600))
	expected := &meridianv1.Directory{
		Index:      1<<63 + 1, // Not representable as a JSON number.
		Generation: 2,
		Voters:     []*meridianv1.Voter{{Node: "a", Region: "us-east"}},
		Namespaces: []*meridianv1.Namespace{{Name: "orders", Epoch: 7, Policy: meridianv1.Policy_POLICY_PINNED, Deleted: true}},
	}
	require.NoError(t, Write(path, "exchange", expected))

	actual, err := Read(path, "exchange")
	require.NoError(t, err)
	require.True(t, proto.Equal(expected, actual))
	entries, err := os.ReadDir(filepath.Dir(path))
	require.NoError(t, err)
	require.Len(t, entries, 1)
}

func TestReadRejectsInvalidFiles(t *testing.T) {
	for content, expected := range map[string]string{
		`{"format": "meridian-backup", "vers`:                               "invalid JSON",
		`{"format": "meridian-backup", "version": 1, "cluster": "staging"}`: `cluster ("staging")`,
		`{"version": 1}`: `format ("")`,
		`{"format": "meridian-backup", "version": 7}`:                                       "version (7) must be from 1 to 6",
		`{"format": "meridian-backup", "version": 1, "created_at": "2200-01-01T00:00:00Z"}`: "wall clock",
		`{"format": "meridian-backup", "version": 1}`:                                       "invalid directory",
		`{"format": "meridian-backup", "version": 1, "directory": {"typo": 1}}`:             "typo",
		`{"format": "meridian-backup", "version": 1, "directory": {}}`:                      "no voters",
	} {
		path := filepath.Join(t.TempDir(), "backup.json")
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		_, err := Read(path, "exchange")
		require.ErrorContains(t, err, expected)
	}
}

func TestNoFlippedBitChangesTheDirectory(t *testing.T) {
	path := filepath.Join(t.TempDir(), "backup.json")
	expected := &meridianv1.Directory{TokenLimit: 1 << 60, Voters: []*meridianv1.Voter{{Node: "a"}}, Namespaces: []*meridianv1.Namespace{{Name: "orders"}}}
	require.NoError(t, Write(path, "exchange", expected))
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	for bit := range 8 * len(data) {
		damaged := bytes.Clone(data)
		damaged[bit/8] ^= 1 << (bit % 8)
		if actual, err := decodeDocument(damaged, "exchange"); err == nil {
			require.True(t, proto.Equal(expected, actual), "accepted %s", damaged)
		}
	}

	_, err = decodeDocument(bytes.Replace(data, []byte("sha256"), []byte("sha257"), 1), "exchange")
	require.ErrorContains(t, err, "damaged")
	_, err = decodeDocument(bytes.ReplaceAll(data, []byte("\n"), []byte("\r\n")), "exchange")
	require.NoError(t, err)
}

func TestWriteRejectsADirectoryOfALaterRelease(t *testing.T) {
	path := filepath.Join(t.TempDir(), "backup.json")
	require.ErrorContains(t, Write(path, "prod", &meridianv1.Directory{Version: latestVersion + 1}), "use the command line of the servers' release")
	require.NoFileExists(t, path)
}

func TestReadDetectsTheFileOfAnOutdatedCommandLine(t *testing.T) {
	path := filepath.Join(t.TempDir(), "backup.json")
	isIncomplete := func(version uint32, addresses ...*meridianv1.PeerAddress) bool {
		require.NoError(t, Write(path, "prod", &meridianv1.Directory{Version: version, Voters: []*meridianv1.Voter{{Node: "a"}}}, addresses...))
		content, err := ReadContent(path, "prod")
		require.NoError(t, err)
		return content.LacksSettings()
	}
	require.True(t, isIncomplete(5))
	require.False(t, isIncomplete(5, &meridianv1.PeerAddress{Node: "a", Address: "a:1"}))
	require.False(t, isIncomplete(4))
}
