package regional

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/actor"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
	"github.com/cinderholt/meridian/internal/regional/grantarchive"
	"github.com/cinderholt/meridian/internal/regional/grantlog"
)

// sendRequests gives the replica one batch for the namespace vault, and then a tick.
func (n *viewTestNode) sendRequests(batch *peerpb.Batch, requests ...*meridianv1.Request) {
	var items []byte
	for _, request := range requests {
		request.Namespace = "vault"
		items = protocol.AppendItem(items, request)
	}
	batch.Id, batch.Gateway = requests[0].Id, testGateway
	batch.Segments = protocol.AppendSegment(nil, protocol.Segment{Connection: 1, Identity: 1, Items: items})
	n.postEvent("a", func(r *Replica) {
		r.Receive(&peerpb.Envelope{From: testGateway, Body: &peerpb.Envelope_Batch{Batch: batch}})
	})
	n.runTick()
}

func (n *viewTestNode) runTick() {
	n.now = n.now.Add(actor.TickInterval)
	for n.postEvent("a", (*Replica).Tick); len(n.events) > 0; n.events = n.events[1:] {
		n.events[0]()
	}
}

// stalledHistoryNode owns the namespace vault, whose secondary lacks a remote grant. The namespace is
// pinned, so that the replica needs no other region for its lease.
type stalledHistoryNode struct {
	*viewTestNode
	stalled       *meridianv1.Directory
	archivePrefix string
	lastRequestID uint64
}

const acquireBatchSize = 400

func startStalledHistoryNode(t *testing.T) *stalledHistoryNode {
	node, serving := startViewTestNode(t)
	n := &stalledHistoryNode{viewTestNode: node, stalled: serving.CloneVT(), archivePrefix: filepath.Join(t.TempDir(), "history")}
	archive := grantarchive.New(n.archivePrefix)
	t.Cleanup(func() { require.NoError(t, archive.Close()) })
	n.replica.SetGrantArchive(archive, n.readWallClock)
	n.stalled.Index++
	n.stalled.Namespaces[0].History = &meridianv1.HistorySettings{RetentionMs: 1e9, StartIndex: n.stalled.Index}
	n.stalled.Namespaces[0].Secondary = &meridianv1.Secondary{Group: "west", Id: 1}
	n.pushDirectory(n.stalled)
	n.sendRequests(&peerpb.Batch{IsRemote: true, RegionId: uint32(protocol.GetRegionID("far"))}, n.buildAcquire(1))
	return n
}

func (n *stalledHistoryNode) readWallClock() time.Time { return time.Unix(1_800_000_000, int64(n.now)) }

func formatLongName(requestID uint64) string {
	return fmt.Sprintf("%0*d", protocol.MaxNameLength, requestID)
}

func (n *stalledHistoryNode) buildAcquire(sessionID uint64) *meridianv1.Request {
	n.lastRequestID++
	return &meridianv1.Request{
		Id: n.lastRequestID, Operation: meridianv1.Operation_OPERATION_ACQUIRE, SessionId: sessionID, Name: formatLongName(n.lastRequestID),
		Attach: &meridianv1.Attach{TtlMs: 60_000},
	}
}

func (n *stalledHistoryNode) acquireLocalLocks(t *testing.T, batchCount int) {
	for range batchCount {
		requests := make([]*meridianv1.Request, acquireBatchSize)
		for index := range requests {
			requests[index] = n.buildAcquire(2)
		}
		n.sendRequests(&peerpb.Batch{}, requests...)
	}
	require.Equal(t, 1+batchCount*acquireBatchSize, n.replica.state.Tables()[0].LockCount())
}

func (n *stalledHistoryNode) sendHistoryQuery(query *meridianv1.HistoryQuery) {
	n.lastRequestID++
	n.sendRequests(&peerpb.Batch{Kind: peerpb.BatchKind_BATCH_KIND_READ}, &meridianv1.Request{
		Id: n.lastRequestID, Operation: meridianv1.Operation_OPERATION_LIST,
		List: &meridianv1.ListQuery{Kind: meridianv1.ListKind_LIST_KIND_HISTORY, History: query},
	})
}

func (n *stalledHistoryNode) runTicks(duration time.Duration) {
	for range duration / actor.TickInterval {
		n.runTick()
	}
}

// removeSecondary makes the blocks final, and returns the directory that it has pushed.
func (n *stalledHistoryNode) removeSecondary() *meridianv1.Directory {
	released := n.stalled.CloneVT()
	released.Index++
	released.Namespaces[0].Secondary = nil
	n.pushDirectory(released)
	return released
}

func (n *stalledHistoryNode) decodeLastResponse(t *testing.T) *meridianv1.Response {
	segment, _, err := protocol.CutSegment(n.lastReply.Segments)
	require.NoError(t, err)
	item, _, err := protocol.CutItem(segment.Items)
	require.NoError(t, err)
	response := &meridianv1.Response{}
	require.NoError(t, response.UnmarshalVT(item))
	return response
}

func TestStalledSecondaryLeavesNoGapInItsHistory(t *testing.T) {
	const batchCount = 400 // Their names have 78 MiB.
	n := startStalledHistoryNode(t)
	n.acquireLocalLocks(t, batchCount)
	name := formatLongName(batchCount * acquireBatchSize * 7 / 8)
	n.sendHistoryQuery(&meridianv1.HistoryQuery{Name: name})
	n.runTicks(time.Second)
	released := n.removeSecondary()

	response := n.decodeLastResponse(t)
	records := response.Page.GetHistory()
	require.Len(t, records, 2, response.Message)
	require.Equal(t, meridianv1.GapCause_GAP_CAUSE_NOT_ENABLED, records[0].GapCause)
	require.Equal(t, name, records[1].Name)

	n.pushDirectory(released)
	n.pushDirectory(released)
	require.NoDirExists(t, n.archivePrefix+".waiting")
}

func TestGrantFromALostSpillIsListedWhileItIsHeld(t *testing.T) {
	n := startStalledHistoryNode(t)
	n.acquireLocalLocks(t, 100)
	n.runTicks(2 * time.Second)
	paths, err := filepath.Glob(filepath.Join(n.archivePrefix+".waiting", "[12]-*"))
	require.NoError(t, err)
	require.Len(t, paths, 2)
	require.NoError(t, errors.Join(os.Remove(paths[0]), os.Remove(paths[1])))

	// The first query arrives before the replica knows of the loss.
	query := &meridianv1.HistoryQuery{Name: formatLongName(2), SinceUs: n.readWallClock().UnixMicro()}
	n.sendHistoryQuery(query)
	n.removeSecondary()
	n.runTicks(4 * time.Second)
	require.Equal(t, meridianv1.Status_STATUS_RETRY, n.decodeLastResponse(t).Status)
	n.sendHistoryQuery(query)
	n.runTicks(time.Second)

	records := n.decodeLastResponse(t).Page.GetHistory()
	require.Len(t, records, 1)
	require.Equal(t, query.Name, records[0].Name)
	require.Equal(t, meridianv1.EndCause_END_CAUSE_UNSPECIFIED, records[0].EndCause)
}

// limitingArchive makes the limits due during each job that stores a spill.
type limitingArchive struct {
	grantlog.Archive
	history *grantHistory
	limits  *grantlog.Limits
}

func (a limitingArchive) TakeSpill(write *grantlog.Write) error {
	a.history.limits = a.limits
	return a.Archive.TakeSpill(write)
}

func TestSizeLimitDeletesNoRangeAheadOfItsSpills(t *testing.T) {
	const batchCount = 110 // The last blocks stay in memory.
	n := startStalledHistoryNode(t)
	n.acquireLocalLocks(t, batchCount)
	n.runTicks(2 * time.Second)
	n.replica.grants.archive = limitingArchive{n.replica.grants.archive, &n.replica.grants, &grantlog.Limits{
		FindSettings: func(grantlog.HistoryID) *meridianv1.HistorySettings { return &meridianv1.HistorySettings{MaxSize: 1} },
	}}
	n.removeSecondary()
	n.runTicks(4 * time.Second)

	for requestID := uint64(2); requestID < batchCount*acquireBatchSize; requestID += 25 * acquireBatchSize {
		n.sendHistoryQuery(&meridianv1.HistoryQuery{Name: formatLongName(requestID), SinceUs: n.readWallClock().UnixMicro()})
		records := n.decodeLastResponse(t).Page.GetHistory()
		require.Len(t, records, 1, "the grant of request %d", requestID)
		require.Equal(t, formatLongName(requestID), records[0].Name)
	}
}
