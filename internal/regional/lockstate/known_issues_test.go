package lockstate

import (
	"testing"

	"github.com/cinderholt/meridian/internal/testutil/knownissuetest"
)

func TestTombstoneOutlastsAFloodOfSessions(t *testing.T) {
	const floodSessionCount = 1 << 21
	f := newFixture(t)
	delayed := buildAcquire(1, true, "a")
	f.buildBatch(delayed)
	f.closeSessions(1, 1)
	for key := range uint64(floodSessionCount) {
		f.getTable().AppendTombstone(1<<63 | key) // As the reclamation of another identity's session does.
	}
	status := f.write(delayed).Status
	knownissuetest.ExpectFailure(t, status == statusExpired, "the delayed acquire of a closed session gets %s, and not %s", statusExpired, status)
}
