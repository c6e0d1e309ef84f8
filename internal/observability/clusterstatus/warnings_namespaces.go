package clusterstatus

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"github.com/cinderholt/meridian/internal/protocol"
)

func (b *builder) checkNamespace(namespace Namespace) {
	lease := namespace.Group + "/" + namespace.Policy
	b.checkLongPrefix(namespace)
	b.checkSecondary(namespace)
	if namespace.ResidualValidity != nil {
		b.checkResidualValidity(namespace)
	}
	switch namespace.State {
	case StateNoOwner:
		if namespace.ResidualValidity != nil {
			break
		}
		b.addWarning(SeverityCritical, "no_owner", namespace.Name, namespace.DescribeState(),
			fmt.Sprintf("restore one of those regions, or run `meridian namespace move %s --to REGION`", namespace.Name))
	case StateUnregistered:
		b.addWarning(SeverityCritical, "group_reinitialized", namespace.Group,
			fmt.Sprintf("group %s was initialized again, and serves nothing until other groups have taken over all of its namespaces", namespace.Group),
			"keep a group in their failover regions running; for a pinned namespace or a cluster of one group, stop the group and "+attestationAdvice)
	case StateFrozen:
		b.addWarning(SeverityCritical, "move_undecided", namespace.Name, namespace.DescribeState(),
			fmt.Sprintf("reconnect group %s to a majority of the voters, which completes or aborts the move", namespace.Group))
	case StateNoLease:
		action := "wait if the group's machines have just restarted; otherwise "
		if len(b.report.Regions) == 1 {
			action += "check that a majority of the voters and of each group's replicas run"
		} else {
			action += "restore its links to the other regions, one of which may take the namespaces over meanwhile"
		}
		if missing := b.listMissingRecordedVoters(namespace.Group); len(missing) > 0 {
			action = fmt.Sprintf("start %s, with any disk: the directory records those replicas, and they may still be granting locks",
				strings.Join(missing, ", "))
		}
		b.addWarning(SeverityCritical, "lease_lapsed", lease,
			fmt.Sprintf("the %s lease of group %s %s, so that group serves no namespace with that policy",
				namespace.Policy, namespace.Group, namespace.describeLeaseLoss()), action)
	}
	if b.leaders[namespace.Group].GetDominantNamespace() == namespace.Name {
		b.addWarning(SeverityWarning, "namespace_too_busy", namespace.Name,
			fmt.Sprintf("namespace %s alone saturates group %s, with %d requests/s", namespace.Name, namespace.Group, namespace.RequestsPerSecond),
			"spread its locks over several namespaces, which several groups can then serve")
	}
	if takeover := namespace.Takeover; takeover != nil && takeover.Blocker != "" && len(b.report.Groups) > 1 {
		scope := ""
		if takeover.Blocker == BlockerNoGlobalMajority {
			scope = " by a region that this gateway reaches"
		}
		b.addWarning(SeverityCritical, "takeover_blocked", lease+"/"+string(takeover.Blocker),
			fmt.Sprintf("%s namespaces of group %s, such as %s, cannot be taken over%s, because %s", namespace.Policy, namespace.Group, namespace.Name, scope, takeover.describeBlocker()),
			blockerTexts[takeover.Blocker].action)
	}
}

// plainPath matches the paths that need no quotes in a shell.
var plainPath = regexp.MustCompile(`^[A-Za-z0-9_./-]+$`)

func (b *builder) checkElectionSet(set ElectionSet) {
	path := set.Namespace + "/" + set.Name
	name, argument := path, path
	if !plainPath.MatchString(path) { // A client chose the name, and an operator may paste the command.
		name, argument = quoteText(path), "'"+path+"'"
		if strings.ContainsAny(path, "'`\\") || strings.ContainsFunc(path, func(character rune) bool { return !strconv.IsPrint(character) }) {
			argument = set.Namespace + "/SET"
		}
	}
	action := fmt.Sprintf("find the instances at fault with `meridian election-set show %s`", argument)
	if set.Name == protocol.OmittedSetsName {
		name, action = path, fmt.Sprintf("this entry sums the namespace's unlisted sets; check each with `meridian election-set show %s/SET`", set.Namespace)
	}
	if set.LeaderlessCount > 0 {
		b.addWarning(SeverityWarning, "elections_leaderless", path,
			fmt.Sprintf("election set %s has no leader for %d of %s", name, set.LeaderlessCount, formatCount(int(set.ElectionCount), "election")), action)
	}
	if set.UnresponsiveLeaderCount > 0 {
		b.addWarning(SeverityWarning, "election_leaders_unresponsive", path,
			fmt.Sprintf("election set %s has an unresponsive leader in %d of %s; a successor starts once its session expires",
				name, set.UnresponsiveLeaderCount, formatCount(int(set.ElectionCount), "election")), action)
	}
	if set.FailingMemberCount > 0 {
		b.addWarning(SeverityWarning, "election_members_failing", path,
			fmt.Sprintf("election set %s has recent failures in %d of %s", name, set.FailingMemberCount, formatCount(int(set.MemberCount), "instance")), action)
	}
}
