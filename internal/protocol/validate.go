package protocol

import (
	"cmp"
	"errors"
	"fmt"
	"math/bits"
	"slices"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

const (
	maxPageTokenLength = 1024
	// maxIdentifierLength bounds a node, group or region name in an AdminRequest.
	maxIdentifierLength = 255
	maxFailoverRegions  = 64
)

// fieldSet is a set of the variable-length fields of a Request.
type fieldSet uint16

const (
	fieldNamespace fieldSet = 1 << iota
	fieldName
	fieldValue
	fieldAttach
	fieldProcess
	fieldHost
	fieldAdditionalNames
	fieldSessions
	fieldSuccessor
	fieldList
	fieldAdmin
	fieldElectionSet
	fieldElectionMove
	fieldPrefixPoll

	lockFields = fieldNamespace | fieldName
)

var fieldNames = [...]string{
	"namespace", "name", "value", "attach", "process", "host", "additional_names", "session_ids or incarnations", "successor", "list", "admin", "election_set",
	"election_move", "prefix_poll",
}

// ValidateRequest checks everything about a client's request that does not
// depend on the cluster's state. It does not allocate unless it fails.
func ValidateRequest(request *meridianv1.Request) error {
	operation := request.Operation
	if request.Id == 0 {
		return errors.New("id must be positive")
	}
	if !isKnownOperation(operation) {
		return fmt.Errorf("operation (%d) is unknown: %w", operation, errNeedsNewerServer)
	}
	used := operations[operation].fields
	if unused := getPresentFields(request) &^ used; unused != 0 {
		return fmt.Errorf("%s must not set %s", operation, fieldNames[bits.TrailingZeros16(uint16(unused))])
	}
	if used&fieldNamespace != 0 {
		if err := ValidateNamespace(request.Namespace); err != nil {
			return err
		}
	}
	if used&fieldName != 0 {
		if err := validateLockNames(request); err != nil {
			return err
		}
	}
	if len(request.Value) > MaxValueSize {
		return newLengthError("value", len(request.Value), MaxValueSize)
	}
	if IsSessionCommand(operation) {
		if err := validateSession(request); err != nil {
			return err
		}
	}
	return validateOperands(request)
}

func getPresentFields(request *meridianv1.Request) fieldSet {
	return selectField(fieldNamespace, request.Namespace != "") |
		selectField(fieldName, request.Name != "") |
		selectField(fieldValue, len(request.Value) > 0) |
		selectField(fieldAttach, request.Attach != nil) |
		selectField(fieldProcess, request.Process != nil) |
		selectField(fieldHost, request.Host != nil) |
		selectField(fieldAdditionalNames, len(request.AdditionalNames) > 0) |
		selectField(fieldSessions, len(request.SessionIds)+len(request.Incarnations) > 0) |
		selectField(fieldSuccessor, request.Successor != "") |
		selectField(fieldList, request.List != nil) |
		selectField(fieldAdmin, request.Admin != nil) |
		selectField(fieldPrefixPoll, request.PrefixPoll != nil) |
		selectField(fieldElectionMove, request.ElectionMove != nil) |
		selectField(fieldElectionSet, request.ElectionSet != nil)
}

func selectField(field fieldSet, isPresent bool) fieldSet {
	if isPresent {
		return field
	}
	return 0
}

func validateLockNames(request *meridianv1.Request) error {
	if lockCount := 1 + len(request.AdditionalNames); lockCount > MaxLocksPerAcquire {
		return fmt.Errorf("the number of locks in one request (%d) must not exceed %d", lockCount, MaxLocksPerAcquire)
	}
	for i, name := range request.AdditionalNames {
		if err := ValidateName(name); err != nil {
			return fmt.Errorf("additional_names[%d]: %w", i, err)
		}
		if name == request.Name || slices.Contains(request.AdditionalNames[:i], name) {
			return fmt.Errorf("name %q must not occur twice in one request", name)
		}
	}
	return ValidateName(request.Name)
}

func validateSession(request *meridianv1.Request) error {
	attach := request.Attach
	switch {
	case request.Id > MaxRequestID:
		return fmt.Errorf("id (%d) of %s must not exceed %d", request.Id, request.Operation, MaxRequestID)
	case request.SessionId == 0:
		return fmt.Errorf("%s must set session_id", request.Operation)
	case (attach == nil) == (request.Incarnation == 0):
		return fmt.Errorf("%s must set exactly one of incarnation and attach", request.Operation)
	case attach == nil:
		return nil
	case int64(attach.TtlMs) < MinSessionTTL.Milliseconds():
		return fmt.Errorf("attach.ttl_ms (%d) must be at least %d", attach.TtlMs, MinSessionTTL.Milliseconds())
	}
	return ValidateLabel(attach.Label)
}

// validateOperands checks the fields that are particular to one operation.
func validateOperands(request *meridianv1.Request) error {
	if request.MinHoldMs != 0 && request.Operation != meridianv1.Operation_OPERATION_ACQUIRE {
		return fmt.Errorf("%s must not set min_hold_ms", request.Operation)
	}
	if request.Shared || request.Permits != 0 {
		if err := validateModeOperands(request); err != nil {
			return err
		}
	}
	switch request.Operation {
	case meridianv1.Operation_OPERATION_ACQUIRE:
		if int64(request.MinHoldMs) > MaxMinHold.Milliseconds() {
			return fmt.Errorf("min_hold_ms (%d) must not exceed %d", request.MinHoldMs, MaxMinHold.Milliseconds())
		}
	case meridianv1.Operation_OPERATION_RELEASE:
		if request.Successor != "" && len(request.AdditionalNames) > 0 {
			return errors.New("successor must not be set together with additional_names")
		}
		if err := validateText("successor", request.Successor, MaxLabelLength); err != nil {
			return err
		}
		return validateToken(request.Token)
	case meridianv1.Operation_OPERATION_PROCLAIM, meridianv1.Operation_OPERATION_VALIDATE_TOKEN, meridianv1.Operation_OPERATION_FORCE_RELEASE:
		return validateToken(request.Token)
	case meridianv1.Operation_OPERATION_CANCEL:
		if request.AcquireId == 0 {
			return fmt.Errorf("%s must set acquire_id", request.Operation)
		}
	case meridianv1.Operation_OPERATION_UNWATCH:
		if request.WatchId == 0 {
			return fmt.Errorf("%s must set watch_id", request.Operation)
		}
	case meridianv1.Operation_OPERATION_SELECT_STREAM:
		if request.StreamId == 0 || uint32(request.StreamAction) > uint32(meridianv1.StreamAction_STREAM_ACTION_CLOSE) {
			return fmt.Errorf("stream_id (%d) must be positive, and stream_action (%d) must be known", request.StreamId, request.StreamAction)
		}
	case meridianv1.Operation_OPERATION_DESCRIBE_HOST:
		return ValidateHostID(request.Host.GetId())
	case meridianv1.Operation_OPERATION_BIND_SESSION:
		return fmt.Errorf("%s must be sent to a host agent", request.Operation)
	case meridianv1.Operation_OPERATION_DISCONNECT:
		return fmt.Errorf("%s is reserved for gateways", request.Operation)
	case meridianv1.Operation_OPERATION_RENEW:
		return validateRenewal(len(request.SessionIds), len(request.Incarnations))
	case meridianv1.Operation_OPERATION_ABANDON_SESSION:
		if request.SessionId == 0 || request.Incarnation == 0 {
			return fmt.Errorf("%s must set session_id and incarnation", request.Operation)
		}
	case meridianv1.Operation_OPERATION_LIST:
		return validateListQuery(request.List)
	case meridianv1.Operation_OPERATION_POLL_PREFIX:
		return validatePrefixPoll(request.PrefixPoll)
	case meridianv1.Operation_OPERATION_POLL_ELECTION_SET:
		return validateElectionSetPoll(request.Name, request.ElectionSet)
	case meridianv1.Operation_OPERATION_MOVE_ELECTION:
		return cmp.Or(validateElectionMove(request.Name, request.ElectionMove), validateToken(request.Token))
	case meridianv1.Operation_OPERATION_ADMIN:
		return validateAdminRequest(request.Admin)
	default:
	}
	return nil
}

// ValidateHostID checks Host.id.
func ValidateHostID(id string) error {
	if id == "" {
		return errors.New("host.id must be set")
	}
	return validateText("host.id", id, MaxLabelLength)
}

// validateToken rejects 0, which names no grant: a delayed copy of the request would act on a later holder.
func validateToken(token int64) error {
	if token < 1 {
		return fmt.Errorf("token (%d) must be at least 1", token)
	}
	return nil
}

func validateRenewal(sessionCount, incarnationCount int) error {
	if sessionCount == 0 || sessionCount > MaxSessionsPerRenewal {
		return fmt.Errorf("the number of session_ids (%d) must be from 1 to %d", sessionCount, MaxSessionsPerRenewal)
	}
	if incarnationCount != sessionCount {
		return fmt.Errorf("the number of incarnations (%d) must equal that of session_ids (%d)", incarnationCount, sessionCount)
	}
	return nil
}

func validateListQuery(query *meridianv1.ListQuery) error {
	if kind := query.GetKind(); kind < meridianv1.ListKind_LIST_KIND_LOCKS || kind > meridianv1.ListKind_LIST_KIND_CONTENTION {
		return fmt.Errorf("list.kind (%s) must select locks, holders, waiters, sessions, the history or contention", kind)
	}
	if query.PageSize > MaxPageSize {
		return fmt.Errorf("list.page_size (%d) must not exceed %d", query.PageSize, MaxPageSize)
	}
	if len(query.PageToken) > maxPageTokenLength {
		return newLengthError("list.page_token", len(query.PageToken), maxPageTokenLength)
	}
	if query.CandidateLabel != "" && query.Kind != meridianv1.ListKind_LIST_KIND_WAITERS {
		return fmt.Errorf("list.candidate_label must not be set with list.kind %s", query.Kind)
	}
	return cmp.Or(validateText("list.prefix", query.Prefix, MaxNameLength), validateText("list.candidate_label", query.CandidateLabel, MaxLabelLength),
		validateHistoryQuery(query), validateContentionQuery(query))
}

// validateAdminRequest checks syntax and sizes. The recipient checks that the
// nodes, groups and regions exist.
func validateAdminRequest(request *meridianv1.AdminRequest) error {
	if request.GetAction() == nil {
		return errors.New("admin.action must be set")
	}
	if _, isKnown := meridianv1.Role_name[int32(request.Role)]; !isKnown {
		return fmt.Errorf("admin.role (%d) is unknown", request.Role)
	}
	return cmp.Or(validateIdentifier("node", request.Node), validateIdentifier("group", request.Group), validateAdminAction(request))
}

func validateAdminAction(request *meridianv1.AdminRequest) error {
	switch action := request.Action.(type) {
	case *meridianv1.AdminRequest_CreateNamespace:
		return cmp.Or(validateFailoverRegions(action.CreateNamespace.GetFailoverRegions()), validatePlacement(action.CreateNamespace),
			validateCreatedNames(action.CreateNamespace), ValidateHistorySettings(action.CreateNamespace.GetHistory()))
	case *meridianv1.AdminRequest_SetHistory:
		return cmp.Or(ValidateNamespace(action.SetHistory.GetName()), ValidateHistorySettings(action.SetHistory.GetHistory()))
	case *meridianv1.AdminRequest_SetFailoverRegions:
		return cmp.Or(validateFailoverRegions(action.SetFailoverRegions.GetFailoverRegions()), ValidateNamespace(action.SetFailoverRegions.GetName()))
	case *meridianv1.AdminRequest_MoveNamespace:
		return validatePlacement(action.MoveNamespace)
	case *meridianv1.AdminRequest_DeleteNamespace:
		return ValidateNamespace(action.DeleteNamespace.GetName())
	case *meridianv1.AdminRequest_DrainRegion:
		return validateIdentifier("region", action.DrainRegion.GetRegion())
	case *meridianv1.AdminRequest_AddGroup:
		return cmp.Or(validateIdentifier("group", action.AddGroup.GetName()), validateIdentifier("region", action.AddGroup.GetRegion()))
	case *meridianv1.AdminRequest_RemoveGroup:
		return validateIdentifier("group", action.RemoveGroup.GetName())
	case *meridianv1.AdminRequest_AttestStopped:
		return validateNodeNames(action.AttestStopped.GetNodes())
	case *meridianv1.AdminRequest_AttestDestroyed:
		return cmp.Or(validateIdentifier("voter", action.AttestDestroyed.GetVoter()), validateIdentifier("region", action.AttestDestroyed.GetRegion()))
	case *meridianv1.AdminRequest_AddMember:
		return validateIdentifier("node", action.AddMember.GetNode())
	case *meridianv1.AdminRequest_RemoveMember:
		return validateIdentifier("node", action.RemoveMember.GetNode())
	case *meridianv1.AdminRequest_TransferLeadership:
		return validateIdentifier("node", action.TransferLeadership.GetNode())
	}
	return nil
}

func validateFailoverRegions(regions []string) error {
	if len(regions) > maxFailoverRegions {
		return fmt.Errorf("the number of failover_regions (%d) must not exceed %d", len(regions), maxFailoverRegions)
	}
	for _, region := range regions {
		if err := validateIdentifier("failover region", region); err != nil {
			return err
		}
	}
	return nil
}

// placement is the part that CreateNamespace and MoveNamespace have in common.
type placement interface {
	GetName() string
	GetRegion() string
	GetGroup() string
	GetPolicy() meridianv1.Policy
}

func validatePlacement(action placement) error {
	return cmp.Or(
		ValidateNamespace(action.GetName()),
		validateIdentifier("region", action.GetRegion()),
		validateIdentifier("group", action.GetGroup()),
		validatePolicy(action.GetPolicy()),
	)
}

func validateIdentifier(field, identifier string) error {
	return validateText(field, identifier, maxIdentifierLength)
}

func validateNodeNames(nodes []string) (err error) {
	for _, node := range nodes {
		err = cmp.Or(err, validateIdentifier("nodes", node))
	}
	return err
}
