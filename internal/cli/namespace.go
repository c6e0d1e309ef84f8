package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/observability/clusterstatus"
	"github.com/cinderholt/meridian/internal/protocol"
)

func newNamespaceCommand() *cobra.Command {
	return newParentCommand("namespace", "Create, list, move and delete namespaces",
		newNamespaceCreateCommand(), newNamespaceListCommand(), newNamespaceDeleteCommand(),
		newNamespaceMoveCommand(), newNamespaceSetPolicyCommand(), newNamespaceSetMaxTTLCommand(), newNamespaceSetFailoverCommand(),
		newNamespaceSetHistoryCommand())
}

// probeUntilServing reads a lock of the namespace until that succeeds.
func probeUntilServing(ctx context.Context, call *invocation, name string) error {
	return call.waitUntilDone(ctx, func() (string, error) {
		if _, err := call.Get(ctx, name+"/probe"); !errors.Is(err, client.ErrUnavailable) {
			return "", err
		}
		return fmt.Sprintf("namespace %s to serve", name), nil
	})
}

// waitUntilServing then prints the namespace's owner in current.
func waitUntilServing(ctx context.Context, call *invocation, current *meridianv1.Directory, name string) error {
	if err := probeUntilServing(ctx, call, name); err != nil {
		return err
	}
	namespace := directory.FindNamespace(current, name)
	owner := directory.FindGroup(current, namespace.GetGroup())
	settings := "policy " + protocol.FormatPolicy(namespace.GetPolicy())
	if namespace.GetMaxTtlMs() != 0 {
		settings += fmt.Sprintf(", maximum TTL %s", directory.GetMaxTTL(current, namespace))
	}
	if namespace.GetHistory() != nil {
		settings += ", " + formatHistorySettings(namespace.History)
	}
	return call.printResult("namespace %s serves in region %s (group %s, %s)", name, owner.GetRegion(), owner.GetName(), settings)
}

func newNamespaceListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List namespaces with their owners", Args: cobra.NoArgs}
	asJSON := addJSONFlag(command)
	return bindClient(command, requestTimeout, func(ctx context.Context, call *invocation) error {
		report, err := clusterstatus.BuildReport(ctx, call.Client)
		if err != nil {
			return err
		}
		for _, warning := range report.Warnings {
			if warning.Code == "no_directory" {
				return fmt.Errorf("%w: %s", client.ErrUnavailable, warning.Message)
			}
		}
		if *asJSON {
			return printJSON(call.stdout, report.Namespaces...)
		}
		return printNamespaces(call.stdout, report.Namespaces)
	})
}

func newNamespaceDeleteCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "delete NAMESPACE [--confirm NAMESPACE]",
		Short: "Delete a namespace, and wait until it is gone",
		Long: `Stop the namespace's renewals, and delete it once no holder can be left. All of its locks are lost.
If a lock is held, or the owner cannot be asked, the command needs --confirm.`,
		Args: cobra.ExactArgs(1),
	}
	confirmation := command.Flags().String("confirm", "", "repeat the name to delete a namespace that is in use")
	return bindClient(command, residualTimeout, func(ctx context.Context, call *invocation) error {
		name := call.args[0]
		request := &meridianv1.DeleteNamespace{Name: name, Force: *confirmation == name}
		started, err := startDeletion(ctx, call, request)
		if err == nil {
			err = waitForDeletion(ctx, call, started, name)
		}
		if errors.Is(err, client.ErrFailedPrecondition) && !request.Force {
			return fmt.Errorf("%w\nTo end all of its locks, add --confirm %s", err, name)
		} else if err != nil {
			return err
		}
		return call.printResult("namespace %s is deleted", name)
	})
}

func newNamespaceSetFailoverCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "set-failover NAMESPACE REGION,...|--nearest",
		Short: "Replace the regions that may take a namespace over, in order of preference",
		Args:  cobra.RangeArgs(1, 2),
	}
	isNearest := command.Flags().Bool("nearest", false, "allow every region, nearest first")
	return bindClient(command, operationTimeout, func(ctx context.Context, call *invocation) error {
		if *isNearest == (len(call.args) == 2) {
			return newUsageError("set-failover needs either a list of regions or --nearest")
		}
		request, description := &meridianv1.SetFailoverRegions{Name: call.args[0]}, "the nearest healthy region"
		if !*isNearest {
			request.FailoverRegions = strings.Split(call.args[1], ",")
			description = strings.Join(request.FailoverRegions, ", then ")
		}
		if _, err := call.Admin(ctx, &meridianv1.AdminRequest{Action: &meridianv1.AdminRequest_SetFailoverRegions{SetFailoverRegions: request}}); err != nil {
			return err
		}
		return call.printResult("namespace %s fails over to %s", request.Name, description)
	})
}
