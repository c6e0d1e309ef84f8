package cli

import (
	"context"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/directory"
)

func newRegionCommand() *cobra.Command {
	drain := &cobra.Command{Use: "drain REGION", Short: "Move every namespace out of a region, and wait until it can be stopped", Args: cobra.ExactArgs(1)}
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
		var unconfirmed string
		for _, namespace := range current.GetNamespaces() {
			owner, destination := directory.FindGroup(current, namespace.Group), directory.FindGroup(current, namespace.Move.GetDestinationGroup())
			if owner.GetRegion() == region || destination.GetRegion() == region {
				remaining = append(remaining, namespace.Name)
			} else if source := namespace.ResidualValidity.GetSourceGroup(); directory.FindGroup(current, source).GetRegion() == region {
				unconfirmed = fmt.Sprintf("group %s to confirm the move of namespace %s", source, namespace.Name) // Until then, no moved session expires.
			}
		}
		if len(remaining) == 0 && unconfirmed != "" {
			return unconfirmed, nil
		} else if len(remaining) == 0 {
			return checkTermsOmitRegion(call, current, region), err
		}
		return fmt.Sprintf("namespace %s to leave region %s, with %d more after it", remaining[0], region, len(remaining)-1), nil
	})
}

// checkTermsOmitRegion returns what a drain waits for while an any-peer takeover needs the confirmation of region.
func checkTermsOmitRegion(call *invocation, current *meridianv1.Directory, region string) (pending string) {
	namesRegion := func(terms *meridianv1.LeaseTerms) bool {
		return slices.ContainsFunc(terms.GetRegions(), func(set *meridianv1.AcceptorSet) bool { return set.Region == region })
	}
	isNeeded := false
	for _, namespace := range current.GetNamespaces() {
		if lease := (directory.LeaseID{Group: namespace.Group, Policy: namespace.Policy}).FindIn(current); lease.GetPolicy() == meridianv1.Policy_POLICY_ANY_PEER {
			if lease.PreviousTerms != nil || lease.Revoked {
				return "group " + namespace.Group + " to complete the change of its lease's terms"
			}
			isNeeded = isNeeded || namesRegion(lease.Terms)
		}
	}
	if isNeeded {
		printDiagnostic(call.stderr, "while region %s is stopped, no other region's any-peer namespaces can be taken over: "+
			"a drained region leaves their leases only if three other regions remain, and every server is upgraded", region)
	}
	return ""
}

func undrainRegion(ctx context.Context, call *invocation) error {
	return call.applyChange(ctx, newDrainRequest(call.args[0], false), "region "+call.args[0]+" accepts namespaces; its own move back by failback", nil)
}
