package protocol

import meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"

// Path is the way in which servers execute an operation.
type Path uint8

// The paths.
const (
	// PathGateway operations are handled by the gateway that receives them.
	PathGateway Path = iota
	// PathLog operations go through the owner's log.
	PathLog
	// PathRead operations are answered by the owner once it has confirmed its leadership.
	PathRead
	// PathRenewal is PathRead with its own queue, so that reads cannot delay a renewal.
	PathRenewal
)

// Right is a level of access to a namespace. Each implies the lower ones.
type Right int

// The rights.
const (
	RightNone Right = iota
	RightRead
	RightLock
	RightAdmin
)

// OperationInfo holds every property by which servers classify an operation.
type OperationInfo struct {
	Path  Path
	Right Right
	// A session command is logged, and acts for one session.
	isSessionCommand bool
	// An operation with priority keeps a session alive or frees resources. Under
	// overload such operations are rejected last.
	hasPriority bool
	// fields are the variable-length fields that may be set. Requests are logged as
	// sent, so any other would only enlarge the log.
	fields fieldSet
}

const sessionLockFields = lockFields | fieldAttach

// operations has a row for each operation. One that needs more than the gateway of
// this release also has a row in capabilities.
var operations = [...]OperationInfo{
	meridianv1.Operation_OPERATION_ACQUIRE: {
		Path: PathLog, Right: RightLock, isSessionCommand: true, fields: sessionLockFields | fieldAdditionalNames | fieldValue,
	},
	meridianv1.Operation_OPERATION_RELEASE: {
		Path: PathLog, Right: RightLock, isSessionCommand: true, hasPriority: true, fields: sessionLockFields | fieldAdditionalNames | fieldSuccessor,
	},
	meridianv1.Operation_OPERATION_CANCEL: {
		Path: PathLog, Right: RightLock, isSessionCommand: true, hasPriority: true, fields: sessionLockFields | fieldAdditionalNames,
	},
	meridianv1.Operation_OPERATION_PROCLAIM:     {Path: PathLog, Right: RightLock, isSessionCommand: true, fields: sessionLockFields | fieldValue},
	meridianv1.Operation_OPERATION_OPEN_SESSION: {Path: PathLog, Right: RightLock, isSessionCommand: true, fields: fieldNamespace | fieldAttach},
	meridianv1.Operation_OPERATION_CLOSE_SESSION: {
		Path: PathLog, Right: RightLock, isSessionCommand: true, hasPriority: true, fields: fieldNamespace | fieldAttach,
	},
	meridianv1.Operation_OPERATION_FORCE_RELEASE:  {Path: PathLog, Right: RightAdmin, fields: lockFields},
	meridianv1.Operation_OPERATION_DISCONNECT:     {Path: PathLog, Right: RightLock, hasPriority: true, fields: fieldNamespace},
	meridianv1.Operation_OPERATION_RENEW:          {Path: PathRenewal, Right: RightLock, hasPriority: true, fields: fieldNamespace | fieldSessions},
	meridianv1.Operation_OPERATION_GET:            {Path: PathRead, Right: RightRead, fields: lockFields},
	meridianv1.Operation_OPERATION_VALIDATE_TOKEN: {Path: PathRead, Right: RightRead, fields: lockFields},
	meridianv1.Operation_OPERATION_LIST:           {Path: PathRead, Right: RightRead, fields: fieldNamespace | fieldList},
	meridianv1.Operation_OPERATION_POLL_PREFIX:    {Right: RightRead, fields: fieldNamespace | fieldPrefixPoll},
	meridianv1.Operation_OPERATION_WATCH:          {Right: RightRead, fields: lockFields},
	meridianv1.Operation_OPERATION_UNWATCH:        {hasPriority: true},
	meridianv1.Operation_OPERATION_PING:           {},
	meridianv1.Operation_OPERATION_SELECT_STREAM:  {},
	meridianv1.Operation_OPERATION_DESCRIBE_HOST:  {fields: fieldHost},
	meridianv1.Operation_OPERATION_BIND_SESSION:   {Right: RightLock, fields: fieldNamespace | fieldAttach | fieldProcess},
	// A query needs only RightRead.
	meridianv1.Operation_OPERATION_ADMIN: {Right: RightAdmin, fields: fieldAdmin},

	// It takes the path of the renewals, so that it follows those that it discounts.
	meridianv1.Operation_OPERATION_ABANDON_SESSION: {Path: PathRenewal, Right: RightLock, hasPriority: true, fields: fieldNamespace},

	meridianv1.Operation_OPERATION_POLL_ELECTION_SET: {Path: PathRead, Right: RightLock, fields: lockFields | fieldElectionSet},
	meridianv1.Operation_OPERATION_GET_ELECTION_SET:  {Path: PathRead, Right: RightRead, fields: lockFields},
	meridianv1.Operation_OPERATION_MOVE_ELECTION:     {Path: PathRead, Right: RightAdmin, fields: lockFields | fieldElectionMove},
}

// DescribeOperation returns the zero value for an unknown operation.
func DescribeOperation(operation meridianv1.Operation) OperationInfo {
	if uint(operation) >= uint(len(operations)) {
		return OperationInfo{}
	}
	return operations[operation]
}

// isKnownOperation is false for a number that the table skips. Only an empty row needs the map lookup.
func isKnownOperation(operation meridianv1.Operation) bool {
	return DescribeOperation(operation) != OperationInfo{} || operation > 0 && meridianv1.Operation_name[int32(operation)] != ""
}

// IsSessionCommand reports whether operation is logged and acts for a session.
func IsSessionCommand(operation meridianv1.Operation) bool {
	return DescribeOperation(operation).isSessionCommand
}

// IsLogged reports whether operation goes through the owner's log.
func IsLogged(operation meridianv1.Operation) bool {
	return DescribeOperation(operation).Path == PathLog
}

// HasPriority reports whether operation keeps a session alive or frees resources.
func HasPriority(operation meridianv1.Operation) bool {
	return DescribeOperation(operation).hasPriority
}
