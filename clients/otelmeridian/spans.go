package otelmeridian

import (
	"slices"
	"strconv"

	"go.opentelemetry.io/otel/codes"
	"go.opentelemetry.io/otel/trace"

	"github.com/cinderholt/meridian/client"
)

// expectedFailures are the outcomes of acquisitions that are no errors.
var expectedFailures = []string{"locked", "canceled", "closed"}

// recordSpan records a finished wait or hold. It keeps no state, so a dropped event leaves no span open.
func recordSpan(tracer trace.Tracer, event client.Event) {
	name := "meridian.hold"
	switch event.Kind {
	case client.EventAcquisition:
		name = "meridian.acquire"
	case client.EventRelease, client.EventLoss:
	default:
		return
	}
	_, span := tracer.Start(event.Context, name, trace.WithTimestamp(event.Time.Add(-event.Duration)))
	defer span.End(trace.WithTimestamp(event.Time))
	if !span.IsRecording() {
		return
	}
	span.SetAttributes(namespaceKey.String(event.Namespace), pathsKey.StringSlice(event.Paths), outcomeKey.String(getOutcome(event)))
	if event.Token != 0 { // Some backends round integers above 2^53.
		span.SetAttributes(tokenKey.String(strconv.FormatInt(event.Token, 10)))
	}
	if event.Kind == client.EventLoss {
		span.SetAttributes(causeKey.String(event.Outcome))
	}
	if event.Err != nil && !slices.Contains(expectedFailures, event.Outcome) {
		span.SetStatus(codes.Error, event.Err.Error())
	}
}

func getOutcome(event client.Event) string {
	if event.Kind == client.EventLoss {
		return "lost"
	}
	return event.Outcome
}
