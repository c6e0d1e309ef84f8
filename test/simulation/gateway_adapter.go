package simulation

import (
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/gateway/routing"
	"github.com/cinderholt/meridian/internal/protocol"
)

const maxAdapterAttempts = 4

// responseHandler receives a response, and the true time at which the gateway
// submitted the transmission that it answers.
type responseHandler func(response *meridianv1.Response, submittedAt time.Duration)

// adapter models package lockservice, whose goroutines cannot be simulated. All
// calls at a gateway share one connection, and the gateway numbers them.
type adapter struct {
	gateway       *role
	route         *routing.Connection
	lastRequestID uint64
	handlersByID  map[uint64]func(*meridianv1.Response)
}

// executeCall calls handle at most once.
func (n *node) executeCall(request *meridianv1.Request, handle responseHandler) {
	gateway := n.roles[roleGateway]
	if gateway == nil {
		return
	}
	if gateway.adapter == nil {
		gateway.adapter = &adapter{gateway: gateway, handlersByID: map[uint64]func(*meridianv1.Response){}}
		gateway.adapter.route = gateway.router.NewConnection(routing.ConnectionOptions{Identity: clientIdentity, Deliver: gateway.adapter.dispatchResponses})
	}
	gateway.post(func() { gateway.adapter.transmit(request.CloneVT(), maxAdapterAttempts, handle) })
}

func (a *adapter) transmit(request *meridianv1.Request, attemptCount int, handle responseHandler) {
	s := a.gateway.simulation
	submittedAt := s.now
	a.lastRequestID++
	request.Id = a.lastRequestID
	a.handlersByID[request.Id] = func(response *meridianv1.Response) {
		a.lastRequestID = max(a.lastRequestID, response.LastRequestId)
		if response.Status == meridianv1.Status_STATUS_RETRY && attemptCount > 1 {
			a.gateway.postAfter(0, func() { a.transmit(request, attemptCount-1, handle) })
		} else {
			s.scheduleAfter(s.drawLANDelay(), func() { handle(response, submittedAt) })
		}
	}
	a.gateway.submitFrame(a.route, protocol.AppendItem(nil, request))
}

func (a *adapter) dispatchResponses(items []byte) {
	var frame meridianv1.ResponseFrame
	a.gateway.simulation.requireNoError(frame.UnmarshalVT(items))
	for _, response := range frame.Responses {
		if handle := a.handlersByID[response.Id]; handle != nil {
			delete(a.handlersByID, response.Id)
			handle(response)
		}
	}
}
