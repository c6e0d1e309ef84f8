package lockstate

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/testutil/knownissuetest"
)

func TestNewLeaderCopiesOnlyItsBacklog(t *testing.T) {
	f := newCopyFixture(t)
	f.skipsInvariants, f.secondary.skipsInvariants = true, true
	for index := range maxChangeChunkSize / protocol.MaxNameLength {
		f.send(fromRemote, buildAcquire(1, false, fmt.Sprintf("%0*d", protocol.MaxNameLength, index)))
		f.advanceCopies()
	}
	f.replaceLeader(f.state)
	f.advanceCopies()
	failure := knownissuetest.Check(f.getTable().tracker.stream.whole == nil, "the new leader sends a whole copy")
	knownissuetest.ExpectFailure(t, failure, "sends a whole copy")
}

func TestViewOfALargeTakeoverFitsInShortEntries(t *testing.T) {
	_, takeover := prepareTakeover(t, protocol.MaxNamespaceCount/2)
	failure := knownissuetest.Check(takeover.SizeVT() < 1<<20, "one command has %d bytes", takeover.SizeVT())
	knownissuetest.ExpectFailure(t, failure, `one command has \d+ bytes`)
}

func TestLocalReadIgnoresUncopiedRecordsBeyondTheListLimit(t *testing.T) {
	const lockCount = 20
	f := newCopyFixture(t)
	f.complete(fromRemote, buildAcquire(1, false, "copied"))
	for index := range lockCount {
		f.send(fromRemote, buildAcquire(1, false, fmt.Sprint(index)))
	}
	require.False(t, f.isReadDelayed("unused"))
	f.state.limitListedChanges(lockCount * listedChangeOverhead / 2)
	failure := knownissuetest.Check(!f.isReadDelayed("unused"), "the read of an unused lock waits, with %d listed changes", len(f.getTable().tracker.changes))
	knownissuetest.ExpectFailure(t, failure, "with 0 listed changes")
}
