package delegation

// A namespace with no failover list goes to the region nearest to its home group. The
// round trips that the groups' leaders report are logged, because the global leader may
// be lost with the home region. They affect where namespaces go, and never safety.

import (
	"cmp"
	"slices"

	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

const (
	// failoverVersion adds round trips and SetFailoverRegions.
	failoverVersion = 2
	// A round trip is logged again once it has changed by an eighth plus roundTripToleranceMs.
	roundTripToleranceMs = 5
)

// getRoundTrips returns what is logged for group, nearest region first.
func (s *State) getRoundTrips(group string) []*peerpb.RoundTrip {
	if index := slices.IndexFunc(s.RoundTrips, func(entry *GroupRoundTrips) bool { return entry.Group == group }); index >= 0 {
		return s.RoundTrips[index].RoundTrips
	}
	return nil
}

func (p *planner) planRoundTrips() {
	for _, group := range p.state.Directory.Groups {
		logged, reported := p.state.getRoundTrips(group.Name), p.reports.roundTrips[group.Name]
		if slices.ContainsFunc(reported, func(measured *peerpb.RoundTrip) bool { return !containsSimilarRoundTrip(logged, measured) }) {
			p.addCommand(&Command_SetRoundTrips{&GroupRoundTrips{Group: group.Name, RoundTrips: reported}})
		}
	}
}

func containsSimilarRoundTrip(roundTrips []*peerpb.RoundTrip, measured *peerpb.RoundTrip) bool {
	return slices.ContainsFunc(roundTrips, func(other *peerpb.RoundTrip) bool {
		shorter, longer := min(other.DurationMs, measured.DurationMs), max(other.DurationMs, measured.DurationMs)
		return other.Region == measured.Region && longer-shorter <= shorter/8+roundTripToleranceMs
	})
}

// setRoundTrips keeps the regions that update omits, since a new leader may not have reached them yet.
func (t *transition) setRoundTrips(update *GroupRoundTrips) {
	merged := update.CloneVT()
	for _, previous := range t.getRoundTrips(update.Group) {
		if !slices.ContainsFunc(update.RoundTrips, func(measured *peerpb.RoundTrip) bool { return measured.Region == previous.Region }) {
			merged.RoundTrips = append(merged.RoundTrips, previous)
		}
	}
	slices.SortStableFunc(merged.RoundTrips, func(a, b *peerpb.RoundTrip) int { return cmp.Compare(a.DurationMs, b.DurationMs) })
	t.RoundTrips = append(slices.DeleteFunc(t.RoundTrips, func(entry *GroupRoundTrips) bool {
		return entry.Group == update.Group || directory.FindGroup(t.Directory, entry.Group) == nil
	}), merged)
}
