package metrics

import (
	"net/http"
	"slices"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/gateway/routing"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
)

const namePrefix = "meridian_"

// NewHandler serves sample, and the metrics of the process and the Go runtime.
func NewHandler(sample *Sample) http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(
		collectors.NewGoCollector(),
		collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
		prometheus.CollectorFunc(func(metrics chan<- prometheus.Metric) { output(metrics).addSample(sample) }),
	)
	return promhttp.HandlerFor(registry, promhttp.HandlerOpts{})
}

type output chan<- prometheus.Metric

func (o output) addSample(sample *Sample) {
	o.addNode(sample)
	o.addDirectory(sample)
	for index, status := range sample.Roles {
		status = limitNamespaces(status)
		labels := prometheus.Labels{"role": formatRole(status.Role), "group": status.Group}
		for name, total := range status.Counters {
			// A gateway's status repeats the node's counters.
			if _, isRepeated := sample.Counters[name]; !isRepeated {
				o.addCounter(name, labels, total)
			}
		}
		if !slices.ContainsFunc(sample.Roles[:index], func(earlier *meridianv1.NodeStatus) bool { return earlier.Role == status.Role }) {
			o.addFlag("role_info", "The node's roles.", prometheus.Labels{"role": labels["role"], "node": status.Node, "region": status.Region}, true)
		}
		o.addFlag("ready", "Whether the role passes the readiness check.", labels, sample.checkRole(status) == nil)
		o.addGauge("directory_index", "Global log index of the role's directory.", labels, float64(status.DirectoryIndex))
		if status.Consensus != nil {
			o.addConsensus(status.Consensus, labels)
		}
		if status.StateSize != nil {
			o.addStateSize(status.StateSize, prometheus.Labels{"group": status.Group})
		}
		o.addDurations("lock_wait_seconds", "Time from an acquisition's arrival in a queue to its grant or cancellation.", status.Group, status.WaitDurations)
		o.addDurations("lock_hold_seconds", "Time from the start of a grant to its end.", status.Group, status.HoldDurations)
		o.addLeases(status)
		o.addLoad(status)
		o.addNamespaces(status)
		o.addSecondaryLag(status)
		if status.Role == meridianv1.Role_ROLE_GATEWAY {
			o.addRoutes(status)
			o.addSteering(status.Steering)
			o.addFlag("audit_log_failing", "Whether the gateway rejects operator actions because it cannot write its audit log.", nil, status.AuditFailure != "")
			o.addLatencies(sample.Latencies, status.Region)
		}
	}
}

func (o output) addConsensus(consensus *meridianv1.ConsensusStatus, labels prometheus.Labels) {
	o.addFlag("is_leader", "Whether this member leads its group.", labels, consensus.State == "leader")
	o.addFlag("has_leader", "Whether this member knows a leader.", labels, consensus.Leader != "")
	o.addGauge("raft_term", "Current Raft term.", labels, float64(consensus.Term))
	o.addGauge("raft_last_index", "Index of the last log entry.", labels, float64(consensus.LastIndex))
	o.addGauge("raft_applied_index", "Index of the last applied entry.", labels, float64(consensus.AppliedIndex))
	o.addGauge("raft_snapshot_index", "Index of the last saved snapshot.", labels, float64(consensus.SnapshotIndex))
}

func (o output) addStateSize(size *meridianv1.StateSize, labels prometheus.Labels) {
	o.addGauge("state_bytes", "Size of the group's sessions, locks and waiters.", labels, float64(size.Bytes))
	o.addGauge("state_max_bytes", "Limit on that size.", labels, float64(size.MaxBytes))
	o.addGauge("state_largest_identity_bytes", "Size that belongs to the identity with the most.", labels, float64(size.LargestIdentityBytes))
	o.addGauge("state_identity_share_bytes", "Size from which an identity can add no more.", labels, float64(size.IdentityShareBytes))
}

func (o output) addLeases(status *meridianv1.NodeStatus) {
	for _, lease := range status.Leases {
		if lease.Policy != meridianv1.Policy_POLICY_PINNED {
			labels := prometheus.Labels{"role": formatRole(status.Role), "group": lease.Group, "policy": protocol.FormatPolicy(lease.Policy)}
			o.addGauge("lease_remaining_seconds", "Time left on a replica's delegation lease, or on a voter's promise.",
				labels, clock.FromMilliseconds(lease.RemainingMs).Seconds())
		}
	}
}

func (o output) addNamespaces(status *meridianv1.NodeStatus) {
	for _, namespace := range status.Namespaces {
		labels := prometheus.Labels{"group": status.Group, "namespace": namespace.Name}
		o.addServing(labels, namespace.Serving && status.Consensus.GetLeader() != "") // A pinned lease runs without a leader.
		o.addGauge("namespace_sessions", "Sessions attached to the namespace.", labels, float64(namespace.SessionCount))
		o.addGauge("namespace_locks", "Locks that are held or awaited.", labels, float64(namespace.LockCount))
		o.addGauge("namespace_waiters", "Entries in the namespace's wait queues.", labels, float64(namespace.WaiterCount))
		o.addElectionSets(status.Group, namespace)
	}
}

func (o output) addSteering(status *meridianv1.SteeringStatus) {
	o.addFlag("gateway_degraded", "Whether the gateway sends its clients to the others.", nil, status.GetDegradation() != "")
	o.addGauge("gateway_round_trip_seconds", "Median round trip from the region's other gateways.", nil, float64(status.GetRoundTripUs())/1e6)
	o.addGauge("gateway_load", "Requests per second, of which those that arrive together count as one.", nil, float64(status.GetLoad()))
}

func (o output) addRoutes(status *meridianv1.NodeStatus) {
	for _, route := range status.Routes {
		labels := prometheus.Labels{"group": route.Group, "from_region": status.Region, "to_region": route.Region}
		o.addFlag("route_reachable", "Whether the gateway reaches the group's leader.", labels, route.Reachable)
		o.addFlag("route_relayed", "Whether that route goes through a third region.", labels, route.Relay != "")
		if route.Reachable {
			o.addGauge("route_round_trip_seconds", "Round trip from the gateway to the group's leader.", labels, float64(route.RoundTripUs)/1e6)
		}
	}
}

func (o output) addLatencies(histograms []routing.LatencyHistogram, gatewayRegion string) {
	for _, histogram := range histograms {
		labels := prometheus.Labels{"group": histogram.Group, "kind": formatEnum(histogram.Kind, "BATCH_KIND_"), "locality": "remote"}
		if histogram.Region == gatewayRegion {
			labels["locality"] = "local"
		}
		var total uint64
		buckets := map[float64]uint64{}
		for i, count := range histogram.Counts {
			if total += count; i < len(routing.LatencyBounds) {
				buckets[routing.LatencyBounds[i].Seconds()] = total
			}
		}
		description := prometheus.NewDesc(namePrefix+"request_duration_seconds", "Time from the gateway to the group's leader and back.", nil, labels)
		o <- prometheus.MustNewConstHistogram(description, total, histogram.SumSeconds, buckets)
	}
}

func (o output) addDurations(name, help, group string, histogram *meridianv1.DurationHistogram) {
	if histogram == nil {
		return
	}
	var total uint64
	buckets := map[float64]uint64{}
	for i, count := range histogram.Counts {
		if total += count; i < len(histogram.Counts)-1 {
			buckets[float64(histogram.FirstBoundMs<<i)/1000] = total
		}
	}
	description := prometheus.NewDesc(namePrefix+name, help, nil, prometheus.Labels{"group": group})
	o <- prometheus.MustNewConstHistogram(description, total, histogram.SumSeconds, buckets)
}

func (o output) addCounter(name string, labels prometheus.Labels, total uint64) {
	description := prometheus.NewDesc(namePrefix+name+"_total", "Total of "+name+" since the process started.", nil, labels)
	o <- prometheus.MustNewConstMetric(description, prometheus.CounterValue, float64(total))
}

func (o output) addGauge(name, help string, labels prometheus.Labels, value float64) {
	o <- prometheus.MustNewConstMetric(prometheus.NewDesc(namePrefix+name, help, nil, labels), prometheus.GaugeValue, value)
}

func (o output) addFlag(name, help string, labels prometheus.Labels, isSet bool) {
	value := 0.0
	if isSet {
		value = 1
	}
	o.addGauge(name, help, labels, value)
}
