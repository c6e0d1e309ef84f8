package access

import (
	"fmt"
	"slices"
	"strings"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/protocol"
)

var rightNames = []string{protocol.RightNone: "", protocol.RightRead: "read", protocol.RightLock: "lock", protocol.RightAdmin: "admin"}

// Rights is the union of the access rules for one identity. It is immutable.
type Rights struct {
	identity string
	// everywhere applies to every namespace, and highest to at least one.
	everywhere protocol.Right
	highest    protocol.Right
	byName     map[string]protocol.Right
	byPrefix   []prefixRight
}

type prefixRight struct {
	prefix string
	right  protocol.Right
}

func compileRights(identity string, rules []config.AccessRule) *Rights {
	rights := &Rights{identity: identity, byName: map[string]protocol.Right{}}
	for _, rule := range rules {
		if rule.Identity != identity && rule.Identity != config.Wildcard {
			continue
		}
		granted := protocol.RightNone
		for _, name := range rule.Rights {
			granted = max(granted, protocol.Right(slices.Index(rightNames, name)))
		}
		for _, pattern := range rule.Namespaces {
			rights.addRight(pattern, granted)
		}
	}
	return rights
}

func (r *Rights) addRight(pattern string, granted protocol.Right) {
	r.highest = max(r.highest, granted)
	switch prefix, isPrefix := strings.CutSuffix(pattern, config.Wildcard); {
	case !isPrefix:
		r.byName[pattern] = max(r.byName[pattern], granted)
	case prefix == "":
		r.everywhere = max(r.everywhere, granted)
	default:
		r.byPrefix = append(r.byPrefix, prefixRight{prefix: prefix, right: granted})
	}
}

func (r *Rights) hasRight(required protocol.Right, namespace string) bool {
	if r.everywhere >= required || r.byName[namespace] >= required {
		return true
	}
	return slices.ContainsFunc(r.byPrefix, func(entry prefixRight) bool {
		return entry.right >= required && strings.HasPrefix(namespace, entry.prefix)
	})
}

// IsEmpty reports whether no rule grants the identity a right.
func (r *Rights) IsEmpty() bool { return r.highest == protocol.RightNone }

// CanHoldLocks reports whether the identity has the lock right on any namespace.
func (r *Rights) CanHoldLocks() bool { return r.highest >= protocol.RightLock }

// CanRead reports whether the identity may read namespace.
func (r *Rights) CanRead(namespace string) bool { return r.hasRight(protocol.RightRead, namespace) }

// Authorize returns an error that names the right that a valid request lacks, or nil.
func (r *Rights) Authorize(request *meridianv1.Request) error {
	required, namespace := protocol.DescribeOperation(request.Operation).Right, request.Namespace
	if request.Operation == meridianv1.Operation_OPERATION_ADMIN {
		if !IsOperatorAction(request) {
			return r.authorizeQuery(request.Admin)
		}
		namespace = getActionScope(request.Admin)
		for _, name := range request.Admin.GetCreateNamespace().GetAdditionalNames() {
			if !r.hasRight(required, name) {
				namespace = name
			}
		}
	}
	if !r.hasRight(required, namespace) {
		return fmt.Errorf("identity %q needs the %s right on namespace %q", r.identity, rightNames[required], namespace)
	}
	return nil
}

func (r *Rights) authorizeQuery(request *meridianv1.AdminRequest) error {
	if request.GetGetDirectory().GetComplete() && r.everywhere < protocol.RightRead {
		return fmt.Errorf("identity %q needs the read right on %q for the complete directory", r.identity, config.Wildcard)
	}
	if r.IsEmpty() {
		return fmt.Errorf("identity %q needs the read right on at least one namespace", r.identity)
	}
	return nil
}

// FilterAdminResponse removes, in place, the namespaces that the identity may not read. It also removes the
// names of other identities, unless it may read every namespace.
func (r *Rights) FilterAdminResponse(response *meridianv1.AdminResponse) {
	if directory := response.GetDirectory(); directory != nil {
		directory.Namespaces = filterReadable(r, directory.Namespaces)
	}
	if status := response.GetNodeStatus(); status != nil {
		status.Namespaces = filterReadable(r, status.Namespaces)
		if !r.CanRead(status.DominantNamespace) {
			status.DominantNamespace = ""
		}
		r.filterIdentityName(&status.IdentityName)
		if status.StateSize != nil {
			r.filterIdentityName(&status.StateSize.LargestIdentityName)
		}
	}
}

// filterIdentityName also clears an ID in place of a name, which is the hash of a name that is easy to guess.
func (r *Rights) filterIdentityName(name *string) {
	if r.everywhere < protocol.RightRead && *name != r.identity {
		*name = ""
	}
}

func filterReadable[T interface{ GetName() string }](rights *Rights, namespaces []T) []T {
	return slices.DeleteFunc(namespaces, func(namespace T) bool { return !rights.CanRead(namespace.GetName()) })
}

// IsOperatorAction reports whether request needs an admin right and is audited.
func IsOperatorAction(request *meridianv1.Request) bool {
	if request.Operation != meridianv1.Operation_OPERATION_ADMIN {
		return protocol.DescribeOperation(request.Operation).Right == protocol.RightAdmin
	}
	return !protocol.IsAdminQuery(request.Admin)
}

// getActionScope returns the namespace that an operator action changes, or the
// wildcard if it affects the cluster or selects its own recipient.
func getActionScope(request *meridianv1.AdminRequest) string {
	if request.GetGroup() != "" || request.GetNode() != "" {
		return config.Wildcard
	}
	switch action := request.GetAction().(type) {
	case *meridianv1.AdminRequest_CreateNamespace:
		return action.CreateNamespace.GetName()
	case *meridianv1.AdminRequest_DeleteNamespace:
		return action.DeleteNamespace.GetName()
	case *meridianv1.AdminRequest_SetHistory:
		return action.SetHistory.GetName()
	case *meridianv1.AdminRequest_SetFailoverRegions:
		return action.SetFailoverRegions.GetName()
	case *meridianv1.AdminRequest_MoveNamespace:
		return action.MoveNamespace.GetName()
	default:
		return config.Wildcard
	}
}
