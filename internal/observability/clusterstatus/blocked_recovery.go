package clusterstatus

// A recovery that waits for a person stops groups, leases and takeovers, and each of those has a warning.
// This file reports the wait once, with its remedy, and removes the warnings that only repeat it.
// No remedy erases a store that may have the only copy of a log.

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/directory"
)

const (
	codeRecoveryBlocked = "recovery_blocked"
	// foundingIndex is the last index of a store that init has created.
	foundingIndex = 1
)

// blockedGroup is a leaderless group of either tier whose members wait. Each list has sorted nodes.
type blockedGroup struct {
	// name is globalLog for the voters.
	name string
	// awaited and unverified are the union of those that the members report.
	awaited, unverified []string
	// newStores have no log. The other members that answer are in logStores.
	newStores, logStores []string
	// registeredStores have the log that the directory names.
	registeredStores []string
	hasLostMajority  bool
}

func (g *blockedGroup) describe() string {
	if g.name == globalLog {
		return "the global group"
	}
	return "group " + g.name
}

func (g *blockedGroup) getSubject() string { return cmp.Or(g.name, "global") }

// listBlockedGroups reads the statuses, because a gateway may have no directory after a power failure.
func (b *builder) listBlockedGroups() (blocked []*blockedGroup) {
	groups, hasLeader := map[string]*blockedGroup{}, map[string]bool{}
	for _, target := range listTargets(b.gateway) {
		status := b.statuses[target]
		consensus, entry := status.GetConsensus(), directory.FindGroup(b.directory, target.group)
		if consensus == nil || entry.GetDestroyed() || entry.GetRemoving() {
			continue
		}
		g := cmp.Or(groups[target.group], &blockedGroup{name: target.group})
		groups[g.name], hasLeader[g.name] = g, hasLeader[g.name] || consensus.State == "leader"
		g.awaited, g.unverified = mergeNodes(g.awaited, consensus.AwaitedNodes...), mergeNodes(g.unverified,
			consensus.UnverifiedNodes...)
		if consensus.LastIndex <= foundingIndex {
			g.newStores = mergeNodes(g.newStores, target.node)
		} else {
			g.logStores = mergeNodes(g.logStores, target.node)
		}
		if status.LogId != 0 && status.LogId == entry.GetLogId() && consensus.LastIndex > foundingIndex {
			g.registeredStores = mergeNodes(g.registeredStores, target.node)
			g.hasLostMajority = g.hasLostMajority || consensus.HasLostMajority
		}
	}
	for _, name := range slices.Sorted(maps.Keys(groups)) {
		if g := groups[name]; !hasLeader[name] && (len(g.awaited)+len(g.unverified) > 0 || g.hasLostMajority) {
			blocked = append(blocked, g)
		}
	}
	return blocked
}

func mergeNodes(nodes []string, added ...string) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(nodes, added))))
}

// reportBlockedRecovery follows every other check.
func (b *builder) reportBlockedRecovery() {
	blocked := b.listBlockedGroups()
	var attestable []string
	var warnings []Warning
	for _, g := range blocked {
		if !g.hasLostMajority && b.needsAttestation(slices.Concat(g.awaited, g.unverified)) {
			attestable = append(attestable, g.describe())
			continue
		}
		message, action := b.explainWait(g)
		warnings = append(warnings, Warning{SeverityCritical, codeRecoveryBlocked, g.getSubject(), message, action})
	}
	if len(attestable) > 0 {
		warnings = slices.Insert(warnings, 0, b.describeAttestableWait(attestable))
	}
	b.report.Warnings = slices.DeleteFunc(b.report.Warnings, func(warning Warning) bool {
		return b.isConsequence(warning, blocked, len(attestable) > 0)
	})
	b.report.Warnings = slices.Insert(b.report.Warnings, 0, warnings...)
}

func (b *builder) describeAttestableWait(groups []string) Warning {
	var causes []string
	action := b.adviseAttestation()
	if silent := slices.DeleteFunc(slices.Clone(b.report.NodesToAttest), b.hasAnswered); len(silent) > 0 {
		causes, action = append(causes, "without "+strings.Join(silent, ", ")),
			"start or reconnect the missing nodes; or "+action
	}
	isSilent := func(node string) bool { return !b.hasAnswered(node) }
	if copied := slices.DeleteFunc(slices.Clone(b.report.NodesToAttest), isSilent); len(copied) > 0 {
		causes = append(causes, "while another machine may run "+strings.Join(copied, ", "))
	}
	message := fmt.Sprintf("%s cannot recover %s", strings.Join(groups, ", "), strings.Join(causes, ", or "))
	return Warning{SeverityCritical, codeRecoveryBlocked, "cluster", message, action}
}

// explainWait describes a wait that no attestation of stopped nodes ends now.
func (b *builder) explainWait(g *blockedGroup) (message, action string) {
	newStores, logStores := strings.Join(g.newStores, ", "), strings.Join(g.logStores, ", ")
	message = fmt.Sprintf("%s cannot recover, because the stores of %s are new, and only %s can have its earlier log",
		g.describe(), newStores, logStores)
	silent := slices.DeleteFunc(slices.Clone(g.awaited), b.hasAnswered)
	switch {
	case g.hasLostMajority:
		return fmt.Sprintf("%s has lost a majority of its disks, and only %s can have its log", g.describe(), logStores),
			fmt.Sprintf("to give up its locks and rebuild it, "+
				"make certain that no unreachable machine runs one of its replicas, "+
				"and run `meridian attest destroyed --group %[1]s --confirm %[1]s`", g.name)
	case len(silent) > 0:
		return fmt.Sprintf("%s cannot recover without %s", g.describe(), strings.Join(silent, ", ")),
			"start or reconnect those nodes; if they were removed from the group, delete their [[node]] tables and reload"
	case len(g.newStores) == 0 || len(g.logStores) == 0:
		return fmt.Sprintf("%s cannot recover until its members accept replies from %s", g.describe(),
				strings.Join(g.awaited, ", ")),
			"those nodes run, so if this persists, check the network and their logs"
	case g.name == globalLog:
		return message, fmt.Sprintf("if the new stores are from a restore, stop the voter of %s, keep its data, "+
			"and run the attestation that status then prints; otherwise restore the cluster from a backup", logStores)
	case len(g.registeredStores) > 0:
		return message,
			fmt.Sprintf("keep the data of %s; stop %s, delete this group's store there, and start without init", logStores, newStores)
	case b.directory.GetRecovery() == nil || b.report.Global.Leader == "":
		return message, "erase nothing until the global group has a leader, whose directory shows which log is current"
	}
	return message,
		fmt.Sprintf("%s missed a restore, so the directory names no log of theirs: stop them, and repeat the restore there", logStores)
}

// listMissingRecordedVoters returns the silent voters in the directory's record of group, if those are at least half of
// it, and no members of the log that leads. That log cannot register without them, and no attestation replaces them.
func (b *builder) listMissingRecordedVoters(group string) []string {
	recorded, voters := directory.FindGroup(b.directory, group).GetMembers().GetNodes(),
		b.leaders[group].GetConsensus().GetVoters()
	missing := slices.DeleteFunc(slices.Clone(recorded), func(node string) bool {
		return b.hasAnswered(node) || slices.Contains(voters, node)
	})
	if b.leaders[group] == nil || 2*len(missing) < len(recorded) {
		return nil
	}
	return missing
}

// isConsequence reports whether warning ends by itself once the blocked groups recover.
func (b *builder) isConsequence(warning Warning, blocked []*blockedGroup, advisesAttestation bool) bool {
	isBlocked := func(name string) bool {
		return slices.ContainsFunc(blocked, func(g *blockedGroup) bool { return g.name == name })
	}
	owner, _, _ := strings.Cut(warning.Subject, "/")
	switch warning.Code {
	case "no_leader":
		return isBlocked(warning.Subject)
	case "no_global_leader", "no_directory", "group_reinitialized", "lease_lapsed", "move_undecided":
		return isBlocked(globalLog) // The gateway's directory may also be from before a restore.
	case "gateway_degraded":
		return len(blocked) > 0 && strings.HasSuffix(warning.Message, "cut off from a group's leader")
	case "node_unreachable", "predecessor_may_run":
		return advisesAttestation && slices.Contains(b.report.NodesToAttest, warning.Subject)
	case "takeover_blocked":
		return isBlocked(owner) || isBlocked(globalLog) || len(b.listMissingRecordedVoters(owner)) > 0
	case "global_recovery":
		awaited := directory.ListAwaitedGroups(b.directory.GetRecovery())
		isRunning := func(group *meridianv1.RecoveryGroup) bool { return !isBlocked(group.Name) }
		return isBlocked(globalLog) || len(awaited) > 0 && !slices.ContainsFunc(awaited, isRunning)
	}
	return false
}
