package regional

import (
	"cmp"
	"math"
	"slices"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
	"github.com/cinderholt/meridian/internal/regional/lockstate"
)

const (
	loadSampleInterval = time.Second
	// A new sample is 1/loadSampleCount of a moving average.
	loadSampleCount = 5
	// maxReportedNamespaces bounds a report to the busiest ones, and so the moves of one round.
	maxReportedNamespaces = 512
	// maxMovableLockCount is the size of a table whose move pauses it for about half a second.
	maxMovableLockCount = 100_000
	// A namespace is dominant if it alone keeps the leader's thread busy for this share of the time.
	dominantBusyShare = 0.7
)

// loadMeter measures the request rates and the busy time of a leader, during one term.
type loadMeter struct {
	sampledAt clock.Instant
	// busyTime counts from sampledAt.
	busyTime  time.Duration
	busyShare movingAverage
	tables    map[*lockstate.Table]tableLoad
	// report has the latest averages. busiest may be too large to be listed in it.
	report  *peerpb.LoadReport
	busiest *peerpb.NamespaceLoad
}

type tableLoad struct {
	requestCount uint64
	rate         movingAverage
}

// movingAverage is the mean of its first samples, and then an exponential average.
type movingAverage struct {
	value       float64
	sampleCount int
}

func (a *movingAverage) addSample(sample float64) {
	a.sampleCount = min(a.sampleCount+1, loadSampleCount)
	a.value += (sample - a.value) / float64(a.sampleCount)
}

// takeSample reports whether a sample was due. It then has replaced m.report.
func (m *loadMeter) takeSample(state *lockstate.State, now clock.Instant) bool {
	elapsed, previous := now.Sub(m.sampledAt), m.tables
	if previous != nil && elapsed < loadSampleInterval {
		return false
	}
	report := &peerpb.LoadReport{}
	m.tables, m.busiest = make(map[*lockstate.Table]tableLoad, len(previous)), nil
	for _, table := range state.ActiveTables() {
		load, isKnown := previous[table]
		if !isKnown {
			load.requestCount = table.ActivationRequestCount()
		}
		if previous != nil {
			load.rate.addSample(float64(table.RequestCount()-load.requestCount) / elapsed.Seconds())
		}
		m.tables[table] = tableLoad{table.RequestCount(), load.rate}
		namespace := &peerpb.NamespaceLoad{Name: table.Namespace.Name, RequestsPerSecond: m.getRequestRate(table)}
		report.RequestsPerSecond += namespace.RequestsPerSecond
		if namespace.RequestsPerSecond > 0 && table.LockCount() <= maxMovableLockCount {
			report.Namespaces = append(report.Namespaces, namespace)
		}
		if namespace.RequestsPerSecond > m.busiest.GetRequestsPerSecond() {
			m.busiest = namespace
		}
	}
	if previous != nil {
		slices.SortStableFunc(report.Namespaces, func(a, b *peerpb.NamespaceLoad) int { return cmp.Compare(b.RequestsPerSecond, a.RequestsPerSecond) })
		report.Namespaces = report.Namespaces[:min(len(report.Namespaces), maxReportedNamespaces)]
		m.busyShare.addSample(min(m.busyTime.Seconds()/elapsed.Seconds(), 1))
		m.report = report
	}
	m.sampledAt, m.busyTime = now, 0
	return previous != nil
}

func (m *loadMeter) getRequestRate(table *lockstate.Table) uint32 {
	return uint32(math.Round(m.tables[table].rate.value))
}

// addToStatus completes status, whose namespaces describe tables.
func (m *loadMeter) addToStatus(status *meridianv1.NodeStatus, tables []*lockstate.Table) {
	for i, table := range tables {
		status.Namespaces[i].RequestsPerSecond = m.getRequestRate(table)
	}
	status.BusyPercent = uint32(math.Round(100 * m.busyShare.value))
	if m.busiest != nil && m.busyShare.value*float64(m.busiest.RequestsPerSecond) >= dominantBusyShare*float64(m.report.RequestsPerSecond) {
		status.DominantNamespace = m.busiest.Name
	}
}

func (r *Replica) reportLoad(now clock.Instant) {
	if load := &r.leadership.load; load.takeSample(r.state, now) && r.acceptor.globalLeader != "" {
		r.environment.Send(&peerpb.Envelope{
			To: r.acceptor.globalLeader, ToRole: meridianv1.Role_ROLE_VOTER, Lane: peerpb.Lane_LANE_DATA, Body: &peerpb.Envelope_LoadReport{LoadReport: load.report},
		})
	}
}
