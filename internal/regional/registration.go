package regional

import (
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
	"github.com/cinderholt/meridian/internal/regional/lockstate"
)

// isRegistered reports whether the directory names this log. If a group's
// replicas are wiped and initialized again, their new log would otherwise serve
// the group's namespaces from empty tables, at epochs that already have holders.
// The same holds for a log that may have lost entries (history.go).
// An unregistered log neither serves, renews, imports nor releases ownership of anything.
func (r *Replica) isRegistered() bool {
	return r.state.LogID() != 0 && r.state.Group().GetLogId() == r.state.LogID() &&
		r.state.Group().GetHistoryId() == r.state.HistoryID() && (r.leadership == nil || r.member.IsHistoryProven())
}

// IsRegistered reports whether the applied directory names this replica's log and history.
func (r *Replica) IsRegistered() bool { return r.isRegistered() }

// mayBeRegisteredLog consults the newest directory, because the view of a restored disk names its own log.
func (r *Replica) mayBeRegisteredLog() bool {
	newest, logID := r.directory.Current(), r.state.LogID()
	return newest == nil || logID != 0 && directory.FindGroup(newest, r.group).GetLogId() == logID
}

func (r *Replica) registerLog(now clock.Instant) {
	group := r.state.Group()
	if group == nil || r.isRegistered() || now.Sub(r.leadership.registrationSentAt) < reportInterval {
		return
	}
	r.leadership.registrationSentAt = now
	if !r.replaceUnprovenHistory() {
		return
	}
	r.warnOfMissingRecordedMajority(now)
	// A first registration shows that the group was still in this log after the round's last report.
	if group.LogId == 0 && len(directory.ListAwaitedGroups(r.state.View().Recovery)) > 0 { // Guard REGISTER_AFTER_ROUND.
		return
	}
	if group.LogId == 0 && r.mustOutlastEarlierReport(now) { // Guard REPORTED_HISTORY.
		return
	}
	registration := &peerpb.LogRegistration{
		Group: r.group, LogId: r.state.LogID(), ReplacedLogId: group.LogId,
		HistoryId: r.state.HistoryID(), ReplacedHistoryId: group.HistoryId, HistoryAgeMs: r.getHistoryAge(now),
		ExpiredTransfersIndex: r.getExpiredTransfersIndex(now), FormatVersion: r.state.Version(),
	}
	r.addMachineQuorum(registration, now)
	r.sendToVoters(&peerpb.Envelope{Body: &peerpb.Envelope_LogRegistration{LogRegistration: registration}})
}

// reportGlobalVersion tells the global leader that this group reads the latest
// directory format. The group's own log must be upgraded first: that stops any
// replica of an earlier release, which would ignore the directory's new fields.
func (r *Replica) reportGlobalVersion(now clock.Instant) {
	if r.directory.Current().GetVersion() == directory.LatestVersion || r.state.Version() < lockstate.LatestVersion ||
		now.Sub(r.leadership.globalVersionSentAt) < reportInterval {
		return
	}
	r.leadership.globalVersionSentAt = now
	r.sendToVoters(&peerpb.Envelope{Body: &peerpb.Envelope_VersionReport{VersionReport: &peerpb.VersionReport{LatestVersion: directory.LatestVersion}}})
}
