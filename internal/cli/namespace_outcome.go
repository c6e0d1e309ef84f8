package cli

// A command learns the outcome of its move or deletion from a later directory. Another change,
// a takeover or a restore may have happened between the two.

import (
	"context"
	"errors"
	"fmt"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/protocol"
)

// checkMoveOutcome returns nil if current has the namespace as request specifies, with no sign that its locks were lost.
func checkMoveOutcome(request *meridianv1.MoveNamespace, started, current *meridianv1.Directory) error {
	before, after := directory.FindNamespace(started, request.Name), directory.FindNamespace(current, request.Name)
	owner := directory.FindGroup(current, after.GetGroup())
	isAsRequested := (request.Region == "" || request.Region == owner.GetRegion()) && (request.Group == "" || request.Group == owner.GetName()) &&
		(request.Policy == meridianv1.Policy_POLICY_UNSPECIFIED || request.Policy == after.GetPolicy()) &&
		(request.MaxTtlMs == nil || *request.MaxTtlMs == after.GetMaxTtlMs())
	var outcome string
	switch hasNewTable := after.GetTableId() != before.GetTableId(); {
	case after == nil:
		return fmt.Errorf("%w: namespace %s was removed before the outcome of its move was read", client.ErrFailedPrecondition, request.Name)
	case current.LogId != started.GetLogId() || after.Group == "" || hasNewTable && !after.Imported:
		outcome = "was overtaken by a takeover or a recovery, which ended its locks"
	case isAsRequested:
		return nil
	case hasNewTable:
		outcome = "has ended, and another move has followed it"
	case after.LastAbort != nil && after.LastAbort.MoveId >= before.GetMove().GetId():
		cause, remedy := directory.DescribeAbort(after)
		outcome = fmt.Sprintf("was aborted, because %s (%s)", cause, remedy)
	default:
		outcome = "was aborted, or undone by another change"
	}
	return fmt.Errorf("%w: the move of namespace %s %s; it belongs to group %q with policy %q",
		client.ErrFailedPrecondition, request.Name, outcome, owner.GetName(), protocol.FormatPolicy(after.Policy))
}

// startDeletion returns a directory in which the deletion is pending or complete. A gateway
// answers one without force only with its outcome, and is unavailable if that takes too long.
func startDeletion(ctx context.Context, call *invocation, request *meridianv1.DeleteNamespace) (*meridianv1.Directory, error) {
	response, err := call.Admin(ctx, &meridianv1.AdminRequest{Action: &meridianv1.AdminRequest_DeleteNamespace{DeleteNamespace: request}})
	if errors.Is(err, client.ErrUnavailable) && !request.Force {
		cached, readErr := queryDirectoryEntry(ctx, call, &meridianv1.GetDirectory{Cached: true}, request.Name)
		if readErr == nil && directory.IsBeingDeleted(directory.FindNamespace(cached.Directory, request.Name)) {
			return cached.Directory, nil
		}
	}
	return response.GetDirectory(), err
}

// waitForDeletion returns nil once the namespace that is being deleted in started is gone, and can have no holder.
func waitForDeletion(ctx context.Context, call *invocation, started *meridianv1.Directory, name string) error {
	if directory.FindNamespace(started, name) == nil {
		return nil
	}
	return call.waitUntilDone(ctx, func() (pending string, err error) {
		current, err := readDirectoryEntry(ctx, call, name)
		if err != nil {
			return "", err
		}
		switch isPending, err := directory.CheckDeletion(started, current, name); {
		case err != nil:
			return "", fmt.Errorf("%w: %w", client.ErrFailedPrecondition, err)
		case isPending:
			return "the locks of namespace " + name + " to expire", nil
		}
		return "", nil
	})
}
