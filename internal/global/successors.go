package global

// Every name of a group, or of the voters, may answer from a machine that has since been replaced, with an older disk.
// Its successors may then still run behind a split. A recovery erases the records of machines, which alone show them.
//
// Invariant: a recovery proceeds only after a majority of the machines in each such record was barred or attested.
// Successors of replicas would otherwise grant beside the next owner. Successors of voters would attract a group
// that has rebooted, and give it lower tokens.

import (
	"maps"
	"slices"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/consensus/machines"
	"github.com/cinderholt/meridian/internal/consensus/replication"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

// successorState lasts for one term of a leader.
type successorState struct {
	// reports has each group's last report.
	reports map[string]*peerpb.RecoveryReport
	checks  map[recordKey]*recordCheck
}

// recordKey names the record of subject in the view of source. An empty name stands for the global group.
type recordKey struct{ source, subject string }

type recordCheck struct {
	record  *meridianv1.GroupMembers
	isEnded bool
	// awaited are the silent nodes of record, and unverified answer from other machines.
	awaited, unverified  []string
	startedAt, checkedAt clock.Instant
}

func (l *leader) recordRecoveryReport(report *peerpb.RecoveryReport) {
	state := &l.voterRecord.successors
	if state.reports == nil {
		state.reports, state.checks = map[string]*peerpb.RecoveryReport{}, map[recordKey]*recordCheck{}
	}
	state.reports[report.Group.GetName()] = report.CloneVT()
}

// hasEndedRecordedHistories follows recordRecoveryReport, and reports whether the log may accept report.
func (l *leader) hasEndedRecordedHistories(report *peerpb.RecoveryReport) bool {
	name := report.Group.GetName()
	if report.Contradicted != nil {
		return l.mayReplaceLog()
	}
	record := directory.FindGroup(l.Directory(), name).GetMembers()
	return report.Group.GetIntact() || // Guard REPORT_MACHINES
		l.checkRecord(recordKey{subject: name}, record, getBarredMachines(report))
}

// mayReplaceLog reports whether a contradiction may start a new log. Every group follows that without contradicting
// it, so a verifying round first needs the answer of each, whose records may be the latest.
func (l *leader) mayReplaceLog() bool {
	current, reports, now := l.Directory(), l.voterRecord.successors.reports, l.environment.Now()
	contradictions := maps.Clone(reports)
	maps.DeleteFunc(contradictions, func(_ string, report *peerpb.RecoveryReport) bool {
		return report.Contradicted == nil || !directory.Includes(current, directory.GetPosition(report.Contradicted))
	})
	l.member.QueryBarriers(now)
	isEnded := true
	for _, source := range slices.Sorted(maps.Keys(contradictions)) {
		record := contradictions[source].VoterMembers
		isEnded = l.checkRecord(recordKey{source: source}, record, l.member.ListBarredMachines(now)) && isEnded
	}
	if !current.Recovery.GetVerifying() {
		return isEnded
	}
	for _, name := range listSurvivingGroups(current) {
		group := directory.FindRecoveryGroup(current.Recovery, name)
		if group != nil && !group.Reported && contradictions[name] == nil {
			isEnded = false // Guard EVERY_CONTRADICTION
			continue
		}
		isIntact := group.GetIntact() || contradictions[name].GetGroup().GetIntact()
		source, record := findLatestRecord(current, contradictions, name)
		if isIntact || group.GetReported() && source == "" { // Guard APPLIED_MACHINES
			continue
		}
		isEnded = l.checkRecord(recordKey{source, name}, record, getBarredMachines(reports[name])) && isEnded
	}
	return isEnded
}

// findLatestRecord returns the record of group with the highest index. source is empty if current has it, and is
// otherwise the group that has applied it.
func findLatestRecord(
	current *meridianv1.Directory, contradictions map[string]*peerpb.RecoveryReport, group string,
) (source string, latest *meridianv1.GroupMembers) {
	latest = directory.FindGroup(current, group).GetMembers()
	for _, name := range slices.Sorted(maps.Keys(contradictions)) {
		for _, applied := range contradictions[name].AppliedGroups {
			if applied.Name == group && applied.Members.GetIndex() > latest.GetIndex() {
				source, latest = name, applied.Members
			}
		}
	}
	return source, latest
}

func getBarredMachines(report *peerpb.RecoveryReport) map[string][]uint64 {
	barred := map[string][]uint64{}
	for _, entry := range report.GetBarredMachines() {
		barred[entry.Node] = append(barred[entry.Node], entry.Id)
	}
	return barred
}

// checkRecord reports whether a majority of record has been in barred, on its machines, or attested.
func (l *leader) checkRecord(key recordKey, record *meridianv1.GroupMembers, barred map[string][]uint64) bool {
	if !machines.HasUniqueMachine(record) {
		return true // Only names identify these nodes, and the recovery accounts for every name.
	}
	checks, now := l.voterRecord.successors.checks, l.environment.Now()
	if checks[key] == nil || !checks[key].record.EqualVT(record) {
		checks[key] = &recordCheck{record: record.CloneVT(), startedAt: now}
	}
	check := checks[key]
	check.awaited, check.unverified, check.checkedAt = nil, nil, now
	for _, node := range record.Nodes {
		switch machineIDs, isBarred := barred[node]; {
		case l.member.IsAttested(node):
		case !isBarred:
			check.awaited = append(check.awaited, node)
		case !machines.Covers(machines.Find(record, node), machineIDs):
			check.unverified = append(check.unverified, node)
		}
	}
	mayRun := func(node string) bool {
		return slices.Contains(check.awaited, node) || slices.Contains(check.unverified, node)
	}
	check.isEnded = check.isEnded || machines.LacksMajority(record, mayRun, l.environment.Config().TrustsHardwareIDs()) // Guard BARRIER_SUCCESSORS
	return check.isEnded
}

// addSuccessors names the nodes for whose attestation a report waits.
func (l *leader) addSuccessors(status *meridianv1.NodeStatus, now clock.Instant) {
	var awaited, unverified []string
	for _, check := range l.voterRecord.successors.checks {
		if !check.isEnded && now.Sub(check.startedAt) >= vouchingTimeout && now.Sub(check.checkedAt) < replication.MaxBarrierAge {
			awaited, unverified = append(awaited, check.awaited...), append(unverified, check.unverified...)
		}
	}
	status.UnfencedNodes = sortNodes(slices.Concat(status.UnfencedNodes, awaited))
	replication.DescribeWait(status.Consensus, nil, sortNodes(unverified))
}

func sortNodes(nodes []string) []string { return slices.Compact(slices.Sorted(slices.Values(nodes))) }
