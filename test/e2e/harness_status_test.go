package e2e

import (
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/observability/clusterstatus"
)

func (r commandRunner) getStatus() (report clusterstatus.Report) {
	r.t.Helper()
	r.runJSONCommand(&report, "status")
	return report
}

// getNamespace returns the zero value if the status omits the namespace.
func (r commandRunner) getNamespace(name string) clusterstatus.Namespace {
	for _, namespace := range r.getStatus().Namespaces {
		if namespace.Name == name {
			return namespace
		}
	}
	return clusterstatus.Namespace{}
}

func (r commandRunner) waitUntilHealthy() {
	r.t.Helper()
	waitUntil(r.t, func(t *assert.CollectT) {
		report := r.getStatus()
		require.True(t, report.Healthy, "warnings: %+v", report.Warnings)
	})
}

func (r commandRunner) waitForWarning(expectedCode string) {
	r.t.Helper()
	waitUntil(r.t, func(t *assert.CollectT) { require.Contains(t, r.listWarningCodes(), expectedCode) })
}

func (r commandRunner) listWarningCodes() (codes []string) {
	for _, warning := range r.getStatus().Warnings {
		codes = append(codes, warning.Code)
	}
	return codes
}

func (r commandRunner) waitForOwner(name, expectedGroup string) {
	r.t.Helper()
	waitUntil(r.t, func(t *assert.CollectT) {
		namespace := r.getNamespace(name)
		require.True(t, namespace.Group == expectedGroup && namespace.State == clusterstatus.StateServing,
			"expected group %s to serve %+v", expectedGroup, namespace)
	})
}

// waitForMembers waits until group, which may be config.GlobalGroup, has exactly
// expectedNodes as its voting members.
func (r commandRunner) waitForMembers(group string, expectedNodes ...string) {
	r.t.Helper()
	waitUntil(r.t, func(t *assert.CollectT) {
		report := r.getStatus()
		members := map[string][]clusterstatus.Member{config.GlobalGroup: report.Global.Members}
		for _, regional := range report.Groups {
			members[regional.Name] = regional.Members
		}
		var votingNodes []string
		for _, member := range members[group] {
			if member.IsVoting() {
				votingNodes = append(votingNodes, member.Node)
			}
		}
		require.ElementsMatch(t, expectedNodes, votingNodes)
	})
}
