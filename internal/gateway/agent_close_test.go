package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/agent/multiplexer"
	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/protocol"
)

// buildAgentClose returns the request that a host agent sends when the process of a bound session exits.
func buildAgentClose(t *testing.T) *meridianv1.Request {
	process := &meridianv1.ProcessName{BootId: "boot", PidNamespace: 7, Pid: 1, IsSoleWorker: true}
	agent := multiplexer.New(0)
	agent.SetConnected(0)
	stream := agent.OpenStream(&multiplexer.Process{Name: process}, multiplexer.StreamHooks{NotifyOutput: func() {}, NotifyWindow: func() {}})
	stream.Forward(protocol.AppendItem(nil, &meridianv1.Request{
		Id: 1, Operation: meridianv1.Operation_OPERATION_BIND_SESSION, Namespace: "orders", SessionId: 1,
		Process: process, Attach: &meridianv1.Attach{Nonce: 9, TtlMs: 5000},
	}))
	require.Equal(t, 1, stream.HandleExit())
	var frame meridianv1.RequestFrame
	require.NoError(t, frame.UnmarshalVT(agent.TakeOutput(nil)))
	request := frame.Requests[len(frame.Requests)-1]
	require.Equal(t, meridianv1.Operation_OPERATION_CLOSE_SESSION, request.Operation)
	return request
}

func TestRateLimitDelaysNoReleaseOnExit(t *testing.T) {
	const closeCount = 100 // A stalled test could otherwise stay within the rate.
	f := startFixture(t, 0)
	f.gateway.SetConfig(&config.Config{Access: f.config.Access, Limits: []config.IdentityLimits{{Identity: "worker", MaxRequestsPerSecond: 1}}})
	agent := f.connect("worker")
	agent.sendCopies(buildAgentClose(t), closeCount)
	for range closeCount {
		response := agent.receiveResponse()
		require.Equal(t, meridianv1.Status_STATUS_OK, response.Status, response.Message)
	}
}

// A client whose acquisition was rejected closes its unconfirmed session with an attach too.
func TestClosesLeaveTheQuotaToOtherRequests(t *testing.T) {
	const closeCount = 100
	f := startFixture(t, 0)
	f.gateway.SetConfig(&config.Config{Access: f.config.Access, Limits: []config.IdentityLimits{{Identity: "worker", MaxRequestsPerSecond: 1}}})
	worker := f.connect("worker")
	worker.sendCopies(buildAgentClose(t), closeCount)
	for range closeCount {
		worker.receiveResponse()
	}
	response := worker.call(&meridianv1.Request{Operation: meridianv1.Operation_OPERATION_GET, Namespace: "orders", Name: "a"})
	require.Equal(t, meridianv1.Status_STATUS_OK, response.Status, response.Message)
}
