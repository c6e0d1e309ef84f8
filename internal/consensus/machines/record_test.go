package machines

import (
	"testing"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

var first, second, third = HashHardwareID("first"), HashHardwareID("second"), HashHardwareID("third")

func applyRequest(current *meridianv1.GroupMembers, id uint64, isNamed bool) *meridianv1.GroupMembers {
	requested := &meridianv1.RecordedMachine{Node: "a", Id: id, IsPending: !isNamed}
	return ApplyRequest(current, &meridianv1.GroupMembers{Nodes: []string{"a", "b"}, Machines: []*meridianv1.RecordedMachine{requested}})
}

// listIdentified returns the machines that may vouch for node a.
func listIdentified(record *meridianv1.GroupMembers) (ids []uint64) {
	for _, id := range []uint64{first, second, third, Unidentified} {
		if Identifies(Find(record, "a"), []uint64{id}) {
			ids = append(ids, id)
		}
	}
	return ids
}

func TestChangedMachineVouchesOnlyOnceItIsNamed(t *testing.T) {
	record := applyRequest(nil, first, true)
	require.Empty(t, listIdentified(record), "the group may still count any machine")
	require.True(t, Covers(Find(record, "a"), []uint64{first}))
	require.Empty(t, listIdentified(applyRequest(record, first, false)))
	record = applyRequest(record, first, true)
	require.Equal(t, []uint64{first}, listIdentified(record))

	record = applyRequest(record, second, true)
	require.Empty(t, listIdentified(record))
	require.False(t, Covers(Find(record, "a"), []uint64{second}))
	require.True(t, Identifies(Find(record, "a"), []uint64{second, first}), "one machine has both IDs")
	require.False(t, Covers(Find(applyRequest(record, third, false), "a"), []uint64{third, second}), "the group may count the first")
	require.Equal(t, []uint64{second}, listIdentified(applyRequest(record, second, true)))
}

func TestMachineWithoutUniqueIDVouchesForNothing(t *testing.T) {
	record := applyRequest(applyRequest(nil, Unidentified, false), Unidentified, true)
	require.Empty(t, listIdentified(record))
	require.False(t, HasUniqueMachine(record))
	require.True(t, Covers(Find(record, "a"), []uint64{Unidentified}))
	require.False(t, Covers(Find(record, "a"), []uint64{first}))
}

func TestSilentVoterKeepsItsMachineUntilItsRemoval(t *testing.T) {
	record := applyRequest(applyRequest(nil, first, false), first, true)
	require.False(t, IsChange(record, &meridianv1.GroupMembers{Nodes: []string{"a", "b"}}))
	require.Empty(t, ApplyRequest(record, &meridianv1.GroupMembers{Nodes: []string{"b"}}).Machines)
}
