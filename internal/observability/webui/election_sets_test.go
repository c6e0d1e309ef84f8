package webui

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/observability/clusterstatus"
)

func TestSetStaysListedThroughAnOutageButNotAfterACleanStop(t *testing.T) {
	var history setHistory
	now := time.Unix(1e9, 0)
	listAbsences := func(namespace clusterstatus.Namespace, sets ...clusterstatus.ElectionSet) (absences []string) {
		for _, row := range history.listSets(&clusterstatus.Report{Namespaces: []clusterstatus.Namespace{namespace}, ElectionSets: sets}, now) {
			absences = append(absences, row.Absence)
		}
		return absences
	}
	set := clusterstatus.ElectionSet{Namespace: "orders", Name: "books"}
	serving := clusterstatus.Namespace{Name: "orders", State: clusterstatus.StateServing}
	takenOver := serving
	takenOver.TakenOverAt = now

	require.Equal(t, []string{""}, listAbsences(serving, set))
	require.Empty(t, listAbsences(clusterstatus.Namespace{Name: "other"}))
	require.Equal(t, []string{"not reported by its owner"}, listAbsences(clusterstatus.Namespace{Name: "orders", State: clusterstatus.StateUnreachable}))
	require.Equal(t, []string{"no instances since the takeover"}, listAbsences(takenOver))
	require.Equal(t, []string{""}, listAbsences(takenOver, set))
	require.Empty(t, listAbsences(takenOver))

	listAbsences(serving, set)
	now = now.Add(clusterstatus.TakeoverRetention + time.Second)
	require.Empty(t, listAbsences(takenOver))
}
