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
