package routing

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

func TestFrameOfManyWatchesDoesNotDelayAnotherClient(t *testing.T) {
	const watchCount = 3000
	f := newFixture(t)
	flooder, other := f.connect(), f.connect()
	flooder.connection.options.Identity, flooder.connection.options.GetWatchLimit = testIdentity+1, nil
	f.holdsCallbacks = true
	flooder.send(slices.Repeat([]*meridianv1.Request{newWatch("lock")}, watchCount)...)
	flooder.send(&meridianv1.Request{Operation: meridianv1.Operation_OPERATION_UNWATCH, WatchId: watchCount})
	other.send(newWatch("lock"))
	require.Empty(t, flooder.connection.watches)
	require.Len(t, other.connection.watches, 1)

	f.holdsCallbacks = false
	f.runCallbacks()
	require.Len(t, flooder.connection.watches, watchCount-1)
	f.router.Disconnect(flooder.connection)
	f.runCallbacks()
	require.Len(t, f.router.watches.accounts, 1)
}
