package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/protocol"
)

// moveStartTimeout covers a group's first lease renewal, and the wait for a token range after a recovery.
const moveStartTimeout = 30 * time.Second

func newNamespaceMoveCommand() *cobra.Command {
	var request meridianv1.MoveNamespace
	command := &cobra.Command{
		Use:   "move NAMESPACE --to REGION",
		Short: "Move a namespace with its holders and waiters, and wait until it serves",
		Args:  cobra.ExactArgs(1),
	}
	command.Flags().StringVar(&request.Region, "to", "", "destination region")
	command.Flags().StringVar(&request.Group, "to-group", "", "destination group")
	return bindClient(command, operationTimeout, func(ctx context.Context, call *invocation) error {
		if (request.Region == "") == (request.Group == "") {
			return newUsageError("exactly one of --to REGION and --to-group GROUP is required")
		}
		request.Name = call.args[0]
		return moveNamespace(ctx, call, &request)
	})
}

func newNamespaceSetPolicyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "set-policy NAMESPACE any-peer|majority|pinned",
		Short: "Change the lease policy of a namespace, keeping its locks",
		Args:  cobra.ExactArgs(2),
	}
	return bindClient(command, operationTimeout, func(ctx context.Context, call *invocation) error {
		policy, err := protocol.ParsePolicy(call.args[1])
		if err != nil || policy == meridianv1.Policy_POLICY_UNSPECIFIED {
			return newUsageError("policy (%q) must be any-peer, majority or pinned", call.args[1])
		}
		return moveNamespace(ctx, call, &meridianv1.MoveNamespace{Name: call.args[0], Policy: policy})
	})
}

func moveNamespace(ctx context.Context, call *invocation, request *meridianv1.MoveNamespace) error {
	response, err := call.requestChange(ctx, &meridianv1.AdminRequest{Action: &meridianv1.AdminRequest_MoveNamespace{MoveNamespace: request}}, moveStartTimeout)
	if err != nil {
		return err
	}
	current, err := waitForMove(ctx, call, response.Directory, request.Name, "the transfer of namespace "+request.Name)
	if err != nil {
		return err
	}
	namespace := directory.FindNamespace(current, request.Name)
	owner := directory.FindGroup(current, namespace.GetGroup())
	if request.Region != "" && request.Region != owner.GetRegion() ||
		request.Group != "" && request.Group != owner.GetName() ||
		request.Policy != meridianv1.Policy_POLICY_UNSPECIFIED && request.Policy != namespace.GetPolicy() {
		return fmt.Errorf("%w: the move of namespace %s was aborted%s; it belongs to group %q with policy %q",
			client.ErrFailedPrecondition, request.Name, explainAbort(directory.FindNamespace(response.Directory, request.Name), namespace),
			owner.GetName(), protocol.FormatPolicy(namespace.GetPolicy()))
	}
	return waitUntilServing(ctx, call, current, request.Name)
}

// explainAbort returns a clause with the cause that ended the move of started, or ""
// if the directory has none.
func explainAbort(started, current *meridianv1.Namespace) string {
	switch abort := current.GetLastAbort(); {
	case abort != nil && abort.MoveId >= started.GetMove().GetId():
		cause, remedy := directory.DescribeAbort(current)
		return fmt.Sprintf(", because %s (%s)", cause, remedy)
	case current.GetGroup() == "" || current.GetTableId() != started.GetTableId():
		return fmt.Sprintf(", because group %s lost the namespace", started.GetGroup())
	}
	return ""
}

// waitForMove returns a directory in which the move that the namespace has in
// started, if any, has ended by a transfer, an abort or a takeover.
func waitForMove(ctx context.Context, call *invocation, started *meridianv1.Directory, name, pending string) (*meridianv1.Directory, error) {
	move := directory.FindNamespace(started, name).GetMove()
	if move == nil {
		return started, nil
	}
	var current *meridianv1.Directory
	err := call.waitUntilDone(ctx, func() (_ string, err error) {
		if current, err = readDirectory(ctx, call); directory.FindNamespace(current, name).GetMove().GetId() != move.Id {
			return "", err
		}
		return pending, nil
	})
	return current, err
}

// readDirectory is linearizable, so it needs the global quorum.
func readDirectory(ctx context.Context, call *invocation) (*meridianv1.Directory, error) {
	response, err := call.Admin(ctx, &meridianv1.AdminRequest{Action: &meridianv1.AdminRequest_GetDirectory{GetDirectory: &meridianv1.GetDirectory{}}})
	return response.GetDirectory(), err
}
