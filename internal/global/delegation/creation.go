package delegation

import (
	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/protocol"
)

const (
	// manyNamespacesVersion is the first global format version with protocol.MaxNamespaceCount and CreateNamespace.additional_names.
	manyNamespacesVersion = 5
	// earlierMaxNamespaceCount is the limit before it.
	earlierMaxNamespaceCount = 4096
)

// checkNamespaceLimit does not apply to a restore. The pages of a backup may have both a deleted namespace and its replacement.
func (s *State) checkNamespaceLimit(name string) *Rejection {
	maxCount, remedy := protocol.MaxNamespaceCount, ""
	if s.Version < manyNamespacesVersion {
		maxCount, remedy = earlierMaxNamespaceCount, ", which rises once every node is upgraded"
	}
	if count := len(s.Directory.Namespaces); count >= maxCount && directory.FindNamespace(s.Directory, name) == nil && count-len(s.listTombstones()) >= maxCount {
		return newRejection(meridianv1.Status_STATUS_RESOURCE_EXHAUSTED, "namespace %q exceeds the limit of %d namespaces%s", name, maxCount, remedy)
	}
	return nil
}

// checkBulkCreation is for the leader, because a voter of release 0.6.0 would create only the first name. request may be nil.
func (s *State) checkBulkCreation(request *meridianv1.CreateNamespace) *Rejection {
	if len(request.GetAdditionalNames()) > 0 && s.Version < manyNamespacesVersion {
		return rejectPrecondition("one request can create several namespaces only once every node is upgraded")
	}
	return nil
}

func (t *transition) createNamespaces(request *meridianv1.CreateNamespace, p *placement) *Rejection {
	var created []*meridianv1.Namespace
	for _, name := range protocol.ListCreatedNames(request) {
		index, isListed := directory.SearchNamespace(t.Directory, name)
		if isListed && request.CreationId != 0 && t.Directory.Namespaces[index].CreationId == request.CreationId {
			continue
		}
		namespace, rejection := t.placeNamespace(name, request, p)
		if rejection != nil {
			return rejection
		}
		created = append(created, namespace)
		p.countNamespace(namespace.HomeGroup)
	}
	// Every name is listed before the first range is cut, so that the shares stay within the supply of tokens.
	for _, namespace := range created {
		if t.inheritLongPrefixValidity(namespace); namespace.ResidualValidity != nil {
			continue
		}
		if rejection := t.assignEmptyTable(namespace, namespace.HomeGroup); rejection != nil {
			return rejection
		}
	}
	return nil
}
