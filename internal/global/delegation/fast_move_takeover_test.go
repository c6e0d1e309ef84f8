package delegation

import (
	"testing"
	"time"

	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/protocol"
)

func TestFastTakeoverRepeatsNoWaitOfARecentMove(t *testing.T) {
	f := newSecondaryFixture(t)
	f.runFor(time.Minute) // A new leader logs the progress of every residual validity.
	f.requireAdminSuccess(`move_namespace {name: "fast" region: "b"}`)
	f.releaseOwnership("fast")
	f.reports.registeredIndexes["a"] = protocol.DirectoryIndex(f.index)
	f.runFor(3 * time.Second)

	f.stoppedGroups = []string{"b"}
	f.requireTransitionAfter(testDrift.AddMargin(directory.DefaultFastDuration+secondaryOverrun)+time.Second/2, func() bool {
		owner := f.findNamespace("fast").Group
		return owner != "" && owner != "b"
	})
}
