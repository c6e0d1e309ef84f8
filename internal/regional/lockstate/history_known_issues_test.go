package lockstate

import (
	"slices"
	"strings"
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
