package clientcore

import (
	"testing"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

func (h *harness) startDeletion() *result {
	action := &meridianv1.AdminRequest_DeleteNamespace{DeleteNamespace: &meridianv1.DeleteNamespace{Name: "orders"}}
	done := newResult()
	h.core.StartQuery(&Query{Request: &meridianv1.Request{Operation: meridianv1.Operation_OPERATION_ADMIN, Admin: &meridianv1.AdminRequest{Action: action}}}, done)
	return done
}

func (h *harness) expectAdmin(requestTicket bool, ticket uint64) *meridianv1.Request {
	request := h.expectRequest(meridianv1.Operation_OPERATION_ADMIN)
	h.Equal(requestTicket, request.Admin.RequestTicket)
	h.Equal(ticket, request.Admin.Ticket)
	return request
}

func (h *harness) answerWith(request *meridianv1.Request, response *meridianv1.Response) {
	response.Id = request.Id
	h.deliverResponse(response)
}

func TestRejectionOfARepeatedActionIsFinalOnlyWithItsTicket(t *testing.T) {
	for response, expected := range map[*meridianv1.Response]error{
		{Status: meridianv1.Status_STATUS_NOT_FOUND, Admin: &meridianv1.AdminResponse{Ticket: 7}}: ErrNotFound,
		{Status: meridianv1.Status_STATUS_NOT_FOUND}:                                              ErrUnavailable,
		{Status: meridianv1.Status_STATUS_INVALID_ARGUMENT}:                                       ErrUnavailable,
		{Status: meridianv1.Status_STATUS_RESOURCE_EXHAUSTED}:                                     ErrUnavailable,
	} {
		h := newHarness(t)
		done := h.startDeletion()
		h.answerWith(h.expectAdmin(true, 0), &meridianv1.Response{Admin: &meridianv1.AdminResponse{Ticket: 7}})
		h.expectAdmin(false, 7)
		h.advanceTime(responseTimeout)
		h.answerWith(h.expectAdmin(false, 7), response)
		h.ErrorIs(done.err, expected)
	}
}

func TestActionReplacesAnExpiredTicket(t *testing.T) {
	h := newHarness(t)
	done := h.startDeletion()
	h.answerWith(h.expectAdmin(true, 0), &meridianv1.Response{Admin: &meridianv1.AdminResponse{Ticket: 7}})
	h.answerWith(h.expectAdmin(false, 7), &meridianv1.Response{
		Status: meridianv1.Status_STATUS_FAILED_PRECONDITION, Admin: &meridianv1.AdminResponse{Ticket: 7, TicketExpired: true},
	})
	h.answerWith(h.expectAdmin(true, 0), &meridianv1.Response{Admin: &meridianv1.AdminResponse{Ticket: 9}})
	h.answerWith(h.expectAdmin(false, 9), &meridianv1.Response{})
	h.NoError(done.err)
}
