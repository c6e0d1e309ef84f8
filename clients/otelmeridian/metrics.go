package otelmeridian

import (
	"context"
	"errors"
	"sync"

	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/metric"

	"github.com/cinderholt/meridian/client"
)

const (
	// maxNamespaceLabels bounds the number of series. Further namespaces share otherNamespaces, which is no valid name.
	maxNamespaceLabels = 100
	otherNamespaces    = "OTHER"
)

var bucketSeconds = []float64{0.0005, 0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1, 2.5, 5, 10, 30, 60, 300, 3600}

type instruments struct {
	wait, hold, remaining                metric.Float64Histogram
	losses, reconnections, droppedEvents metric.Int64Counter

	mutex      sync.Mutex
	namespaces map[string]bool
}

func newInstruments(meter metric.Meter) (*instruments, error) {
	var errs []error
	newHistogram := func(name, description string) metric.Float64Histogram {
		histogram, err := meter.Float64Histogram(name, metric.WithDescription(description), metric.WithUnit("s"), metric.WithExplicitBucketBoundaries(bucketSeconds...))
		errs = append(errs, err)
		return histogram
	}
	newCounter := func(name, description string) metric.Int64Counter {
		counter, err := meter.Int64Counter(name, metric.WithDescription(description))
		errs = append(errs, err)
		return counter
	}
	m := &instruments{
		wait:          newHistogram("meridian.client.acquire.duration", "The wait of an acquisition"),
		hold:          newHistogram("meridian.client.hold.duration", "The time from a grant to its end"),
		remaining:     newHistogram("meridian.client.remaining_validity", "The lowest remaining validity at a renewal"),
		losses:        newCounter("meridian.client.losses", "Grants that were lost"),
		reconnections: newCounter("meridian.client.reconnections", "Connections that replaced another"),
		droppedEvents: newCounter("meridian.client.dropped_events", "Events that the listener missed"),
		namespaces:    map[string]bool{},
	}
	if err := errors.Join(errs...); err != nil {
		return nil, err
	}
	m.reconnections.Add(context.Background(), 0)
	m.droppedEvents.Add(context.Background(), 0)
	return m, nil
}

func (m *instruments) recordEvent(event client.Event) {
	ctx, seconds := context.WithoutCancel(event.Context), event.Duration.Seconds()
	switch event.Kind {
	case client.EventAcquisition:
		m.wait.Record(ctx, seconds, metric.WithAttributes(m.getNamespaceLabel(event), outcomeKey.String(event.Outcome)))
	case client.EventLoss:
		m.losses.Add(ctx, 1, metric.WithAttributes(m.getNamespaceLabel(event), causeKey.String(event.Outcome)))
		fallthrough
	case client.EventRelease:
		m.hold.Record(ctx, seconds, metric.WithAttributes(m.getNamespaceLabel(event), outcomeKey.String(getOutcome(event))))
	case client.EventRenewal:
		m.remaining.Record(ctx, seconds, metric.WithAttributes(m.getNamespaceLabel(event)))
	case client.EventReconnection:
		m.reconnections.Add(ctx, 1)
	case client.EventOverflow:
		m.droppedEvents.Add(ctx, int64(event.DroppedCount))
	}
}

// getNamespaceLabel starts a new namespace's loss counters at 0, because a rate cannot show the first value of a series.
func (m *instruments) getNamespaceLabel(event client.Event) attribute.KeyValue {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	label := event.Namespace
	if !m.namespaces[label] && (len(m.namespaces) >= maxNamespaceLabels || event.Outcome == "not_found") {
		label = otherNamespaces
	}
	if !m.namespaces[label] {
		m.namespaces[label] = true
		for _, cause := range []string{"deadline", "revoked"} {
			m.losses.Add(context.Background(), 0, metric.WithAttributes(namespaceKey.String(label), causeKey.String(cause)))
		}
	}
	return namespaceKey.String(label)
}
