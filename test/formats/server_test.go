package formats

import (
	"archive/zip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/encoding/prototext"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/actor/actortest"
	"github.com/cinderholt/meridian/internal/cli/backup"
	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/consensus/replication"
	"github.com/cinderholt/meridian/internal/global"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/platform/vfs"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
	"github.com/cinderholt/meridian/internal/regional"
	"github.com/cinderholt/meridian/internal/regional/lockstate"
)

// recordedNode is the environment of the node whose files record-server.sh has saved.
type recordedNode struct {
	*actortest.Environment
	fixtureDirectory string
}

func (recordedNode) WallTime() time.Time { return time.Now() }

func checkServerFixtures(t *testing.T, check func(*testing.T, recordedNode)) {
	t.Setenv("RUNTIME_DIRECTORY", t.TempDir()) // It receives the markers.
	paths, err := filepath.Glob("testdata/releases/*/server.zip")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		t.Run(filepath.Base(filepath.Dir(path)), func(t *testing.T) {
			archive, err := zip.OpenReader(path)
			require.NoError(t, err)
			defer archive.Close()
			fixtureDirectory := t.TempDir()
			require.NoError(t, os.CopyFS(fixtureDirectory, archive))
			cfg, err := config.Load(filepath.Join(fixtureDirectory, "meridian.toml"))
			require.NoError(t, err)
			check(t, recordedNode{actortest.NewEnvironment("a1", cfg, new(clock.Instant(1)), actortest.NewRandom()), fixtureDirectory})
		})
	}
}

// pageRecorder is the lockstate.Output of one listing.
type pageRecorder struct {
	lockstate.Output
	page *meridianv1.ListPage
}

func (r *pageRecorder) SendResponse(_ lockstate.Route, response *meridianv1.Response) {
	r.page = response.Page.CloneVT()
}

func (*pageRecorder) CompleteBatch(lockstate.GatewayID, uint64) {}

func listTable(state *lockstate.State, namespace string, kind meridianv1.ListKind) *meridianv1.ListPage {
	var recorder pageRecorder
	context := &lockstate.Context{Region: "a", Output: &recorder, GetGatewayID: func(string) lockstate.GatewayID { return 1 }}
	for policy := range context.LeaseMilliseconds {
		context.LeaseMilliseconds[policy] = 1
	}
	request := &meridianv1.Request{Id: 1, Operation: meridianv1.Operation_OPERATION_LIST, Namespace: namespace, List: &meridianv1.ListQuery{Kind: kind}}
	state.AnswerReads(context, &peerpb.Batch{Segments: protocol.AppendSegment(nil, protocol.Segment{Items: protocol.AppendItem(nil, request)})})
	return recorder.page
}

func formatItems(page *meridianv1.ListPage) (items []string) {
	for _, lock := range page.GetLocks() {
		items = append(items, lock.String())
	}
	for _, waiter := range page.GetWaiters() {
		items = append(items, waiter.String())
	}
	for _, session := range page.GetSessions() {
		session.ExpiresInMs = 0    // It is not stored.
		session.RequestedTtlMs = 0 // No recorded listing has it.
		items = append(items, session.String())
	}
	return items
}

func TestReplicaOpensTheReleasedDataDirectory(t *testing.T) {
	checkServerFixtures(t, func(t *testing.T, node recordedNode) {
		replica, err := regional.Open(node, "a", vfs.OS, replication.Tuning{})
		require.NoError(t, err)
		defer replica.Member().Close()
		replica.Flush()
		var decoder lockstate.SnapshotDecoder
		require.NoError(t, replica.CaptureSnapshot()(&decoder))
		state, err := decoder.FinishState(0)
		require.NoError(t, err)

		listingPaths, err := filepath.Glob(filepath.Join(node.fixtureDirectory, "listings/*"))
		require.NoError(t, err)
		require.NotEmpty(t, listingPaths)
		for _, path := range listingPaths {
			listing, err := os.ReadFile(path)
			require.NoError(t, err)
			expected := &meridianv1.ListPage{}
			require.NoError(t, protojson.Unmarshal(listing, expected))
			require.NotZero(t, expected.SizeVT())
			namespace, kind, _ := strings.Cut(filepath.Base(path), ".")
			actual := listTable(state, namespace, meridianv1.ListKind(meridianv1.ListKind_value[kind]))
			require.ElementsMatch(t, formatItems(expected), formatItems(actual), "%s of namespace %s", kind, namespace)
		}
	})
}

func TestVoterOpensTheReleasedDataDirectoryAndBackup(t *testing.T) {
	checkServerFixtures(t, func(t *testing.T, node recordedNode) {
		voter, err := global.Open(node, vfs.OS, replication.Tuning{})
		require.NoError(t, err)
		defer voter.Member().Close()
		voter.Flush()
		backupPath := filepath.Join(node.fixtureDirectory, "backup.json")
		expected, err := backup.Read(backupPath, readClusterName(t, backupPath))
		require.NoError(t, err)

		// The namespace "last" was created after the backup.
		actual := voter.Directory().CloneVT()
		require.GreaterOrEqual(t, actual.GetIndex(), expected.Index)
		actual.Index = expected.Index
		actual.Namespaces = slices.DeleteFunc(actual.Namespaces, func(namespace *meridianv1.Namespace) bool { return namespace.Name == "last" })
		require.Equal(t, prototext.Format(expected), prototext.Format(actual))
	})
}
