package cli

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/cli/backup"
	"github.com/cinderholt/meridian/internal/config"
)

// initFixture is the only node, east-1, of a cluster called exchange. It is a voter and a replica.
type initFixture struct {
	t         *testing.T
	directory string
}

func newInitFixture(t *testing.T, generation int) initFixture {
	f := initFixture{t, t.TempDir()}
	require.NoError(t, os.WriteFile(filepath.Join(f.directory, "meridian.toml"), fmt.Appendf(nil, `cluster = "exchange"
generation = %d
[tls]
directory = "certs"
[[node]]
name = "east-1"
region = "east"
group = "east"
voter = true
peer_address = "127.0.0.1:7400"
client_address = "127.0.0.1:7401"
data_directory = "data"
`, generation), 0o600))
	return f
}

func (f initFixture) runInit(expectedCode int, flags ...string) string {
	f.t.Helper()
	return startCommand(f.t, nil, append([]string{"init", "--config", filepath.Join(f.directory, "meridian.toml"), "--node", "east-1"}, flags...)...).requireExit(expectedCode)
}

// writeBackup adds the voter east-1 to saved, and returns the flag that selects the file.
func (f initFixture) writeBackup(cluster string, saved *meridianv1.Directory) string {
	path := filepath.Join(f.directory, "backup")
	saved.Voters = append(saved.Voters, &meridianv1.Voter{Node: "east-1", Region: "east"})
	require.NoError(f.t, backup.Write(path, cluster, saved))
	return "--from-backup=" + path
}

func TestInitRejectsOmittedMembersUnlessDestroyed(t *testing.T) {
	f := newInitFixture(t, 0)
	backupFlag := f.writeBackup("exchange", &meridianv1.Directory{
		Voters: []*meridianv1.Voter{{Node: "old-voter"}, {Node: "attested-voter", Destroyed: true}},
		Groups: []*meridianv1.Group{
			{Name: "east", Region: "east", Members: &meridianv1.GroupMembers{Nodes: []string{"east-1", "east-2"}}, Founders: []string{"east-3"}},
			{Name: "west", Region: "west", Members: &meridianv1.GroupMembers{Nodes: []string{"west-1"}}},
		},
	})
	require.Contains(t, f.runInit(exitFailure, backupFlag), "--destroyed east-2,east-3,old-voter\n")
	require.Contains(t, f.runInit(exitFailure, backupFlag, "--destroyed", "east-2,east-3"), "--destroyed old-voter\n")
	require.Contains(t, f.runInit(exitUsage, backupFlag, "--destroyed", "east-1,east-2,east-3,old-voter"), `"east-1"`)
	require.Contains(t, f.runInit(exitUsage, backupFlag, "--destroyed", "east-2,east-3,old-voter"), "--destroyed east-2=HOST:PORT")

	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	address := listener.Addr().String()
	// The restored node east-1 has taken the address of east-2.
	flags := []string{backupFlag, "--destroyed", "east-2=127.0.0.1:7400,east-3=" + address, "--destroyed"}
	require.Contains(t, f.runInit(exitFailure, append(flags, "old-voter="+address)...), "accepts connections")
	require.NoError(t, listener.Close())
	require.Contains(t, f.runInit(exitUsage, append(flags, "old-voter=host")...), "must be HOST:PORT")
	require.Contains(t, f.runInit(exitFailure, append(flags, "old-voter=127.0.0.1:99999")...), "was not contacted")
	f.runInit(0, append(flags, "old-voter="+address)...)
}

func TestInitRejectsInvalidRestoreFlags(t *testing.T) {
	f := newInitFixture(t, 0)
	require.Contains(t, f.runInit(exitFailure, f.writeBackup("staging", &meridianv1.Directory{})), `cluster ("staging")`)
	require.Contains(t, f.runInit(exitUsage, "--from-backup", ""), "must name a file")
	require.Contains(t, f.runInit(exitUsage, "--destroyed", "east-2"), "requires --from-backup")
	require.Contains(t, f.runInit(exitUsage, "--token-floor=-1"), "must be from 0")
	require.Contains(t, f.runInit(exitUsage, "--token-floor=9223372036854775807"), "must be from 0")
	require.Contains(t, f.runInit(exitUsage, "--first-cluster", "--token-floor=0"), "first-cluster")
	f.runInit(0)
}

func TestInitOfHighGenerationRequiresTokenFloor(t *testing.T) {
	f := newInitFixture(t, 47)
	require.Contains(t, f.runInit(exitFailure), "--token-floor")
	f.runInit(0, "--token-floor=0")

	f = newInitFixture(t, 0)
	require.Contains(t, f.runInit(exitFailure, f.writeBackup("exchange", &meridianv1.Directory{Generation: 32})), "--token-floor")
	f.runInit(0, f.writeBackup("exchange", &meridianv1.Directory{Generation: 31}))
}

func TestBackupOfTokensAheadOfTheClockRequiresTokenFloor(t *testing.T) {
	// The clock has since passed the backup's limit, but later ranges may still be ahead of it.
	createdAt := time.Now().Add(-time.Hour)
	for lead, expectedCode := range map[time.Duration]int{37 * time.Second: 0, 59 * time.Minute: exitFailure, 24 * time.Hour: exitFailure} {
		f := newInitFixture(t, 0)
		path := filepath.Join(f.directory, "backup")
		require.NoError(t, os.WriteFile(path, fmt.Appendf(nil, `{"format": "meridian-backup", "version": 3, "created_at": %q,
			"directory": {"voters": [{"node": "east-1", "region": "east"}], "token_limit": "%d"}}`, createdAt.Format(time.RFC3339), createdAt.Add(lead).UnixNano()), 0o600))
		if output := f.runInit(expectedCode, "--from-backup", path); expectedCode != 0 {
			require.Contains(t, output, "--token-floor")
			f.runInit(0, "--from-backup", path, "--token-floor", fmt.Sprint(createdAt.Add(2*lead).UnixNano()))
		}
	}
}

func TestBackupDuringARecoveryWithAHighFloorRequiresTokenFloor(t *testing.T) {
	for lead, expectedCode := range map[time.Duration]int{0: 0, 24 * time.Hour: exitFailure} {
		f := newInitFixture(t, 0)
		f.runInit(expectedCode, f.writeBackup("exchange", &meridianv1.Directory{Recovery: &meridianv1.Recovery{TokenFloor: time.Now().Add(lead).UnixNano()}}))
	}
}

func TestRejectedInitFormatsNoStore(t *testing.T) {
	for emptyStore, existingStore := range map[string]string{"global": "regional", "regional": "global"} {
		f := newInitFixture(t, 0)
		f.runInit(0)
		require.NoError(t, os.RemoveAll(filepath.Join(f.directory, "data", emptyStore)))
		require.Contains(t, f.runInit(exitFailure), existingStore+" is already initialized")
		require.NoError(t, os.RemoveAll(filepath.Join(f.directory, "data", existingStore)))
		f.runInit(0)
	}
}

func TestInitOfAnUnknownNodeGivesNoAdviceOnClusters(t *testing.T) {
	require.NotContains(t, newInitFixture(t, 0).runInit(exitFailure, "--first-cluster", "--node=mistyped"), "--first-cluster")
}

func TestMistypedGroupIsRejected(t *testing.T) {
	runInit := func(expectedCode int, groups ...string) string {
		f, text := initFixture{t, t.TempDir()}, "cluster = 'exchange'\n[tls]\ndirectory = 'certs'\n"
		for index, group := range groups {
			text += fmt.Sprintf("[[node]]\nname = 'east-%d'\nregion = 'east'\ngroup = %q\nvoter = true\npeer_address = '127.0.0.1:%[1]d'\n"+
				"data_directory = 'data'\nclient_address = ':7401'\n", index+1, group)
		}
		require.NoError(t, os.WriteFile(filepath.Join(f.directory, "meridian.toml"), []byte(text), 0o600))
		return f.runInit(expectedCode, "--first-cluster")
	}
	require.Contains(t, runInit(exitFailure, "east", "east", "esat"), `group "esat" has only the replica east-3`)
	require.Contains(t, runInit(exitFailure, "esat", "east", "east", "east", "east"), `group "esat" has only the replica east-1`)
}

func TestGroupsOfEqualSizesAndOtherRegionsAreAccepted(t *testing.T) {
	require.NoError(t, checkGroupSizes(&config.Config{Nodes: []config.Node{
		{Name: "a", Region: "east", Group: "east"}, {Name: "b", Region: "east", Group: "east"},
		{Name: "c", Region: "west", Group: "west-1"}, {Name: "d", Region: "west", Group: "west-2"},
	}}))
}
