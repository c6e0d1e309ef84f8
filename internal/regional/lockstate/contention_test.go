package lockstate

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol"
)

func (f *fixture) queryContention(cursor, pageToken string) *meridianv1.Response {
	return f.read(&meridianv1.Request{Operation: meridianv1.Operation_OPERATION_LIST, List: &meridianv1.ListQuery{
		Kind: meridianv1.ListKind_LIST_KIND_CONTENTION, PageToken: pageToken, Contention: &meridianv1.ContentionQuery{Cursor: cursor},
	}})
}

func TestContentionReportCoversTheIntervalBetweenQueries(t *testing.T) {
	f := newFixture(t)
	f.isRemote, f.gatewayRegion = true, 7
	f.acquire(9, "earlier")
	cursor := f.queryContention("", "").Page.Contention.Cursor

	f.acquire(1, "a")
	f.context.Now = f.context.Now.Add(2 * time.Millisecond)
	require.Equal(t, statusQueued, f.acquire(2, "a").Status)
	require.Equal(t, statusLocked, f.write(buildAcquire(3, false, "a", "free")).Status)
	f.context.Now = f.context.Now.Add(3 * time.Millisecond)
	f.releaseHolder("a")
	require.Equal(t, statusQueued, f.acquire(4, "a").Status)
	f.context.Now = f.context.Now.Add(time.Millisecond)

	report := f.queryContention(cursor, "").Page.Contention
	require.EqualValues(t, 6000, report.IntervalUs)
	require.EqualExportedValues(t, []*meridianv1.LockContention{{
		Name: "a", GrantCount: 2, RejectionCount: 1, WaiterCount: 1,
		WaitCount: 1, TotalWaitUs: 3000, MaxWaitUs: 3000, HoldCount: 1, TotalHoldUs: 5000, MaxHoldUs: 5000,
	}}, report.Locks)
	require.EqualExportedValues(t, []*meridianv1.TrafficSource{{Region: "region-7", GrantCount: 2, RejectionCount: 1}}, report.Sources)

	f.context.Now = f.context.Now.Add(time.Millisecond)
	require.Empty(t, f.queryContention(report.Cursor, "").Page.Contention.Sources)
	require.Len(t, f.queryContention(cursor, "").Page.Contention.Sources, 1, "another caller's query does not reset the counts")
}

func TestContentionReportFindsAStalledQueueOnALaterPage(t *testing.T) {
	const namesPerAcquisition = 16
	f := newFixture(t)
	for index := range uint64(protocol.MaxScannedRecords / namesPerAcquisition) {
		var names []string
		for offset := range namesPerAcquisition {
			names = append(names, fmt.Sprint("short/", index, "/", offset))
		}
		for _, sessionID := range []uint64{100 + index/16, 1000 + index/16} {
			request := buildAcquire(sessionID, true, names...)
			f.state.executeBatch(f.context, f.buildBatch(request), true) // f.write would check the invariants each time.
		}
	}
	for sessionID := range uint64(6) {
		f.acquire(1+sessionID, "stalled")
	}
	f.context.Now = f.context.Now.Add(3 * time.Second)

	first := f.queryContention("", "").Page
	require.Len(t, first.Contention.Locks, protocol.RankedLockCount)
	last := f.queryContention("", first.NextPageToken).Page
	require.Empty(t, last.NextPageToken)
	longest := protocol.SelectTopLocks(last.Contention.Locks, protocol.CompareByQueue, 1)[0]
	require.Equal(t, "stalled", longest.Name)
	require.EqualValues(t, 5, longest.WaiterCount)
	require.InDelta(t, 3e6, longest.MaxWaitUs, 2e5)
	require.InDelta(t, 3e6, longest.MaxHoldUs, 2e5)
}

func TestContentionCursorEndsWithItsSamplingWindow(t *testing.T) {
	for name, endWindow := range map[string]func(*fixture){
		"new term": func(f *fixture) { f.context.Term++ },
		"timeout": func(f *fixture) {
			f.context.Now = f.context.Now.Add(protocol.DefaultSamplingWindow)
			f.state.StopExpiredSamplers(f.context.Now)
			require.Nil(f.t, f.getTable().current.records.ContentionObserver)
			require.Empty(f.t, f.state.samplers)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			cursor := f.queryContention("", "").Page.Contention.Cursor
			require.Equal(t, statusOK, f.queryContention(cursor, "").Status)
			endWindow(f)
			require.Equal(t, meridianv1.Status_STATUS_FAILED_PRECONDITION, f.queryContention(cursor, "").Status)
		})
	}
}

func TestHistogramsCountWaitsAndHoldsWithoutASamplingWindow(t *testing.T) {
	f := newFixture(t)
	f.acquire(1, "a")
	f.acquire(2, "a")
	f.releaseHolder("a")
	f.context.Now = f.context.Now.Add(time.Second)
	f.releaseHolder("a")

	waits, holds := f.state.DescribeDurations()
	require.Equal(t, []uint64{1, 0, 0, 0, 0}, waits.Counts[:5])
	require.Equal(t, []uint64{1, 0, 0, 1, 0}, holds.Counts[:5])
	require.InDelta(t, 1, holds.SumSeconds, 0.11)
}
