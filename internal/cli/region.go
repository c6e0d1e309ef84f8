package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/directory"
)

func newRegionCommand() *cobra.Command {
	drain := &cobra.Command{Use: "drain REGION", Short: "Move every namespace out of a region, and wait until none is left", Args: cobra.ExactArgs(1)}
	undrain := &cobra.Command{Use: "undrain REGION", Short: "End a drain, so that the region's namespaces move back", Args: cobra.ExactArgs(1)}
	return newParentCommand("region", "Drain a region for maintenance",
		bindClient(drain, operationTimeout, drainRegion), bindClient(undrain, requestTimeout, undrainRegion))
}

func newDrainRequest(region string, draining bool) *meridianv1.AdminRequest {
	return &meridianv1.AdminRequest{Action: &meridianv1.AdminRequest_DrainRegion{DrainRegion: &meridianv1.DrainRegion{Region: region, Draining: draining}}}
}

func drainRegion(ctx context.Context, call *invocation) error {
	region := call.args[0]
	return call.applyChange(ctx, newDrainRequest(region, true), "region "+region+" is drained", func() (string, error) {
		current, err := readDirectory(ctx, call)
		var remaining []string
		for _, namespace := range current.GetNamespaces() {
			owner, destination := directory.FindGroup(current, namespace.Group), directory.FindGroup(current, namespace.Move.GetDestinationGroup())
			if owner.GetRegion() == region || destination.GetRegion() == region {
				remaining = append(remaining, namespace.Name)
			}
		}
		if len(remaining) == 0 {
			return "", err
		}
		return fmt.Sprintf("namespace %s to leave region %s, with %d more after it", remaining[0], region, len(remaining)-1), nil
	})
}

func undrainRegion(ctx context.Context, call *invocation) error {
	return call.applyChange(ctx, newDrainRequest(call.args[0], false), "region "+call.args[0]+" accepts namespaces; its own move back by failback", nil)
}
