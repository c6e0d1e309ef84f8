package protocol

// A server never executes part of a request. A gateway rejects an operation or a field
// that it does not know, and one that it knows but some server of the cluster may not.

import (
	"cmp"
	"errors"
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

var errNeedsNewerServer = errors.New("the request needs a newer server")

// ClusterVersion is the format version of the global log. It rises only after every
// voter and every replica has been upgraded. 0 means that it is not known yet.
type ClusterVersion uint32

// capability is a feature that not every release has.
type capability struct {
	name              string
	minClusterVersion ClusterVersion
	// isUsedBy is nil if no request depends on the capability.
	isUsedBy func(*meridianv1.Request) bool
}

// StreamsCapability is what a host agent needs of its gateway.
const StreamsCapability = "streams"

// docs/design/protocol.md describes each capability.
var capabilities = []capability{
	{name: "strict-requests"},
	{name: StreamsCapability},
	{name: "delayed-copies", minClusterVersion: 2},
	{name: "final-try", minClusterVersion: 2},
	{name: "prefix-watches", minClusterVersion: 2, isUsedBy: func(request *meridianv1.Request) bool { return request.PrefixPoll != nil }},
	{name: "election-sets", minClusterVersion: 2, isUsedBy: func(request *meridianv1.Request) bool { return request.ElectionSet != nil }},
	{name: "election-operations", minClusterVersion: 3, isUsedBy: func(request *meridianv1.Request) bool {
		return request.ElectionMove != nil || request.Operation == meridianv1.Operation_OPERATION_GET_ELECTION_SET
	}},
	{name: "abandon-session", minClusterVersion: 5, isUsedBy: func(request *meridianv1.Request) bool {
		return request.Operation == meridianv1.Operation_OPERATION_ABANDON_SESSION
	}},
	{name: "max-ttl", minClusterVersion: 5},
	{name: NamespacePagesCapability},
	{name: BulkCreationCapability, minClusterVersion: 5, isUsedBy: func(request *meridianv1.Request) bool {
		return len(request.Admin.GetCreateNamespace().GetAdditionalNames()) > 0
	}},
	{name: "min-hold", minClusterVersion: 5, isUsedBy: func(request *meridianv1.Request) bool {
		return request.MinHoldMs != 0
	}},
	{name: "lock-modes", minClusterVersion: 5, isUsedBy: UsesLockModes},
	{name: "history", minClusterVersion: 5, isUsedBy: UsesHistory},
	{name: ContentionCapability, minClusterVersion: 5, isUsedBy: func(request *meridianv1.Request) bool {
		return request.List.GetKind() == meridianv1.ListKind_LIST_KIND_CONTENTION
	}},
	{name: "fast-policy", minClusterVersion: 5, isUsedBy: func(request *meridianv1.Request) bool { return UsesFastPolicy(request.Admin) }},
}

// UsesFastPolicy reports whether request, which may be nil, names POLICY_FAST.
func UsesFastPolicy(request *meridianv1.AdminRequest) bool {
	return request != nil &&
		cmp.Or(request.GetCreateNamespace().GetPolicy(), request.GetMoveNamespace().GetPolicy(), request.GetSetDuration().GetPolicy()) == meridianv1.Policy_POLICY_FAST
}

// ListCapabilities returns the names of the capabilities of a cluster at version.
func ListCapabilities(version ClusterVersion) (names []string) {
	for _, c := range capabilities {
		if c.minClusterVersion <= version {
			names = append(names, c.name)
		}
	}
	return names
}

// CheckCapabilities returns an error if request needs more than a cluster at version has.
func CheckCapabilities(request *meridianv1.Request, version ClusterVersion) error {
	for i := range capabilities {
		if c := &capabilities[i]; c.minClusterVersion > version && c.isUsedBy != nil && c.isUsedBy(request) {
			return fmt.Errorf("the cluster has no capability %q until every server is upgraded: %w", c.name, errNeedsNewerServer)
		}
	}
	return nil
}

// ValidateRequestFields is ValidateKnownFields without a reflective traversal of the
// frequent requests. It is not part of ValidateRequest, which also sees logged requests.
func ValidateRequestFields(request *meridianv1.Request) error {
	if request.Attach.GetIdentity() != "" {
		return errors.New("attach.identity is reserved for gateways")
	}
	if HasNestedMessage(request) {
		return cmp.Or(ValidateKnownFields(request.ProtoReflect()), validateAdminFields(request.Admin),
			validateIdentifier("host.dialed_address", request.Host.GetDialedAddress()))
	}
	if request.Attach != nil {
		if err := rejectUnknownField(request.Attach.ProtoReflect()); err != nil {
			return err
		}
	}
	return rejectUnknownField(request.ProtoReflect())
}

// HasNestedMessage reports whether request contains a message other than Attach. Decoding and
// validating such a request takes about ten times as long.
func HasNestedMessage(request *meridianv1.Request) bool {
	return getPresentFields(request)&^(lockFields|fieldValue|fieldAttach|fieldAdditionalNames|fieldSessions|fieldSuccessor) != 0
}

// ValidateKnownFields rejects an unknown field in message, or in a message inside it.
func ValidateKnownFields(message protoreflect.Message) error {
	err := rejectUnknownField(message)
	for field, value := range message.Range {
		switch {
		case err != nil || field.Message() == nil || field.IsMap():
		case field.IsList():
			for i := 0; i < value.List().Len() && err == nil; i++ {
				err = ValidateKnownFields(value.List().Get(i).Message())
			}
		default:
			err = ValidateKnownFields(value.Message())
		}
	}
	return err
}

func rejectUnknownField(message protoreflect.Message) error {
	unknown := message.GetUnknown()
	if len(unknown) == 0 {
		return nil
	}
	number, _, _ := protowire.ConsumeTag(unknown)
	return fmt.Errorf("field %d of %s is unknown: %w", number, message.Descriptor().Name(), errNeedsNewerServer)
}
