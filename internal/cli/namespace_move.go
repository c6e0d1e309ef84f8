package cli

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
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
		Use:   "set-policy NAMESPACE any-peer|majority|fast|pinned",
		Short: "Change the lease policy of a namespace, keeping its locks",
		Args:  cobra.ExactArgs(2),
	}
	return bindClient(command, operationTimeout, func(ctx context.Context, call *invocation) error {
		policy, err := protocol.ParsePolicy(call.args[1])
		if err != nil || policy == meridianv1.Policy_POLICY_UNSPECIFIED {
			return newUsageError("policy (%q) must be any-peer, majority, fast or pinned", call.args[1])
		}
		return moveNamespace(ctx, call, &meridianv1.MoveNamespace{Name: call.args[0], Policy: policy})
	})
}

func moveNamespace(ctx context.Context, call *invocation, request *meridianv1.MoveNamespace) error {
	response, err := call.requestChange(ctx, &meridianv1.AdminRequest{Action: &meridianv1.AdminRequest_MoveNamespace{MoveNamespace: request}}, moveStartTimeout)
	if err != nil {
		return err
	}
	current, err := waitForMove(ctx, call, response.Directory, request.Name)
	if err != nil {
		return err
	}
	if err := checkMoveOutcome(request, response.Directory, current); err != nil {
		return err
	}
	return waitUntilServing(ctx, call, current, request.Name)
}

// waitForMove returns a directory in which the move that the namespace has in
// started, if any, has ended by a transfer, an abort or a takeover.
func waitForMove(ctx context.Context, call *invocation, started *meridianv1.Directory, name string) (*meridianv1.Directory, error) {
	move := directory.FindNamespace(started, name).GetMove()
	if move == nil {
		return started, nil
	}
	var current *meridianv1.Directory
	err := call.waitUntilDone(ctx, func() (_ string, err error) {
		if current, err = readDirectoryEntry(ctx, call, name); directory.FindNamespace(current, name).GetMove().GetId() != move.Id {
			return "", err
		}
		return "the transfer of namespace " + name, nil
	})
	return current, err
}
