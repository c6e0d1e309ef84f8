package routing

import (
	"testing"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

func TestBackupByAnOutdatedCommandLineIsRejected(t *testing.T) {
	f := newFixture(t)
	f.router.clusterVersion.Store(pagedBackupVersion)
	client, query := f.connect(), newDirectoryQuery(true)
	query.Admin.GetGetDirectory().Complete = true
	client.send(query)
	client.requireResponse(meridianv1.Status_STATUS_FAILED_PRECONDITION, "upgrade the command line")

	query.Admin.NamespacePage = &meridianv1.NamespacePage{MaxCount: 10}
	client.send(query)
	client.requireResponse(meridianv1.Status_STATUS_OK, "")

	f.router.Directory().Namespaces[0].History = &meridianv1.HistorySettings{Id: 7}
	client.send(query)
	client.requireResponse(meridianv1.Status_STATUS_FAILED_PRECONDITION, "upgrade the command line")

	query.Admin.GetGetDirectory().ReaderVersion = 6
	client.send(query)
	client.requireResponse(meridianv1.Status_STATUS_OK, "")
}
