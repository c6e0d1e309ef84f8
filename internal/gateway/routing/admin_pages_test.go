package routing

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

func publishManyNamespaces(f *fixture) (owners map[string]string) {
	owners = map[string]string{}
	for index := range 1000 {
		owners[fmt.Sprintf("n%04d", index)] = "west"
	}
	f.publishOwners(owners)
	return owners
}

func TestDirectoryUpdatesOnlyTheChangedRoutes(t *testing.T) {
	f := newFixture(t)
	owners := publishManyNamespaces(f)
	updateCount := f.router.counters.routeUpdateCount
	owners["n0001"] = "east"
	delete(owners, "n0002")
	f.publishOwners(owners)
	require.Equal(t, updateCount+2, f.router.counters.routeUpdateCount)
	require.Equal(t, "east", f.router.routes["n0001"].group.name)
	require.Len(t, f.router.routes, len(owners))
}

func TestPageCountsOnlyReadableNamespaces(t *testing.T) {
	f := newFixture(t)
	publishManyNamespaces(f)
	client := f.connect()
	client.connection.options.CanRead = func(name string) bool { return name != "n0501" }
	client.send(&meridianv1.Request{Operation: meridianv1.Operation_OPERATION_ADMIN, Admin: &meridianv1.AdminRequest{
		NamespacePage: &meridianv1.NamespacePage{FirstName: "n0500", MaxCount: 2},
		Action:        &meridianv1.AdminRequest_GetDirectory{GetDirectory: &meridianv1.GetDirectory{Cached: true}},
	}})
	page := client.requireResponse(meridianv1.Status_STATUS_OK, "").Admin.Directory.Namespaces
	require.Len(t, page, 2)
	require.Equal(t, []string{"n0500", "n0502"}, []string{page[0].Name, page[1].Name})
	require.Len(t, f.router.Directory().Namespaces, 1000)
}
