package lockstate

import (
	"testing"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/regional/grantlog"
	"github.com/cinderholt/meridian/internal/testutil/knownissuetest"
)

// Two clusters have enabled a history of one namespace at the same index, with release 0.7.0, so neither has an ID.
func TestEarlierCursorIsRejectedByAnotherCluster(t *testing.T) {
	other, f := newHistoryFixture(t, newFixture(t)), newHistoryFixture(t, newFixture(t))
	other.enableHistory()
	f.enableHistory()
	cursor := grantlog.Cursor{Revision: other.acquire(1, "other").Token}
	f.acquire(1, "skipped")
	f.acquire(1, "listed")
	request := buildHistoryRead()
	request.List.PageToken, f.response = cursor.Encode(grantlog.NewHistoryID(testNamespace, other.getTable().Namespace.History)), nil
	for f.read(request); f.response == nil; {
		f.archiveGrants(f.context.Index)
	}
	var names []string
	for _, record := range f.response.Page.GetHistory() {
		names = append(names, record.Name)
	}
	failure := knownissuetest.Check(f.response.Status == meridianv1.Status_STATUS_INVALID_ARGUMENT, "the read has %s, and lists %q", f.response.Status, names)
	knownissuetest.ExpectFailure(t, failure, `STATUS_OK, and lists \["listed"\]`)
}
