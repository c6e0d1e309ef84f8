package metrics

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/cinderholt/meridian/internal/platform/buildinfo"
)

// addNode adds what belongs to no role.
func (o output) addNode(sample *Sample) {
	o.addFlag("build_info", "The node's version.", prometheus.Labels{"version": buildinfo.GetVersion()}, true)
	for _, certificate := range sample.Certificates {
		o.addGauge("certificate_expiry_timestamp_seconds", "When the certificate expires.",
			prometheus.Labels{"kind": certificate.Kind, "name": certificate.Name}, float64(certificate.NotAfter.Unix()))
	}
	for name, total := range sample.Counters {
		o.addCounter(name, nil, total)
	}
}
