package routing

// An admin response costs the router's thread time only for the namespaces that the client gets.

import (
	"slices"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

func (c *Connection) canRead(namespace string) bool {
	return c.options.CanRead == nil || c.options.CanRead(namespace)
}

// The command line of release 0.7.0 reads pagedBackupVersion, and states that only by paging.
const pagedBackupVersion = 5

// wouldDropSettings reports whether the sender of request, a GetDirectory, does not know some settings of the cluster.
func (r *Router) wouldDropSettings(request *meridianv1.AdminRequest) bool {
	hasHistoryID := func(namespace *meridianv1.Namespace) bool { return namespace.History.GetId() != 0 }
	switch version, readerVersion := r.clusterVersion.Load(), request.GetGetDirectory().ReaderVersion; {
	case readerVersion != 0:
		return readerVersion < version
	case request.NamespacePage == nil:
		return version >= pagedBackupVersion
	default:
		return slices.ContainsFunc(r.Directory().GetNamespaces(), hasHistoryID)
	}
}

// getForwardedPage returns the page that the recipient of request may apply, or nil. A replica
// knows no rights, and a voter must return a directory that the gateway can adopt.
func getForwardedPage(connection *Connection, request *meridianv1.AdminRequest) *meridianv1.NamespacePage {
	if request.GetGetNodeStatus() != nil && (request.NamespacePage.GetMaxCount() == 0 || connection.canRead(config.Wildcard)) {
		return request.NamespacePage
	}
	return nil
}

// expandDelta puts the directory that the delta in reply stands for into its response. It is false if that fails.
func (c *adminCall) expandDelta(reply *peerpb.AdminReply, current *meridianv1.Directory) (response *meridianv1.Response, isValid bool) {
	if reply.DirectoryDelta == nil {
		return reply.Response, true
	}
	response = reply.Response.CloneVT()
	if response.GetAdmin() == nil {
		return nil, false
	}
	if directory.GetPosition(current) == directory.GetPosition(reply.DirectoryDelta.Changed) { // The push has arrived first.
		response.Admin.Directory = current
	} else {
		response.Admin.Directory = directory.ApplyDelta(c.knownDirectory, reply.DirectoryDelta)
	}
	return response, response.Admin.Directory != nil
}

// selectPage returns a copy of response with the requested namespaces. It shares their entries, and the directory's fields.
func (c *adminCall) selectPage(response *meridianv1.Response) *meridianv1.Response {
	response = protocol.CopyShallow(response)
	if response.Admin == nil {
		return response
	}
	admin, page := protocol.CopyShallow(response.Admin), c.request.NamespacePage
	if admin.Directory != nil {
		namespaces := protocol.SelectPage(admin.Directory.Namespaces, page, (*meridianv1.Namespace).GetName, c.connection.canRead)
		admin.Directory = directory.ReplaceNamespaces(admin.Directory, namespaces)
	}
	if admin.NodeStatus != nil {
		status := protocol.CopyShallow(admin.NodeStatus)
		status.Namespaces = protocol.SelectPage(status.Namespaces, page, (*meridianv1.NamespaceStatus).GetName, c.connection.canRead)
		status.StateSize, admin.NodeStatus = status.StateSize.CloneVT(), status
	}
	response.Admin = admin
	return response
}

func (c *adminCall) sendResponse(response *meridianv1.Response) {
	connection := c.connection
	namespaceCount := len(response.Admin.GetDirectory().GetNamespaces()) + len(response.Admin.GetNodeStatus().GetNamespaces())
	if namespaceCount <= protocol.MaxNamespacesPerPage || connection.options.EncodeLarge == nil {
		connection.sendResponse(c.requestID, response)
		return
	}
	connection.options.EncodeLarge(response, protocol.IsAdminQuery(c.request), func(item []byte) {
		if !connection.isClosed {
			connection.options.Deliver(item)
		}
	})
}
