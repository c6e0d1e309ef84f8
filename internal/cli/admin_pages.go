package cli

import (
	"cmp"
	"context"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/client/adminpages"
)

// Admin is client.Client.Admin, but unless request has a page, the response lists only the namespace that it names.
func (i *invocation) Admin(ctx context.Context, request *meridianv1.AdminRequest) (*meridianv1.AdminResponse, error) {
	if request.NamespacePage != nil {
		return i.Client.Admin(ctx, request)
	}
	name := cmp.Or(request.GetCreateNamespace().GetName(), request.GetMoveNamespace().GetName(), request.GetDeleteNamespace().GetName())
	response, _, err := adminpages.SendWithPage(ctx, i.Client.Admin, request, adminpages.SelectName(name))
	return response, err
}

// readDirectory is linearizable, so it needs the global quorum.
func readDirectory(ctx context.Context, call *invocation) (*meridianv1.Directory, error) {
	response, err := adminpages.ReadDirectory(ctx, call.Client.Admin, &meridianv1.GetDirectory{})
	return response.GetDirectory(), err
}

// readDirectoryEntry is readDirectory for a caller that needs only the namespace called name.
func readDirectoryEntry(ctx context.Context, call *invocation, name string) (*meridianv1.Directory, error) {
	response, err := queryDirectoryEntry(ctx, call, &meridianv1.GetDirectory{}, name)
	return response.GetDirectory(), err
}

func queryDirectoryEntry(ctx context.Context, call *invocation, query *meridianv1.GetDirectory, name string) (*meridianv1.AdminResponse, error) {
	request := &meridianv1.AdminRequest{Action: &meridianv1.AdminRequest_GetDirectory{GetDirectory: query}}
	response, _, err := adminpages.SendWithPage(ctx, call.Client.Admin, request, adminpages.SelectName(name))
	return response, err
}
