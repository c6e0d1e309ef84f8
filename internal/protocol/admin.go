package protocol

import (
	"cmp"
	"fmt"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

// maxAdminRequestSize exceeds the size of an action whose fields are all at their limits.
const maxAdminRequestSize = 32 << 10

// AddCreationID returns a request that is safe to send again: a copy with creationID if
// request creates a namespace and has no such ID, and otherwise request itself.
func AddCreationID(request *meridianv1.AdminRequest, creationID uint64) *meridianv1.AdminRequest {
	if creation := request.GetCreateNamespace(); creation != nil && creation.CreationId == 0 {
		request = request.CloneVT()
		request.GetCreateNamespace().CreationId = creationID
	}
	return request
}

// IsAdminQuery reports whether request changes nothing.
func IsAdminQuery(request *meridianv1.AdminRequest) bool {
	switch request.GetAction().(type) {
	case *meridianv1.AdminRequest_GetDirectory, *meridianv1.AdminRequest_GetNodeStatus:
		return true
	}
	return false
}

// validateAdminFields has the checks that logged requests are not subject to. request may be nil.
func validateAdminFields(request *meridianv1.AdminRequest) error {
	if request.GetRequestTicket() && request.Ticket != 0 {
		return fmt.Errorf("request_ticket must not be set together with ticket (%d)", request.Ticket)
	}
	if size := request.SizeVT(); size > maxAdminRequestSize {
		return newLengthError("admin", size, maxAdminRequestSize)
	}
	return cmp.Or(validateIdentifier("group", request.GetAttestDestroyed().GetGroup()), validateNamespacePage(request.GetNamespacePage()))
}
