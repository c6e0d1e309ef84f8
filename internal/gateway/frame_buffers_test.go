package gateway

import (
	"strings"
	"testing"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/gateway/access"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/testutil/polltest"
)

func TestLargeFramesStayWithinTheInputBudget(t *testing.T) {
	t.Parallel()
	const budgetedCount, excessCount = access.MaxInputSize / protocol.MaxFrameSize, 16
	f := startFixture(t, time.Hour) // No frame reaches the stall timeout.
	frame, credentials := protocol.AppendFrame(nil, make([]byte, protocol.MaxFrameSize)), f.issueCredentials("worker")
	for range budgetedCount + excessCount {
		_, _ = f.dial(credentials).conn.Write(frame[:len(frame)-1]) // The gateway may close the connection meanwhile.
	}
	polltest.WaitUntil(t, testTimeout, func() bool { return f.gateway.counters.closedCount.Load() >= excessCount })
	large := &meridianv1.Request{Id: 1, Operation: meridianv1.Operation_OPERATION_GET, Namespace: "orders", Name: strings.Repeat("a", access.InputAllowance)}
	requireStatus(t, f.connect("operator").call(large), meridianv1.Status_STATUS_INVALID_ARGUMENT, "name")
}
