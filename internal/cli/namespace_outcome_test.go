package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

// newNamespaceResponse lists namespace, unless it is nil, as "orders".
func newNamespaceResponse(logID uint64, namespace *meridianv1.Namespace) *meridianv1.AdminResponse {
	current := &meridianv1.Directory{LogId: logID, Groups: []*meridianv1.Group{{Name: "east", Region: "east"}, {Name: "west", Region: "west"}}}
	if namespace != nil {
		namespace.Name, current.Namespaces = "orders", []*meridianv1.Namespace{namespace}
	}
	return &meridianv1.AdminResponse{Directory: current}
}

func TestDeleteReportsTheOutcomeInTheDirectory(t *testing.T) {
	runDelete := func(expectedCode int, responses ...*meridianv1.AdminResponse) string {
		started := newNamespaceResponse(1, &meridianv1.Namespace{Group: "east", Epoch: 1, CreationId: 9, Move: &meridianv1.Move{Id: 5}})
		return runCommandLine(t, answerAdminInOrder(append([]*meridianv1.AdminResponse{started}, responses...)...), "namespace delete orders --timeout 5s", expectedCode)
	}
	runDelete(0, newNamespaceResponse(1, nil))
	runDelete(0, newNamespaceResponse(1, &meridianv1.Namespace{Group: "east", Epoch: 2, CreationId: 10}))
	require.Contains(t, runDelete(exitConflict, newNamespaceResponse(2, &meridianv1.Namespace{})), "still exists")
	abort := &meridianv1.MoveAbort{MoveId: 5, Cause: meridianv1.AbortCause_ABORT_CAUSE_NAMESPACE_IN_USE}
	require.Contains(t, runDelete(exitConflict, newNamespaceResponse(1, &meridianv1.Namespace{Group: "east", Epoch: 1, CreationId: 9, LastAbort: abort})), "held lock")

	// A backup from before the creation lacks the namespace, but its holders may remain.
	restoring := newNamespaceResponse(2, nil)
	restoring.Directory.Recovery = &meridianv1.Recovery{Id: 2}
	runDelete(exitTimeout, restoring)
}

func TestDeleteOutlastsTheTimeoutOfItsGateway(t *testing.T) {
	pending := newNamespaceResponse(1, &meridianv1.Namespace{Group: "east", Move: &meridianv1.Move{Id: 5, RequiresNoLocks: true}})
	runCommandLine(t, answerAdminInOrder(nil, pending, pending, newNamespaceResponse(1, nil)), "namespace delete orders", 0)
	runCommandLine(t, answerAdminInOrder(nil, newNamespaceResponse(1, &meridianv1.Namespace{Group: "east"})), "namespace delete orders", exitUnavailable)
}

func TestMoveReportsAChangeThatOvertookIt(t *testing.T) {
	for expected, namespace := range map[string]*meridianv1.Namespace{
		"ended its locks":           {Group: "west", TableId: 7},
		"another move has followed": {Group: "east", TableId: 7, Imported: true},
	} {
		started := newNamespaceResponse(1, &meridianv1.Namespace{Group: "east", TableId: 2, Move: &meridianv1.Move{Id: 5, DestinationGroup: "west"}})
		require.Contains(t, runCommandLine(t, answerAdminInOrder(started, newNamespaceResponse(1, namespace)), "namespace move orders --to west", exitConflict), expected)
	}
}

func TestNamespaceListFailsWithoutADirectory(t *testing.T) {
	handle := answerAdminInOrder(&meridianv1.AdminResponse{NodeStatus: &meridianv1.NodeStatus{Node: "east-1"}}, nil)
	require.Contains(t, runCommandLine(t, handle, "namespace list --json", exitUnavailable), "has no directory")
}
