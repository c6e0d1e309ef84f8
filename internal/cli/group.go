package cli

import (
	"context"

	"github.com/spf13/cobra"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/directory"
)

func newGroupCommand() *cobra.Command {
	return newParentCommand("group", "Add and remove regional groups", newGroupAddCommand(), newGroupRemoveCommand())
}

func newGroupAddCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "add GROUP --region REGION",
		Short: "Let a group own namespaces",
		Long: `Register a group in the directory. First list it in the group or additional_groups of its nodes,
reload every server, and start the nodes that are new. Its replicas then create their logs by themselves.`,
		Args: cobra.ExactArgs(1),
	}
	region := command.Flags().String("region", "", "region of the group's replicas")
	command.MarkFlagsOneRequired("region")
	return bindClient(command, requestTimeout, func(ctx context.Context, call *invocation) error {
		action := &meridianv1.AdminRequest_AddGroup{AddGroup: &meridianv1.AddGroup{Name: call.args[0], Region: *region}}
		return call.applyChange(ctx, &meridianv1.AdminRequest{Action: action}, "group "+call.args[0]+" is added", nil)
	})
}

func newGroupRemoveCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "remove GROUP",
		Short: "Remove a group that owns no namespace",
		Long: `Remove a group, and wait until no lease depends on its replicas. That takes about one
delegation duration. Keep them running until then.`,
		Args: cobra.ExactArgs(1),
	}
	return bindClient(command, operationTimeout, func(ctx context.Context, call *invocation) error {
		action := &meridianv1.AdminRequest_RemoveGroup{RemoveGroup: &meridianv1.RemoveGroup{Name: call.args[0]}}
		return call.applyChange(ctx, &meridianv1.AdminRequest{Action: action}, "group "+call.args[0]+" is removed", func() (string, error) {
			current, err := readDirectory(ctx, call)
			if directory.FindGroup(current, call.args[0]).GetRemoving() {
				return "the other groups' leases to stop depending on group " + call.args[0], nil
			}
			return "", err
		})
	})
}
