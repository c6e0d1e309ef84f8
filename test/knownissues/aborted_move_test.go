package knownissues

import (
	"testing"

	"github.com/cinderholt/meridian/test/simulation"
)

func TestAbortedFastMoveKeepsRemoteHolders(t *testing.T) {
	expectSimulatedFailure(t, simulation.TakeoverAfterLateAbort, `a remote holder lost its lock in a takeover after an aborted move`)
}
