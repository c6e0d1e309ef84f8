package protocol

import meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"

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
