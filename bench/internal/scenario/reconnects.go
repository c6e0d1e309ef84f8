package scenario

import (
	"context"
	"fmt"
	"maps"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/bench/internal/cohort"
	"github.com/cinderholt/meridian/bench/internal/result"
	"github.com/cinderholt/meridian/internal/devcluster"
)

const (
	maxConnectionsPerLostConnection = 1.2
	// A gateway that returns gets its share again. A new leader also passes on a tenth of the
	// region's clients, which with five gateways is half of a share.
	maxRedirectsPerDisplacedClient = 1.5
)

// oneCoreLoadFlags keep the peak's population, with a rate that servers of one core sustain.
var oneCoreLoadFlags = []string{"--rate=30000"}

// runMassReconnect closes every client connection of the hot region in one instant.
func runMassReconnect(ctx context.Context, t *trial) error {
	// A session that cannot be renewed after the fault ends within this run.
	const duration = baseline + 12*time.Second
	var lost connectionCounts
	flags := []string{"--drop-connections", fmt.Sprint("--cohort-start=", baseline)}
	measured, usage, err := t.runMeasuredLoad(ctx, duration, flags, func() (err error) {
		lost, err = t.sampleConnections(ctx, t.cluster.ListRunningReplicas(hotRegion)...)
		return err
	})
	if err != nil {
		return err
	}
	t.outcome.RecordValue("slowest local acquire, ms", measured.SummarizeRun(hotRegion).GetLatency(result.LocalAcquire).Max)
	t.outcome.ExpectZero("Raft elections", usage.countElections())
	t.outcome.ExpectZero("failed requests during the fault", t.outcome.Load.Total.CountErrors())
	t.recordReconnects(lost, 0)
	return nil
}

// redirectCounter sums the redirects of the hot region's gateways, across their restarts. A gateway that is
// stopping is never sampled, so its clients count as displaced and not as redirected.
type redirectCounter struct {
	// first and last are by process ID. A process that starts later has no entry in first.
	first, last map[int]int64
}

func (c *redirectCounter) sampleGateways(ctx context.Context, t *trial) error {
	counts := map[int]int64{}
	for _, node := range t.cluster.ListNodes() {
		if node.Region != hotRegion || node.State != devcluster.StateRunning || !t.cluster.Config().FindNode(node.Name).IsGateway() {
			continue
		}
		status, err := t.cluster.GetNodeStatus(ctx, node.Name, meridianv1.Role_ROLE_GATEWAY)
		if err != nil {
			return err
		}
		counts[node.PID] = int64(status.Counters["gateway_redirects"])
	}
	if c.first == nil {
		c.first, c.last = counts, map[int]int64{}
	}
	maps.Copy(c.last, counts)
	return nil
}

func (c *redirectCounter) sumRedirects() (sum int64) {
	for processID, count := range c.last {
		sum += count - c.first[processID]
	}
	return sum
}

// connectionCounts divides the open connections of some gateways.
type connectionCounts struct{ clientCount, standbyCount int64 }

func (c *connectionCounts) addCounts(other connectionCounts) {
	c.clientCount, c.standbyCount = c.clientCount+other.clientCount, c.standbyCount+other.standbyCount
}

// sampleConnections excludes the connections through which it asks.
func (t *trial) sampleConnections(ctx context.Context, gateways ...devcluster.NodeInfo) (counts connectionCounts, err error) {
	for _, gateway := range gateways {
		status, err := t.cluster.GetNodeStatus(ctx, gateway.Name, meridianv1.Role_ROLE_GATEWAY)
		if err != nil {
			return counts, err
		}
		totals := status.Counters
		standbyCount := int64(totals["gateway_standbys_opened"] - totals["gateway_standbys_activated"] - totals["gateway_standbys_closed"])
		counts.addCounts(connectionCounts{int64(totals["gateway_connections_opened"]-totals["gateway_connections_closed"]) - standbyCount - 1, standbyCount})
	}
	return counts, nil
}

// recordReconnects describes a load run in which faults hit the lost connections. Each of redirectCount
// redirects, such as those that refill a gateway after its return, allows one more connection.
func (t *trial) recordReconnects(lost connectionCounts, redirectCount int64) {
	report := t.outcome.Load
	newCount := report.CohortCounts[cohort.NewConnections]
	t.outcome.RecordValue("displaced clients", float64(lost.clientCount))
	t.outcome.RecordValue("lost standbys", float64(lost.standbyCount))
	t.outcome.RecordValue("new connections", float64(newCount))
	t.outcome.ExpectAtMost("redirects", float64(redirectCount), maxRedirectsPerDisplacedClient*float64(lost.clientCount))
	t.outcome.ExpectAtMost("new connections less redirects", float64(newCount-redirectCount), maxConnectionsPerLostConnection*float64(lost.clientCount+lost.standbyCount))
	t.outcome.ExpectZero("lost sessions", report.Total.LostSessions)
}
