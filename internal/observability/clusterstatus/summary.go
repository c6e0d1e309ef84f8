package clusterstatus

import (
	"fmt"
	"slices"
	"strings"
)

// Health is the state of the whole cluster.
type Health string

// The values of Health.
const (
	HealthHealthy Health = "healthy"
	// HealthStarting is a new cluster that only has to wait.
	HealthStarting Health = "starting"
	// HealthDegraded has warnings, none of them critical.
	HealthDegraded Health = "degraded"
	HealthCritical Health = "critical"
)

func (b *builder) addHealth() {
	report := b.report
	slices.SortStableFunc(report.Warnings, func(first, second Warning) int { return strings.Compare(first.Severity, second.Severity) })
	switch {
	case len(report.Warnings) == 0:
		report.Health, report.Healthy = HealthHealthy, true
	case report.Warnings[0].Severity == SeverityCritical:
		report.Health = HealthCritical
	case len(report.Warnings) == 1 && b.isNewCluster():
		report.Health = HealthStarting
	default:
		report.Health = HealthDegraded
	}
}

// addSummary precedes reportBlockedRecovery, which removes warnings that it counts.
func (b *builder) addSummary() {
	report := b.report
	var clauses []string
	if report.IsIsolated() {
		clauses = append(clauses, "region "+report.GatewayRegion+" seems cut off")
	}
	for _, fault := range []struct{ code, label string }{
		{"region_unreachable", "unreachable region"}, {"no_leader", "leaderless group"}, {"node_unreachable", "unreachable node"},
	} {
		var subjects []string
		for _, warning := range report.Warnings {
			if warning.Code == fault.code {
				subjects = append(subjects, warning.Subject)
			}
		}
		if len(subjects) > 0 {
			clauses = append(clauses, fmt.Sprintf("%s (%s)", formatCount(len(subjects), fault.label), strings.Join(subjects, ", ")))
		}
	}
	if report.Global.Leader == "" {
		clauses = append(clauses, "no global leader")
	}
	servingCount := b.countNamespaces(func(namespace Namespace) bool {
		return namespace.State == StateServing || namespace.State == StateMoving
	})
	clauses = append(clauses, fmt.Sprintf("%d of %s serving", servingCount, formatCount(len(report.Namespaces), "namespace")))
	report.Summary = strings.Join(clauses, "; ")
}

func (b *builder) countNamespaces(matches func(Namespace) bool) (count int) {
	for _, namespace := range b.report.Namespaces {
		if matches(namespace) {
			count++
		}
	}
	return count
}

// IsIsolated reports whether the cluster has other regions, none of them has answered, and this one has no global majority.
func (r *Report) IsIsolated() bool {
	hasGlobalMajority := r.Global.QuorumSize > 0 && r.Global.CountVoting() >= r.Global.QuorumSize
	return len(r.Regions) > 1 && !hasGlobalMajority &&
		!slices.ContainsFunc(r.Regions, func(region Region) bool { return region.Reachable && region.Name != r.GatewayRegion })
}
