package cli

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/spf13/cobra"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/lease/quorum"
)

func newMemberCommand() *cobra.Command {
	add := &cobra.Command{
		Use:   "add NODE",
		Short: "Add a replica, voter or witness, and wait until it votes",
		Long: `Add NODE to a group. First add it to the configuration file, reload every server,
and start it with an empty data directory.`,
		Args: cobra.ExactArgs(1),
	}
	remove := &cobra.Command{Use: "remove NODE", Short: "Remove a replica, voter or witness, and wait until no quorum needs it", Args: cobra.ExactArgs(1)}
	transfer := &cobra.Command{
		Use:   "transfer-leadership [NODE]",
		Short: "Transfer leadership to NODE, or to the member with the longest log",
		Args:  cobra.MaximumNArgs(1),
	}
	return newParentCommand("member", "Change the members or the leader of a consensus group",
		bindMemberCommand(add, operationTimeout, addMember),
		bindMemberCommand(remove, operationTimeout, removeMember),
		bindMemberCommand(transfer, requestTimeout, transferLeadership))
}

// bindMemberCommand calls run with the selected group, which is "" for --global.
func bindMemberCommand(command *cobra.Command, defaultTimeout time.Duration, run func(ctx context.Context, call *invocation, group string) error) *cobra.Command {
	command.Use += " (--group GROUP | --global)"
	group := command.Flags().String("group", "", "act on this regional group")
	isGlobal := command.Flags().Bool("global", false, "act on the global group")
	return bindClient(command, defaultTimeout, func(ctx context.Context, call *invocation) error {
		// Values are compared, so that --group "$UNSET" cannot select the global group.
		if *isGlobal == (*group != "") {
			return newUsageError("exactly one of --group GROUP and --global is required")
		}
		return run(ctx, call, *group)
	})
}

func getLeaderStatus(ctx context.Context, call *invocation, group string) (*meridianv1.ConsensusStatus, error) {
	action := &meridianv1.AdminRequest_GetNodeStatus{GetNodeStatus: &meridianv1.GetNodeStatus{}}
	response, err := call.Admin(ctx, &meridianv1.AdminRequest{Group: group, Action: action})
	return response.GetNodeStatus().GetConsensus(), err
}

func addMember(ctx context.Context, call *invocation, group string) error {
	node := call.args[0]
	action := &meridianv1.AdminRequest_AddMember{AddMember: &meridianv1.AddMember{Node: node}}
	return call.applyChange(ctx, &meridianv1.AdminRequest{Group: group, Action: action}, "node "+node+" is a voting member", func() (string, error) {
		if status, err := getLeaderStatus(ctx, call, group); err != nil || slices.Contains(status.GetVoters(), node) {
			return "", err
		}
		return "node " + node + " to start, catch up and vote", nil
	})
}

func removeMember(ctx context.Context, call *invocation, group string) error {
	action := &meridianv1.AdminRequest_RemoveMember{RemoveMember: &meridianv1.RemoveMember{Node: call.args[0]}}
	return call.applyChange(ctx, &meridianv1.AdminRequest{Group: group, Action: action}, "node "+call.args[0]+" is removed", func() (string, error) {
		if status, err := getLeaderStatus(ctx, call, group); err != nil || slices.Contains(status.GetVoters(), call.args[0]) {
			return "node " + call.args[0] + " to stop voting", err
		}
		current, err := readDirectory(ctx, call)
		if errors.Is(err, client.ErrUnavailable) && group != "" {
			printDiagnostic(call.stderr, "the leases count node %s as a failed acceptor until the global group is available: %v", call.args[0], err)
			return "", nil
		}
		if slices.Contains(quorum.ListAcceptorsInUse(current), quorum.AcceptorID{Node: call.args[0], Group: group}) {
			return "the terms of the leases to omit node " + call.args[0], nil
		}
		return "", err
	})
}

func transferLeadership(ctx context.Context, call *invocation, group string) error {
	transfer := &meridianv1.TransferLeadership{}
	if len(call.args) > 0 {
		transfer.Node = call.args[0]
	}
	status, err := getLeaderStatus(ctx, call, group)
	if err != nil {
		return err
	}
	previous := status.GetLeader()
	action := &meridianv1.AdminRequest_TransferLeadership{TransferLeadership: transfer}
	if _, err := call.Admin(ctx, &meridianv1.AdminRequest{Group: group, Action: action}); err != nil {
		return err
	}
	err = call.waitUntilDone(ctx, func() (_ string, err error) {
		status, err = getLeaderStatus(ctx, call, group)
		if leader := status.GetLeader(); err != nil || leader == transfer.Node || transfer.Node == "" && leader != previous {
			return "", err
		}
		return "node " + status.GetLeader() + " to transfer leadership", nil
	})
	if err != nil {
		return err
	}
	return call.printResult("node %s is the leader", status.GetLeader())
}
