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
	maxConnectionsPerDisplacedClient = 1.2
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
	var displacedCount int64
	flags := []string{"--drop-connections", fmt.Sprint("--cohort-start=", baseline)}
	measured, usage, err := t.runMeasuredLoad(ctx, duration, flags, func() (err error) {
		displacedCount, err = t.countConnections(ctx, t.cluster.ListRunningReplicas(hotRegion)...)
		return err
	})
	if err != nil {
		return err
	}
	t.outcome.RecordValue("slowest local acquire, ms", measured.SummarizeRun(hotRegion).GetLatency(result.LocalAcquire).Max)
	t.outcome.ExpectZero("Raft elections", usage.countElections())
	t.outcome.ExpectZero("failed requests during the fault", t.outcome.Load.Total.CountErrors())
	t.recordReconnects(displacedCount, 0)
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

// recordReconnects describes a load run in which displacedCount clients lost their gateway. Each of
// redirectCount redirects, such as those that refill a gateway after its return, allows one more connection.
func (t *trial) recordReconnects(displacedCount, redirectCount int64) {
	report := t.outcome.Load
	t.outcome.RecordValue("displaced clients", float64(displacedCount))
	t.outcome.ExpectAtMost("new connections allowed for redirects", float64(redirectCount), maxRedirectsPerDisplacedClient*float64(displacedCount))
	t.outcome.ExpectAtMost("other new connections", float64(report.CohortCounts[cohort.NewConnections]-redirectCount), maxConnectionsPerDisplacedClient*float64(displacedCount))
	t.outcome.ExpectZero("lost sessions", report.Total.LostSessions)
}
