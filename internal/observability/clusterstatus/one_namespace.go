package clusterstatus

import (
	"context"
	"slices"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/client/adminpages"
	"github.com/cinderholt/meridian/internal/protocol"
)

// BuildNamespaceReport is BuildReport as if namespace were the only one, so its cost does not depend on the others.
func BuildNamespaceReport(ctx context.Context, source Source, namespace string) (*Report, error) {
	return BuildReport(ctx, namespaceSource{source, namespace})
}

type namespaceSource struct {
	source    Source
	namespace string
}

func (s namespaceSource) Admin(ctx context.Context, request *meridianv1.AdminRequest) (*meridianv1.AdminResponse, error) {
	request = protocol.CopyShallow(request)
	request.NamespacePage = adminpages.SelectName(s.namespace)
	response, err := s.source.Admin(ctx, request)
	// The page has the next namespace if this one does not exist, or may not be read.
	if current := response.GetDirectory(); current != nil {
		current.Namespaces = slices.DeleteFunc(current.Namespaces, func(namespace *meridianv1.Namespace) bool { return namespace.Name != s.namespace })
	}
	return response, err
}
