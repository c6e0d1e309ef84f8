package regional

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/actor"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
	"github.com/cinderholt/meridian/internal/regional/grantarchive"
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

// The namespace is pinned, so that the replica needs no other region for its lease.
func TestStalledSecondaryLeavesNoGapInItsHistory(t *testing.T) {
	const batchCount, batchSize = 400, 400 // Their names have 78 MiB.
	n, serving := startViewTestNode(t)
	prefix := filepath.Join(t.TempDir(), "history")
	archive := grantarchive.New(prefix)
	t.Cleanup(func() { require.NoError(t, archive.Close()) })
	n.replica.SetGrantArchive(archive, func() time.Time { return time.Unix(1_800_000_000, int64(n.now)) })
	stalled := serving.CloneVT()
	stalled.Index++
	stalled.Namespaces[0].History = &meridianv1.HistorySettings{RetentionMs: 1e9, StartIndex: stalled.Index}
	stalled.Namespaces[0].Secondary = &meridianv1.Secondary{Group: "west", Id: 1}
	n.pushDirectory(stalled)

	var lastID uint64
	formatName := func(id uint64) string { return fmt.Sprintf("%0*d", protocol.MaxNameLength, id) }
	buildAcquire := func(sessionID uint64) *meridianv1.Request {
		lastID++
		return &meridianv1.Request{
			Id: lastID, Operation: meridianv1.Operation_OPERATION_ACQUIRE, SessionId: sessionID, Name: formatName(lastID), Attach: &meridianv1.Attach{TtlMs: 60_000},
		}
	}
	n.sendRequests(&peerpb.Batch{IsRemote: true, RegionId: uint32(protocol.GetRegionID("far"))}, buildAcquire(1))
	for range batchCount {
		requests := make([]*meridianv1.Request, batchSize)
		for index := range requests {
			requests[index] = buildAcquire(2)
		}
		n.sendRequests(&peerpb.Batch{}, requests...)
	}
	require.Equal(t, 1+batchCount*batchSize, n.replica.state.Tables()[0].LockCount())

	name := formatName(batchCount * batchSize * 7 / 8)
	n.sendRequests(&peerpb.Batch{Kind: peerpb.BatchKind_BATCH_KIND_READ}, &meridianv1.Request{
		Id: lastID + 1, Operation: meridianv1.Operation_OPERATION_LIST,
		List: &meridianv1.ListQuery{Kind: meridianv1.ListKind_LIST_KIND_HISTORY, History: &meridianv1.HistoryQuery{Name: name}},
	})
	for range time.Second / actor.TickInterval {
		n.runTick()
	}
	released := stalled.CloneVT()
	released.Index++
	released.Namespaces[0].Secondary = nil
	n.pushDirectory(released)

	segment, _, err := protocol.CutSegment(n.lastReply.Segments)
	require.NoError(t, err)
	item, _, err := protocol.CutItem(segment.Items)
	require.NoError(t, err)
	response := &meridianv1.Response{}
	require.NoError(t, response.UnmarshalVT(item))
	records := response.Page.GetHistory()
	require.Len(t, records, 2, response.Message)
	require.Equal(t, meridianv1.GapCause_GAP_CAUSE_NOT_ENABLED, records[0].GapCause)
	require.Equal(t, name, records[1].Name)

	n.pushDirectory(released)
	n.pushDirectory(released)
	require.NoDirExists(t, prefix+".waiting")
}
