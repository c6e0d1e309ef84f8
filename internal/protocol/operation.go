package protocol

import meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"

// IsSessionCommand reports whether operation is logged and acts for a session.
func IsSessionCommand(operation meridianv1.Operation) bool {
	return operation >= meridianv1.Operation_OPERATION_ACQUIRE && operation <= meridianv1.Operation_OPERATION_CLOSE_SESSION
}

// IsLogged reports whether operation goes through the owner's log.
func IsLogged(operation meridianv1.Operation) bool {
	return operation >= meridianv1.Operation_OPERATION_ACQUIRE && operation <= meridianv1.Operation_OPERATION_DISCONNECT
}

// HasPriority reports whether operation keeps a session alive or frees
// resources. Under overload such operations are refused last.
func HasPriority(operation meridianv1.Operation) bool {
	switch operation {
	case meridianv1.Operation_OPERATION_RENEW, meridianv1.Operation_OPERATION_RELEASE, meridianv1.Operation_OPERATION_CANCEL,
		meridianv1.Operation_OPERATION_CLOSE_SESSION, meridianv1.Operation_OPERATION_DISCONNECT, meridianv1.Operation_OPERATION_UNWATCH:
		return true
	default:
		return false
	}
}
