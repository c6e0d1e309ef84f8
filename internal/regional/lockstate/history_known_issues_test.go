package lockstate

import (
	"slices"
	"strings"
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

// The other replicas have restarted too, so no fetch finds the block.
func TestRestartDuringAStallLeavesNoGapInTheHistory(t *testing.T) {
	owner := newCopyFixture(t)
	f := newHistoryFixture(t, owner.fixture)
	owner.namespace.History = newHistorySettings()
	f.apply(owner.buildView("owner", owner.namespace))
	f.archiveGrants(f.context.Index)
	owner.send(fromRemote, buildAcquire(1, false, "uncopied"))
	held := owner.outputs[owner.send(fromLocal, buildAcquire(2, false, "local"))]
	owner.send(fromLocal, buildRelease(2, held.Token, "local"))
	f.archiveGrants(f.context.Index)

	owner.replaceLeader(owner.restoreSnapshot())
	owner.synchronize()
	lines := f.listHistory()
	isListed := slices.ContainsFunc(lines, func(line string) bool { return strings.HasPrefix(line, "local ") })
	knownissuetest.ExpectFailure(t, knownissuetest.Check(isListed, "the history has %q", lines), "GAP_CAUSE_NOT_REPLICATED")
}
