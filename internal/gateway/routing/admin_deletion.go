package routing

// The owner aborts a deletion without force if a lock is granted before the freeze. Callers that
// were written for release 0.5.0 take any end of a deletion for success. So the gateway withholds
// the OK until its directory shows that the namespace is gone.

import (
	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/directory"
)

// isAbortableDeletion reports whether response shows the call's deletion as pending, and subject to an abort.
func (c *adminCall) isAbortableDeletion(response *meridianv1.Response) bool {
	deletion := c.request.GetDeleteNamespace()
	return deletion != nil && directory.FindNamespace(response.GetAdmin().GetDirectory(), deletion.Name).GetMove().GetRequiresNoLocks()
}

// resolveDeletion returns the response to call, or nil if it has no withheld response or its deletion is pending.
func (a *adminRelay) resolveDeletion(call *adminCall) *meridianv1.Response {
	if call.withheldResponse == nil {
		return nil
	}
	started, current := call.withheldResponse.Admin.Directory, a.router.follower.Current()
	isPending, err := directory.CheckDeletion(started, current, call.request.GetDeleteNamespace().Name)
	switch {
	case isPending || !directory.Includes(current, directory.GetPosition(started)):
		a.router.follower.Refresh()
		return nil
	case err != nil:
		rejection := newFailure(meridianv1.Status_STATUS_FAILED_PRECONDITION, "%v", err)
		rejection.Admin = &meridianv1.AdminResponse{Ticket: call.request.Ticket}
		return rejection
	}
	return call.withheldResponse
}
