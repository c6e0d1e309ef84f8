package regional

import (
	"testing"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

func TestOnlyANamespaceThatSaturatesItsGroupAloneIsReported(t *testing.T) {
	for _, test := range []struct {
		busyShare   float64
		busiestRate uint32
		expected    string
	}{{0.95, 900, "orders"}, {0.95, 500, ""}, {0.3, 1000, ""}} {
		report := &peerpb.LoadReport{RequestsPerSecond: 1000, Namespaces: []*peerpb.NamespaceLoad{{Name: "orders", RequestsPerSecond: test.busiestRate}}}
		meter, status := loadMeter{busyShare: movingAverage{value: test.busyShare}, report: report}, &meridianv1.NodeStatus{}
		meter.addToStatus(status, nil)
		require.Equal(t, test.expected, status.DominantNamespace, "%+v", test)
	}
}
