package delegation

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/protocol"
)

func formatBulkCreation(prefix string, count int) string {
	var text strings.Builder
	for index := 1; index < count; index++ {
		fmt.Fprintf(&text, ` additional_names: "%s-%d"`, prefix, index)
	}
	return fmt.Sprintf(`create_namespace {name: "%s-0" region: "a" %s}`, prefix, &text)
}

func TestBulkCreationIsAtomic(t *testing.T) {
	f := newFixture(t)
	expected := f.state
	for request, status := range map[string]meridianv1.Status{
		`create_namespace {name: "n" region: "a" additional_names: ["o", "b"]}`: meridianv1.Status_STATUS_ALREADY_EXISTS,
		`create_namespace {name: "n" region: "a" additional_names: "n"}`:        meridianv1.Status_STATUS_INVALID_ARGUMENT,
		`create_namespace {name: "n" region: "a" additional_names: "a/b"}`:      meridianv1.Status_STATUS_INVALID_ARGUMENT,
		formatBulkCreation("n", protocol.MaxNamespacesPerCreation+1):            meridianv1.Status_STATUS_INVALID_ARGUMENT,
	} {
		require.Equal(t, status, f.callAdmin(request).Status)
		require.Same(t, expected, f.state)
	}
}

func TestBulkCreationStaysWithinTheSupplyOfTokens(t *testing.T) {
	f := newFixture(t)
	f.runFor(5 * time.Second)
	cursor := f.state.getTokenCursor()
	f.requireAdminSuccess(formatBulkCreation("n", protocol.MaxNamespacesPerCreation))
	availableCount := protocol.Token(f.state.LastClockToken) + shareLead - cursor
	require.Less(t, f.state.getTokenCursor()-cursor, max(availableCount, 0)/2+minTotalSize)
	require.Equal(t, "a", f.findNamespace("n-255").Group)
}

func TestEarlierFormatKeepsItsLimits(t *testing.T) {
	f := newFixture(t)
	f.voters = nil
	for batch := range earlierMaxNamespaceCount / protocol.MaxNamespacesPerCreation {
		f.requireAdminSuccess(formatBulkCreation(fmt.Sprint("n", batch), protocol.MaxNamespacesPerCreation))
	}
	f.state.Version = manyNamespacesVersion - 1
	require.Contains(t, f.callAdmin(`create_namespace {name: "z" region: "a"}`).Message, "limit of 4096")
	require.Equal(t, meridianv1.Status_STATUS_FAILED_PRECONDITION, f.callAdmin(formatBulkCreation("z", 2)).Status)
}

func TestWorkDoesNotGrowWithIdleNamespaces(t *testing.T) {
	f := newFixture(t)
	for batch := range 8 {
		f.requireAdminSuccess(formatBulkCreation(fmt.Sprint("n", batch), protocol.MaxNamespacesPerCreation))
	}
	f.runFor(time.Second)
	visitCount := f.coordinator.census.visitCount
	for range 20 {
		f.now = f.now.Add(10 * time.Millisecond)
		f.planCommands()
	}
	require.Equal(t, visitCount, f.coordinator.census.visitCount)

	command, _ := f.newAdminCommand(`move_namespace {name: "n3-3" region: "b"}`)
	var result Result
	allocationCount := testing.AllocsPerRun(1, func() { result = f.state.Apply(f.index+1, command) })
	require.NotNil(t, directory.FindNamespace(result.State.Directory, "n3-3").Move)
	require.Less(t, allocationCount, float64(len(f.state.Directory.Namespaces)))
	f.coordinator.ObserveState(result.State, f.now)
	require.Equal(t, visitCount+1, f.coordinator.census.visitCount)
}
