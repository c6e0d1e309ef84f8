package lockstate

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
	"github.com/cinderholt/meridian/internal/regional/lockstate/statepb"
	"github.com/cinderholt/meridian/internal/regional/lockstore"
)

func TestReturningOwnerKeepsItsTableOnlyUnderTheSameTableID(t *testing.T) {
	for tableID, expectedStatus := range map[uint64]meridianv1.Status{1: statusLocked, 7: statusOK} {
		f := newFixture(t)
		require.Equal(t, statusOK, f.acquire(1, "lock").Status)
		// The group has missed every directory in which another group was the owner.
		f.applyView(7, &meridianv1.Namespace{Group: "local", Epoch: 3, TableId: tableID})
		require.Equal(t, expectedStatus, f.write(buildAcquire(2, false, "lock")).Status, "tableID=%d", tableID)
	}
}

func TestImportedSessionGetsAFullTTLAtActivation(t *testing.T) {
	const ttl = 2 * minTransferTTL
	source, destination := newFixture(t), newFixture(t)
	source.holdWithTTL(ttl)
	source.freezeForMove("remote")
	data := encodeChanges(t, source.getTable().Capture(), &lockstore.TableCapture{})
	chunk := &peerpb.ImportChunk{Namespace: testNamespace, MoveId: 5, Data: data, Final: true}
	destination.apply(&statepb.Command{Kind: &statepb.Command_ImportChunk{ImportChunk: chunk}})

	// The source may renew the session between the import and the activation.
	destination.advanceClock(2 * ttl)
	destination.applyView(6, &meridianv1.Namespace{Group: "local", Epoch: 2, TableId: 5, Imported: true})
	require.Empty(t, destination.advanceClock(destination.context.Drift.AddMargin(ttl)-1))
	commands := destination.advanceClock(time.Second)
	require.Len(t, commands, 1)
	require.NotNil(t, commands[0].GetExpire())
}
