// Package otelmeridian records a Meridian client's events as OpenTelemetry metrics and spans.
// docs/using/telemetry.md lists them.
package otelmeridian

import (
	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/metric"
	"go.opentelemetry.io/otel/trace"

	"github.com/cinderholt/meridian/client"
)

const (
	scopeName = "meridian"

	namespaceKey = attribute.Key("meridian.namespace")
	outcomeKey   = attribute.Key("meridian.outcome")
	causeKey     = attribute.Key("meridian.cause")
	pathsKey     = attribute.Key("meridian.paths")
	tokenKey     = attribute.Key("meridian.token")
)

// NewListener returns a listener for [client.Client.AddListener], which several clients may share.
// A nil provider turns its signal off.
func NewListener(meters metric.MeterProvider, tracers trace.TracerProvider) (client.Listener, error) {
	var metrics *instruments
	if meters != nil {
		var err error
		if metrics, err = newInstruments(meters.Meter(scopeName)); err != nil {
			return nil, err
		}
	}
	var tracer trace.Tracer
	if tracers != nil {
		tracer = tracers.Tracer(scopeName)
	}
	return func(event client.Event) {
		if metrics != nil {
			metrics.recordEvent(event)
		}
		if tracer != nil {
			recordSpan(tracer, event)
		}
	}, nil
}
