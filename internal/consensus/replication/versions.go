package replication

import (
	"slices"
	"time"

	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

// maxVersionReportAge excludes a node that has been downgraded since its report.
const maxVersionReportAge = time.Second

// VersionReports tells a leader who has recently reported that it reads the
// latest format version of the log. The zero value is empty.
type VersionReports struct {
	deadlines map[string]clock.Instant
}

// RecordReport records that the node or group called name reads the latest version.
func (r *VersionReports) RecordReport(name string, now clock.Instant) {
	if r.deadlines == nil {
		r.deadlines = map[string]clock.Instant{}
	}
	r.deadlines[name] = now.Add(maxVersionReportAge)
}

// IncludesAll reports whether each of names has a recent report.
func (r *VersionReports) IncludesAll(names []string, now clock.Instant) bool {
	return !slices.ContainsFunc(names, func(name string) bool { return r.deadlines[name] <= now })
}

// ListOtherNodes returns a new slice of the group's nodes, without this member's.
func (m *Member) ListOtherNodes() []string {
	return slices.DeleteFunc(slices.Clone(m.Membership().Nodes), func(node string) bool { return node == m.environment.Node().Name })
}

// IsUnresponsive reports whether this member, which has led since leadingSince, has had no message from node for an election timeout of its term.
func (m *Member) IsUnresponsive(node string, leadingSince, now clock.Instant) bool {
	return now.Sub(leadingSince) >= m.options.ElectionTimeout && !slices.ContainsFunc(m.Membership().Members, func(member *peerpb.Member) bool {
		return member.Node == node && m.isResponsive(member.Id, now)
	})
}

// SendVersionReport tells the leader that this member reads latestVersion.
func (m *Member) SendVersionReport(latestVersion uint32) {
	m.environment.Send(&peerpb.Envelope{
		To: m.Leader(), ToRole: m.options.Role,
		Body: &peerpb.Envelope_VersionReport{VersionReport: &peerpb.VersionReport{LatestVersion: latestVersion}},
	})
}
