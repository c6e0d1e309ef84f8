package cli

import (
	"cmp"
	"context"
	"strings"

	"github.com/spf13/cobra"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/observability/clusterstatus"
)

const (
	destroyedRisk = `One delegation duration after this attestation, takeovers proceed without the
confirmation of the attested nodes, and the locks of their namespaces are lost.
It is rejected while one of them answers. If one is only partitioned, or ever
runs again with its data, A LOCK CAN HAVE TWO HOLDERS. It cannot be undone.`

	stoppedRisk = `Make certain that no unreachable machine runs one of these nodes, and that none starts
one in the next minute. A missing node may return after that, but a replaced machine must not.
Install the current configuration first.
A group that waits for them then recovers, and LOSES ALL OF ITS LOCKS.
If such a machine is only partitioned or paused, A LOCK CAN HAVE TWO HOLDERS.`

	diskCurrentRisk = `This is "attest stopped NODE", told to one role of NODE alone. It stands for no other node.
A regional group that waits for it then recovers, and LOSES ALL OF ITS LOCKS.
If NODE still runs on another machine, A LOCK CAN HAVE TWO HOLDERS.`
)

func newAttestCommand() *cobra.Command {
	return newParentCommand("attest", "State a fact that the cluster cannot verify, to unblock recovery",
		newAttestStoppedCommand(), newAttestDestroyedCommand(), newAttestDiskCurrentCommand())
}

// addConfirmFlag adds --confirm and risk to command. The result checks the flag,
// which must repeat the subject so that an edited command line is not pre-confirmed.
func addConfirmFlag(command *cobra.Command, risk string) (checkConfirmation func(subject string) error) {
	command.Long = command.Short + ".\n\n" + risk
	confirmation := command.Flags().String("confirm", "", "repeat the attested name to accept the risk")
	return func(subject string) error {
		if subject == "" || *confirmation != subject {
			return newUsageError("nothing was attested: confirmation is required\n%s\nTo accept this risk, add --confirm %s", risk, subject)
		}
		return nil
	}
}

func newAttestStoppedCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "stopped NODE[,NODE...] --confirm NODE[,NODE...]",
		Short: "State that no unreachable machine runs these nodes",
		Args:  cobra.ExactArgs(1),
	}
	checkConfirmation := addConfirmFlag(command, stoppedRisk)
	return bindClient(command, requestTimeout, func(ctx context.Context, call *invocation) error {
		if err := checkConfirmation(call.args[0]); err != nil {
			return err
		}
		if err := clusterstatus.AttestStopped(ctx, call, strings.Split(call.args[0], ",")); err != nil {
			return err
		}
		return call.printResult("attested as stopped: %s; start no stopped process of those nodes for one minute", call.args[0])
	})
}

func newAttestDestroyedCommand() *cobra.Command {
	var attestation meridianv1.AttestDestroyed
	command := &cobra.Command{
		Use:   "destroyed (--voter NODE | --group GROUP | --region REGION) --confirm NAME",
		Short: "State that a voter, a group or a whole region will never run again",
		Args:  cobra.NoArgs,
	}
	command.Flags().StringVar(&attestation.Voter, "voter", "", "the destroyed voter or witness")
	command.Flags().StringVar(&attestation.Group, "group", "", "the destroyed regional group")
	command.Flags().StringVar(&attestation.Region, "region", "", "the destroyed region")
	checkConfirmation := addConfirmFlag(command, destroyedRisk)
	return bindClient(command, requestTimeout, func(ctx context.Context, call *invocation) error {
		subject := cmp.Or(attestation.Voter, attestation.Group, attestation.Region)
		if subject == "" || subject != attestation.Voter+attestation.Group+attestation.Region {
			return newUsageError("exactly one of --voter NODE, --group GROUP and --region REGION is required")
		}
		if err := checkConfirmation(subject); err != nil {
			return err
		}
		action := &meridianv1.AdminRequest_AttestDestroyed{AttestDestroyed: &attestation}
		return call.applyChange(ctx, &meridianv1.AdminRequest{Action: action},
			subject+" is attested as destroyed, which takes effect after one delegation duration", nil)
	})
}

func newAttestDiskCurrentCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "disk-current NODE --role replica|voter --confirm NODE",
		Short: "State that a running node has the only disk in use under its name",
		Args:  cobra.ExactArgs(1),
	}
	roles := map[string]meridianv1.Role{"replica": meridianv1.Role_ROLE_REPLICA, "voter": meridianv1.Role_ROLE_VOTER}
	roleName := command.Flags().String("role", "", "the recovering role: replica or voter")
	group := command.Flags().String("group", "", "the group of the recovering replica (default: the node's first)")
	checkConfirmation := addConfirmFlag(command, diskCurrentRisk)
	return bindClient(command, requestTimeout, func(ctx context.Context, call *invocation) error {
		node := call.args[0]
		role, isKnown := roles[*roleName]
		if !isKnown {
			return newUsageError("--role (%q) must be replica or voter", *roleName)
		}
		if err := checkConfirmation(node); err != nil {
			return err
		}
		action := &meridianv1.AdminRequest_AttestDiskCurrent{AttestDiskCurrent: &meridianv1.AttestDiskCurrent{}}
		return call.applyChange(ctx, &meridianv1.AdminRequest{Node: node, Role: role, Group: *group, Action: action}, "the disk of "+node+" is attested as current", nil)
	})
}
