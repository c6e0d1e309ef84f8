// Package adminpages limits the namespaces in admin responses, and joins a directory from pages.
package adminpages

import (
	"context"
	"errors"
	"fmt"

	"connectrpc.com/connect"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/client/clientcore"
	"github.com/cinderholt/meridian/internal/protocol"
)

// Sender sends one admin request to a gateway.
type Sender func(context.Context, *meridianv1.AdminRequest) (*meridianv1.AdminResponse, error)

// SelectName returns the page with the namespace called name, if that exists.
func SelectName(name string) *meridianv1.NamespacePage {
	return &meridianv1.NamespacePage{FirstName: name, MaxCount: 1}
}

// SendWithPage sends request with page. A gateway of release 0.6.0 rejects that field, so it
// then repeats the request without it, and the response has every namespace.
func SendWithPage(
	ctx context.Context, send Sender, request *meridianv1.AdminRequest, page *meridianv1.NamespacePage,
) (response *meridianv1.AdminResponse, isPage bool, err error) {
	paged := protocol.CopyShallow(request)
	paged.NamespacePage = page
	response, err = send(ctx, paged)
	if isInvalid := errors.Is(err, clientcore.ErrInvalidArgument) || connect.CodeOf(err) == connect.CodeInvalidArgument; !isInvalid {
		return response, true, err
	}
	response, err = send(ctx, request)
	return response, false, err
}

// ReadDirectory returns the answer to query with every namespace. Each page is from its own directory, so
// a namespace that is created or deleted meanwhile may be missing. All other fields are from the last page.
func ReadDirectory(ctx context.Context, send Sender, query *meridianv1.GetDirectory) (*meridianv1.AdminResponse, error) {
	request := &meridianv1.AdminRequest{Action: &meridianv1.AdminRequest_GetDirectory{GetDirectory: query}}
	var earlier *meridianv1.Directory
	for firstName := ""; ; {
		response, isPage, err := SendWithPage(ctx, send, request, &meridianv1.NamespacePage{FirstName: firstName, MaxCount: protocol.MaxNamespacesPerPage})
		current := response.GetDirectory()
		if err != nil || !isPage || current == nil {
			return response, err
		}
		if earlier != nil && (earlier.LogId != current.LogId || earlier.Index > current.Index) {
			return nil, fmt.Errorf("%w: the directory was replaced between two pages", clientcore.ErrUnavailable)
		}
		isLast := len(current.Namespaces) < protocol.MaxNamespacesPerPage
		if earlier != nil {
			current.Namespaces = append(earlier.Namespaces, current.Namespaces...)
		}
		if isLast {
			return response, nil
		}
		// No name has a character below "!".
		earlier, firstName = current, current.Namespaces[len(current.Namespaces)-1].Name+"!"
	}
}
