package lockstate

import (
	"testing"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/testutil/knownissuetest"
)

// Both global logs have started at format 1, and release 0.7.0 has enabled both histories at one index.
func TestClusterWithoutALogIDRejectsAnothersCursor(t *testing.T) {
	other, f := newHistoryFixture(t, newFixture(t)), newHistoryFixture(t, newFixture(t))
	other.enableHistory()
	f.enableHistory()
	other.acquire(1, "other")
	f.acquire(1, "skipped")
	status := f.followHistory(other.followHistory("").Page.NextPageToken).Status
	knownissuetest.ExpectFailure(t, knownissuetest.Check(status == meridianv1.Status_STATUS_INVALID_ARGUMENT, "the read has %s", status), "STATUS_OK")
}
