package regional

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
	"github.com/cinderholt/meridian/internal/regional/lockstate"
	"github.com/cinderholt/meridian/internal/regional/lockstate/statepb"
)

func TestOnlyANamespaceThatSaturatesItsGroupAloneIsReported(t *testing.T) {
	for _, test := range []struct {
		busyShare   float64
		busiestRate uint32
		expected    string
	}{{0.95, 900, "orders"}, {0.95, 500, ""}, {0.3, 1000, ""}} {
		report, busiest := &peerpb.LoadReport{RequestsPerSecond: 1000}, &peerpb.NamespaceLoad{Name: "orders", RequestsPerSecond: test.busiestRate}
		meter, status := loadMeter{busyShare: movingAverage{value: test.busyShare}, report: report, busiest: busiest}, &meridianv1.NodeStatus{}
		meter.addToStatus(status, nil)
		require.Equal(t, test.expected, status.DominantNamespace, "%+v", test)
	}
}

func TestLargeNamespaceCountsButIsNotOfferedForAMove(t *testing.T) {
	state, context := lockstate.New(), &lockstate.Context{Now: clock.Instant(time.Hour), GetGatewayID: func(string) lockstate.GatewayID { return 1 }}
	applyCommand := func(command *statepb.Command) {
		require.NoError(t, state.Apply(context, lockstate.EncodeEntry(nil, state.Version(), []*statepb.Command{command})))
	}
	view, batch := &meridianv1.Directory{Index: 1, DurationMs: 15_000, Groups: []*meridianv1.Group{{Name: "east"}}}, &peerpb.Batch{}
	for index, lockCount := range []uint64{maxMovableLockCount + 2, 10} {
		name := []string{"large", "small"}[index]
		view.Namespaces = append(view.Namespaces, &meridianv1.Namespace{Name: name, Group: "east", Epoch: 1, TableId: 1})
		for id := range lockCount {
			batch.Segments = protocol.AppendSegment(batch.Segments, protocol.Segment{Items: protocol.AppendItem(nil, &meridianv1.Request{
				Operation: meridianv1.Operation_OPERATION_ACQUIRE, Id: id + 1, Namespace: name, Name: fmt.Sprint(id),
				SessionId: 1 + id/1000, Attach: &meridianv1.Attach{TtlMs: 10_000},
			})})
		}
	}
	applyCommand(&statepb.Command{Kind: &statepb.Command_ApplyView{ApplyView: view}})
	var meter loadMeter
	require.False(t, meter.takeSample(state, context.Now))
	applyCommand(&statepb.Command{Kind: &statepb.Command_Batch{Batch: batch}})
	require.True(t, meter.takeSample(state, context.Now.Add(2*time.Second)))

	require.EqualValues(t, maxMovableLockCount/2+6, meter.report.RequestsPerSecond)
	require.Equal(t, []*peerpb.NamespaceLoad{{Name: "small", RequestsPerSecond: 5}}, meter.report.Namespaces)
	require.Equal(t, "large", meter.busiest.Name)
}
