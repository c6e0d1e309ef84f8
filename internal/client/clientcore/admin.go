package clientcore

import (
	"errors"
	"fmt"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

// adminAction is a Query that changes the cluster. It first requests a ticket, and then
// sends that ticket in every copy of the request, so that at most one copy takes effect.
type adminAction struct {
	*Query
	// admin is the request of the current step.
	admin *meridianv1.AdminRequest
}

func newAdminAction(query *Query) *adminAction {
	action := &adminAction{Query: query, admin: query.Request.Admin.CloneVT()}
	action.admin.RequestTicket, action.admin.Ticket = true, 0
	return action
}

func (a *adminAction) buildRequest() *meridianv1.Request {
	return &meridianv1.Request{Operation: meridianv1.Operation_OPERATION_ADMIN, Admin: a.admin}
}

func (a *adminAction) handleResponse(response *meridianv1.Response) {
	ticket, isOK := response.Admin.GetTicket(), response.Status == meridianv1.Status_STATUS_OK
	switch {
	case isOK && ticket != 0 && !a.Request.Admin.RequestTicket: // A caller that sets it wants only the ticket.
		a.startStep(false, ticket)
	case response.Admin.GetTicketExpired():
		a.startStep(true, 0)
	case !isOK && ticket == 0 && a.mayHaveOtherCopies():
		a.completeCall(newUnknownOutcomeError(GetResponseError(response)))
	default:
		a.Query.handleResponse(response)
	}
}

func (a *adminAction) handleUnavailable(err error) bool {
	if errors.Is(err, ErrResourceExhausted) && a.mayHaveOtherCopies() {
		err = newUnknownOutcomeError(err)
	}
	return a.Query.handleUnavailable(err)
}

func (a *adminAction) startStep(requestTicket bool, ticket uint64) {
	a.admin.RequestTicket, a.admin.Ticket, a.sendCount = requestTicket, ticket, 0
	a.core.transmit(&a.call)
}

// mayHaveOtherCopies reports whether a transmission other than the latest can take effect.
func (a *adminAction) mayHaveOtherCopies() bool { return !a.admin.RequestTicket && a.sendCount > 1 }

func newUnknownOutcomeError(rejection error) error {
	return fmt.Errorf("%w: the outcome is unknown, because one copy of the request may have taken effect, and another was rejected: %s", ErrUnavailable, rejection.Error())
}
