package gateway

import (
	"bytes"
	"testing"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/protocol"
)

func TestRenewalFloodOfOneStreamRejectsNoRenewalOfAnother(t *testing.T) {
	f := startFixture(t, testTimeout)
	f.gateway.SetConfig(&config.Config{Access: f.config.Access, Limits: []config.IdentityLimits{{Identity: "*", MaxRequestsPerSecond: 1}}})
	encodeRenewals := func(id uint64, count int) []byte {
		selector := protocol.AppendItem(nil, &meridianv1.Request{Id: 1, Operation: meridianv1.Operation_OPERATION_SELECT_STREAM, StreamId: id})
		renewal := &meridianv1.Request{Id: id, Operation: meridianv1.Operation_OPERATION_RENEW, Namespace: "orders", SessionIds: []uint64{id}, Incarnations: []uint64{1}}
		return append(selector, bytes.Repeat(protocol.AppendItem(nil, renewal), count)...)
	}
	const flooderID, neighborID = 2, 3
	agent := f.connect("worker")
	agent.writeBytes(protocol.AppendFrame(nil, append(encodeRenewals(flooderID, 10_000), encodeRenewals(neighborID, 1)...)))
	response := agent.receiveResponse()
	for response.Id != neighborID {
		response = agent.receiveResponse()
	}
	requireStatus(t, response, meridianv1.Status_STATUS_OK, "")
}
