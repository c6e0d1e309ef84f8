package cli

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/observability/clusterstatus"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
)

func printStatus(output io.Writer, status statusOutput) error {
	summary := fmt.Sprintf("Cluster is %s, as seen from gateway %s in %s. Delegation duration: %s.",
		status.Health, status.Gateway, status.GatewayRegion, formatMilliseconds(status.DelegationDurationMs))
	if slices.ContainsFunc(status.Namespaces, func(namespace clusterstatus.Namespace) bool {
		return namespace.Policy == protocol.FormatPolicy(meridianv1.Policy_POLICY_FAST)
	}) {
		summary += fmt.Sprintf(" Fast policy: %s.", formatMilliseconds(status.FastDurationMs))
	}
	fmt.Fprintln(output, escapeText(summary))
	fmt.Fprintf(output, "Summary: %s.\n", escapeText(status.Summary))
	fmt.Fprintf(output, "Releases: %s.\n", escapeText(clusterstatus.DescribeReleases(status.Releases)))
	for _, printSection := range []func(io.Writer, *clusterstatus.Report) error{printGroups, printLinks, printNotableNamespaces} {
		fmt.Fprintln(output)
		if err := printSection(output, status.Report); err != nil {
			return err
		}
	}
	if err := printSecondaries(output, status.ListNotableNamespaces()); err != nil {
		return err
	}
	if err := printElectionSetCounts(output, status.ElectionSets); err != nil {
		return err
	}
	printFaults(output, status.Report)
	if status.Lock == nil {
		return nil
	}
	return printDiagnosis(output, status.Lock)
}

func printFaults(output io.Writer, report *clusterstatus.Report) {
	for _, warning := range report.Warnings {
		label := "Warning"
		if warning.Severity == clusterstatus.SeverityCritical {
			label = "Critical"
		}
		fmt.Fprintf(output, "\n%s: %s\n%*s: %s\n", label, escapeText(warning.Message), len(label), "Action", escapeText(warning.Action))
	}
	if len(report.Risks) > 0 {
		fmt.Fprintln(output, "\nWhat the next failure would stop:")
	}
	for _, risk := range report.Risks {
		fmt.Fprintln(output, "  -", escapeText(risk.Describe()))
	}
}

func printElectionSetCounts(output io.Writer, sets []clusterstatus.ElectionSet) error {
	if len(sets) == 0 {
		return nil
	}
	fmt.Fprintln(output)
	const header = "ELECTION-SET ELECTIONS LEADERLESS INSTANCES FAILING UNRESPONSIVE-LEADERS"
	return printTable(output, header, sets, func(set clusterstatus.ElectionSet) []any {
		return []any{
			set.Namespace + "/" + set.Name, set.ElectionCount, set.LeaderlessCount, set.MemberCount,
			set.FailingMemberCount, set.UnresponsiveLeaderCount,
		}
	})
}

func printGroups(output io.Writer, report *clusterstatus.Report) error {
	groups := slices.Concat([]clusterstatus.Group{{Name: "(global)", Consensus: report.Global}}, report.Groups, report.UnaddedGroups)
	return printTable(output, "GROUP REGION LEADER TERM VOTING NEEDS NOTES", groups, func(group clusterstatus.Group) []any {
		var notes []string
		if group.Draining {
			notes = append(notes, "draining")
		}
		if slices.ContainsFunc(report.UnaddedGroups, func(unadded clusterstatus.Group) bool { return unadded.Name == group.Name }) {
			notes = append(notes, "not added")
		}
		for _, member := range group.Members {
			if member.Attested {
				notes = append(notes, member.Node+" attested as destroyed")
			} else if !member.IsVoting() {
				notes = append(notes, member.Node+" "+member.State)
			}
		}
		return []any{group.Name, group.Region, group.Leader, group.Term, fmt.Sprintf("%d/%d", group.CountVoting(), len(group.Members)), group.QuorumSize, strings.Join(notes, ", ")}
	})
}

// printLinks prints the round trips from each region (row) to each group (column).
func printLinks(output io.Writer, report *clusterstatus.Report) error {
	var regions []string
	roundTrips := map[[2]string]string{}
	for _, link := range report.Links {
		regions = append(regions, link.FromRegion)
		if link.Reachable {
			roundTrips[[2]string{link.FromRegion, link.ToGroup}] = fmt.Sprintf("%.1fms", float64(link.RoundTripUs)/1000)
		}
	}
	header := []string{`FROM\TO`}
	for _, group := range report.Groups {
		header = append(header, group.Name)
	}
	slices.Sort(regions)
	return printTable(output, strings.Join(header, " "), slices.Compact(regions), func(region string) []any {
		cells := []any{region}
		for _, group := range report.Groups {
			cells = append(cells, cmp.Or(roundTrips[[2]string{region, group.Name}], "down"))
		}
		return cells
	})
}

func printNotableNamespaces(output io.Writer, report *clusterstatus.Report) error {
	err := printNamespaces(output, report.ListNotableNamespaces())
	if note := report.DescribeOmittedNamespaces(); note != "" {
		fmt.Fprintln(output, note)
	}
	return err
}

func printNamespaces(output io.Writer, namespaces []clusterstatus.Namespace) error {
	const header = "NAMESPACE REGION GROUP POLICY MAX-TTL EPOCH LEASE SESSIONS LOCKS WAITERS REQUESTS/S STATE"
	return printTable(output, header, namespaces, func(namespace clusterstatus.Namespace) []any {
		var lease string
		if namespace.LeaseRemainingMs != nil {
			lease = formatMilliseconds(*namespace.LeaseRemainingMs)
		}
		state := string(namespace.State)
		switch {
		case namespace.Takeover != nil:
			state += " (" + namespace.Takeover.Describe() + ")"
		case namespace.State == clusterstatus.StateNoOwner && namespace.ResidualValidity != nil:
			state += " (" + namespace.ResidualValidity.Describe() + ")"
		case namespace.DestinationGroup != "":
			state += " (destination " + namespace.DestinationGroup + ")"
		case namespace.HomeGroup != namespace.Group:
			state += " (home " + namespace.HomeGroup + ")"
		}
		counts := []any{"", "", "", ""}
		if namespace.HasCounts() {
			counts = []any{namespace.SessionCount, namespace.LockCount, namespace.WaiterCount, namespace.RequestsPerSecond}
		}
		return slices.Concat([]any{namespace.Name, namespace.Region, namespace.Group, namespace.Policy, clock.FromMilliseconds(namespace.MaxTTLMs), namespace.Epoch, lease}, counts, []any{state})
	})
}

// printSecondaries lists the fast namespaces that have an owner.
func printSecondaries(output io.Writer, namespaces []clusterstatus.Namespace) error {
	fast := slices.DeleteFunc(slices.Clone(namespaces), func(namespace clusterstatus.Namespace) bool { return namespace.OwnerLoss == nil })
	if len(fast) == 0 {
		return nil
	}
	fmt.Fprintln(output)
	return printTable(output, "FAST-NAMESPACE SECONDARY LAG IF-OWNER-FAILS", fast, func(namespace clusterstatus.Namespace) []any {
		var lag string
		if namespace.Secondary != nil && namespace.HasCounts() {
			lag = clock.FromMilliseconds(namespace.Secondary.LagMs).String()
		}
		return []any{namespace.Name, namespace.DescribeSecondary(), lag, namespace.OwnerLoss.Describe()}
	})
}

func printDiagnosis(output io.Writer, diagnosis *clusterstatus.LockDiagnosis) error {
	if diagnosis.State != nil && diagnosis.Code != clusterstatus.CodePrefix {
		fmt.Fprintf(output, "\nLock: %s\n", formatLock(*diagnosis.State))
	}
	if diagnosis.Holder != nil {
		fmt.Fprintln(output, "\nHolder:")
		if err := printTable(output, sessionHeader, []clusterstatus.Session{*diagnosis.Holder}, getSessionCells); err != nil {
			return err
		}
	}
	if len(diagnosis.Waiters) > 0 {
		fmt.Fprintln(output, "\nWaiters:")
		if err := printTable(output, waiterHeader, diagnosis.Waiters, getWaiterCells); err != nil {
			return err
		}
	}
	_, err := fmt.Fprintf(output, "\nDiagnosis: %s\n", escapeText(diagnosis.Reason))
	return err
}
