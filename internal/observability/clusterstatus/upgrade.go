package clusterstatus

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/client/clientcore"
	"github.com/cinderholt/meridian/internal/directory"
)

// unreportedRelease is the only release that can join this one and does not report its version.
const unreportedRelease = "v0.6.0"

// Release is one version of the executable, and the nodes that run it.
type Release struct {
	Version string   `json:"version"`
	Nodes   []string `json:"nodes"`
}

// DescribeReleases returns a phrase such as "v0.6.0 on 3 nodes, v0.7.0 on 19 nodes".
func DescribeReleases(releases []Release) string {
	var phrases []string
	for _, release := range releases {
		phrases = append(phrases, release.Version+" on "+formatCount(len(release.Nodes), "node"))
	}
	return strings.Join(phrases, ", ")
}

func (o *observation) listReleases() []Release {
	nodes := map[string][]string{}
	for target, status := range o.statuses {
		version := cmp.Or(status.Release, unreportedRelease)
		nodes[version] = append(nodes[version], target.node)
	}
	releases := []Release{}
	for _, version := range slices.Sorted(maps.Keys(nodes)) {
		releases = append(releases, Release{Version: version, Nodes: slices.Compact(slices.Sorted(slices.Values(nodes[version])))})
	}
	return releases
}

// upgradeProgress names what keeps the cluster below latestVersion. Each list is sorted.
type upgradeProgress struct {
	// latestVersion is the highest format of the global log that any node reads.
	latestVersion                                 uint32
	outdatedNodes, silentMembers, deferringGroups []string
	// upgradingGroups may have raised their formats: one replica has agreed to that, and none is known to be outdated.
	upgradingGroups []string
}

func (o *observation) getUpgradeProgress() (progress upgradeProgress) {
	for _, status := range o.statuses {
		progress.latestVersion = max(progress.latestVersion, status.LatestClusterVersion)
	}
	hasOutdatedReplica := map[string]bool{}
	for _, target := range listTargets(o.gateway) {
		switch status := o.statuses[target]; {
		case status == nil && o.isAwaitedByUpgrade(target):
			progress.silentMembers = append(progress.silentMembers, target.node)
		case status != nil && status.LatestClusterVersion < progress.latestVersion:
			progress.outdatedNodes = append(progress.outdatedNodes, target.node)
			hasOutdatedReplica[target.group] = true
		case status.GetDefersUpgrade():
			progress.deferringGroups = append(progress.deferringGroups, target.group)
		case status != nil && target.role == meridianv1.Role_ROLE_REPLICA:
			progress.upgradingGroups = append(progress.upgradingGroups, target.group)
		}
	}
	progress.upgradingGroups = slices.DeleteFunc(progress.upgradingGroups, func(group string) bool { return hasOutdatedReplica[group] })
	for _, names := range []*[]string{&progress.outdatedNodes, &progress.silentMembers, &progress.deferringGroups, &progress.upgradingGroups} {
		slices.Sort(*names)
		*names = slices.Compact(*names)
	}
	return progress
}

// isAwaitedByUpgrade reports whether target is a member of a group of either tier, and is not attested as destroyed.
func (o *observation) isAwaitedByUpgrade(target nodeRole) bool {
	if target.role == meridianv1.Role_ROLE_VOTER && directory.FindVoter(o.directory, target.node).GetDestroyed() ||
		target.role == meridianv1.Role_ROLE_REPLICA && directory.FindGroup(o.directory, target.group).GetDestroyed() {
		return false
	}
	hasLeader := false
	for other, status := range o.statuses {
		if consensus := status.GetConsensus(); other.role == target.role && other.group == target.group && consensus.GetState() == "leader" {
			if slices.Contains(consensus.Voters, target.node) || slices.Contains(consensus.Learners, target.node) {
				return true
			}
			hasLeader = true
		}
	}
	return !hasLeader && target.role != meridianv1.Role_ROLE_GATEWAY
}

// describeBlocker returns why the upgrade cannot finish, or "".
func (p upgradeProgress) describeBlocker() string {
	switch {
	case len(p.outdatedNodes) > 0:
		return "the previous release still runs on " + strings.Join(p.outdatedNodes, ", ")
	case len(p.silentMembers) > 0:
		return "these members do not answer: " + strings.Join(p.silentMembers, ", ")
	}
	return ""
}

func (b *builder) checkUpgrade() {
	const restartAdvice = "restart those nodes with the new release, one at a time"
	switch progress := b.getUpgradeProgress(); {
	case b.directory == nil || len(progress.outdatedNodes) == 0 && b.directory.GetVersion() >= progress.latestVersion:
	case b.directory.GetVersion() >= progress.latestVersion:
		b.addWarning(SeverityWarning, "upgrade_incomplete", "cluster",
			"the upgrade is incomplete: "+progress.describeBlocker()+"; the global log has the new format, so a group with such a replica cannot serve", restartAdvice)
	case progress.describeBlocker() != "":
		b.addWarning(SeverityWarning, "upgrade_incomplete", "cluster", "the upgrade is incomplete: "+progress.describeBlocker(), restartAdvice)
	case len(progress.deferringGroups) > 0:
		b.addWarning(SeverityWarning, "upgrade_incomplete", "cluster",
			"every node runs the new release, whose features are off while these groups keep the previous format: "+strings.Join(progress.deferringGroups, ", "),
			"run `meridian upgrade finish`, after which no node can return to the previous release")
	default:
		b.addWarning(SeverityWarning, "upgrade_incomplete", "cluster", "every node runs the new release, and the formats are being raised", "wait a few seconds")
	}
}

// UpgradeFinisher is one run of `upgrade finish`. The zero value is ready for use.
type UpgradeFinisher struct {
	// hasStarted is set once a replica may have received FinishUpgrade. A rejection would then be untrue.
	hasStarted bool
}

// AdvanceUpgrade sends FinishUpgrade to the replicas that wait for it, and returns what is awaited, or "" once the upgrade
// has finished. It sends nothing while a node runs the previous release, or a member does not answer.
func (f *UpgradeFinisher) AdvanceUpgrade(ctx context.Context, source Source) (pending string, err error) {
	o, err := collectObservation(ctx, source)
	if err != nil {
		return "", err
	}
	progress := o.getUpgradeProgress()
	switch {
	case o.directoryErr != nil:
		return "", o.directoryErr
	case progress.latestVersion < directory.LatestVersion:
		return "", fmt.Errorf("%w: every node runs an earlier release: %s", clientcore.ErrFailedPrecondition, DescribeReleases(o.listReleases()))
	case o.directory.GetVersion() >= progress.latestVersion:
		return "", nil
	case progress.describeBlocker() != "" && f.hasStarted:
		return "the rest of the upgrade; some groups may have the new format, so no node can go back, but " + progress.describeBlocker(), nil
	case progress.describeBlocker() != "" && len(progress.upgradingGroups) > 0:
		return "", fmt.Errorf("%w: the upgrade cannot finish, because %s; no node can go back, because these groups may already have the new format: %s",
			clientcore.ErrFailedPrecondition, progress.describeBlocker(), strings.Join(progress.upgradingGroups, ", "))
	case progress.describeBlocker() != "":
		return "", fmt.Errorf("%w: the upgrade cannot finish, because %s", clientcore.ErrFailedPrecondition, progress.describeBlocker())
	}
	for target, status := range o.statuses {
		if !status.DefersUpgrade {
			continue
		}
		f.hasStarted = true
		action := &meridianv1.AdminRequest_FinishUpgrade{FinishUpgrade: &meridianv1.FinishUpgrade{}}
		if _, err := source.Admin(ctx, &meridianv1.AdminRequest{Node: target.node, Role: target.role, Group: target.group, Action: action}); err != nil {
			return "", fmt.Errorf("some groups may have the new format, but node %s did not confirm, so repeat the command: %w", target.node, err)
		}
	}
	return "the groups and the global log to raise their formats", nil
}
