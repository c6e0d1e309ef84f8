package cli

import (
	"context"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/encoding/protojson"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/protocol"
)

func newElectionSetCommand() *cobra.Command {
	return newParentCommand("election-set", "Show an election set, or replace the leader of one of its elections",
		newElectionSetShowCommand(),
		newElectionMoveCommand(false, &cobra.Command{
			Use:   "move NAMESPACE/SET ELECTION",
			Short: "Hand one election over to another instance",
			Long: `The successor prepares, and the leader is then asked to stop. Balancing leaves the
election with the successor until the group's leader changes.`,
		}),
		newElectionMoveCommand(true, &cobra.Command{
			Use:   "revoke NAMESPACE/SET ELECTION",
			Short: "End one term whose work does not stop",
			Long: `The election passes on once every deadline given for the term has passed, so there
are never two leaders. The instance keeps its other elections.`,
		}),
	)
}

func newElectionSetShowCommand() *cobra.Command {
	command := &cobra.Command{Use: "show NAMESPACE/SET", Short: "Show a set's instances, leaderless elections and churn", Args: requirePathArguments(1)}
	asJSON := addJSONFlag(command)
	return bindClient(command, requestTimeout, func(ctx context.Context, call *invocation) error {
		set, err := call.GetElectionSet(ctx, call.args[0])
		if err != nil {
			return fmt.Errorf("show %s: %w", call.args[0], err)
		}
		if !*asJSON {
			return printElectionSet(call.stdout, set)
		}
		encoded, err := protojson.MarshalOptions{UseProtoNames: true, EmitDefaultValues: true}.Marshal(set)
		if err == nil {
			_, err = fmt.Fprintf(call.stdout, "%s\n", encoded)
		}
		return err
	})
}

func printElectionSet(output io.Writer, set *client.ElectionSetStatus) error {
	fmt.Fprintf(output, "%d elections: %d without a leader, %d being handed over\n", set.ElectionCount, set.LeaderlessCount, set.PendingHandoverCount)
	fmt.Fprintf(output, "%d leader changes and %d failures under the group's current leader\n", set.LeaderChangeTotal, set.FailureTotal)
	if set.UnresponsiveLeaderCount > 0 {
		fmt.Fprintf(output, "Elections with an unresponsive leader: %d\n", set.UnresponsiveLeaderCount)
	}
	if names := set.LeaderlessElections; len(names) > 0 {
		if omittedCount := int(set.LeaderlessCount) - len(names); omittedCount > 0 {
			names = append(names, fmt.Sprintf("and %d more", omittedCount))
		}
		fmt.Fprintf(output, "Without a leader: %s\n", escapeText(strings.Join(names, ", ")))
	}
	fmt.Fprintln(output)
	return printTable(output, "INSTANCE STATE LEADS STANDBY LISTS WEIGHT PRIORITY FAILURES", set.Members, func(member *meridianv1.ElectionSetMember) []any {
		state := strings.ToLower(strings.TrimPrefix(member.State.String(), "ELECTION_SET_MEMBER_STATE_"))
		if member.BackoffRemainingMs > 0 {
			state += " for " + formatMilliseconds(member.BackoffRemainingMs)
		}
		return []any{member.Label, state, member.LeaderCount, member.StandbyCount, member.ElectionCount, member.Weight, member.Priority, member.FailureCount}
	})
}

func newElectionMoveCommand(revokes bool, command *cobra.Command) *cobra.Command {
	command.Args = cobra.MatchAll(cobra.ExactArgs(2), func(_ *cobra.Command, args []string) error { return validatePaths(args[0]) })
	successor := command.Flags().String("to", "", "the label of the next leader; by default the least loaded instance")
	advice := "if its work hangs, use `meridian election-set revoke`"
	if revokes {
		advice = "this takes up to 2.5 TTLs"
	}
	return bindClient(command, operationTimeout, func(ctx context.Context, call *invocation) error {
		set, path := call.args[0], protocol.JoinElectionName(call.args[0], call.args[1])
		leader, err := call.Get(ctx, path)
		if err == nil && !leader.Held {
			err = client.ErrNotHeld
		}
		term := fmt.Sprintf("the term of %q in %s under token %d", leader.GetLabel(), path, leader.GetToken())
		if err == nil {
			printDiagnostic(call.stderr, "waiting for %s to end; %s", term, advice)
			err = call.MoveElection(ctx, set, leader.Token, &client.ElectionMove{Election: call.args[1], Successor: *successor, Revoke: revokes}, client.WithWaitForAvailability())
		}
		if err != nil {
			return fmt.Errorf("%s %s: %w", command.Name(), path, err)
		}
		return call.printResult("%s has ended", term)
	})
}
