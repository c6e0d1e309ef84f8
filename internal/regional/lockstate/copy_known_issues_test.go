package lockstate

import (
	"testing"

	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/testutil/knownissuetest"
)

func TestViewOfALargeTakeoverFitsInShortEntries(t *testing.T) {
	_, takeover := prepareTakeover(t, protocol.MaxNamespaceCount/2)
	failure := knownissuetest.Check(takeover.SizeVT() < 1<<20, "one command has %d bytes", takeover.SizeVT())
	knownissuetest.ExpectFailure(t, failure, `one command has \d+ bytes`)
}
