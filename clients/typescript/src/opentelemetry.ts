// Records a client's events as OpenTelemetry metrics and spans. It needs the package @opentelemetry/api.

import {
  type Histogram,
  type MeterProvider,
  metrics,
  SpanStatusCode,
  trace,
  type Tracer,
  type TracerProvider,
} from "@opentelemetry/api";
import type { ClientEvent, ClientListener } from "./events.js";

const SCOPE_NAME = "meridian";
const [NAMESPACE_KEY, OUTCOME_KEY, CAUSE_KEY] = ["meridian.namespace", "meridian.outcome", "meridian.cause"];
const BUCKET_SECONDS = [
  0.0005, 0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1, 2.5, 5, 10, 30, 60, 300, 3600,
];
const MAX_NAMESPACE_LABELS = 100;
/** The label of any further namespace. It is no valid name. */
const OTHER_NAMESPACES = "OTHER";
/** The outcomes of failed acquisitions that are no errors. */
const EXPECTED_FAILURES = ["locked", "canceled", "closed"];

/** Each defaults to the global provider, which must be registered before the listener is created. */
export interface OpenTelemetryOptions {
  meterProvider?: MeterProvider;
  tracerProvider?: TracerProvider;
}

/** Returns a listener for Client.addListener, which several clients may share. */
export function createOpenTelemetryListener(options: OpenTelemetryOptions = {}): ClientListener {
  const meter = (options.meterProvider ?? metrics).getMeter(SCOPE_NAME);
  const tracer = (options.tracerProvider ?? trace).getTracer(SCOPE_NAME);
  const createHistogram = (name: string, description: string) =>
    meter.createHistogram(name, { description, unit: "s", advice: { explicitBucketBoundaries: BUCKET_SECONDS } });
  const createCounter = (name: string, description: string) => meter.createCounter(name, { description });
  const wait = createHistogram("meridian.client.acquire.duration", "The wait of an acquisition");
  const hold = createHistogram("meridian.client.hold.duration", "The time from a grant to its end");
  const remaining = createHistogram("meridian.client.remaining_validity", "The lowest remaining validity at a renewal");
  const losses = createCounter("meridian.client.losses", "Grants that were lost");
  const reconnections = createCounter("meridian.client.reconnections", "Connections that replaced another");
  const droppedEvents = createCounter("meridian.client.dropped_events", "Events that the listener missed");
  reconnections.add(0);
  droppedEvents.add(0);
  const namespaceLabels = new Set<string>();

  /** Starts a new namespace's loss counters at 0, because a rate cannot show the first value of a series. */
  function getNamespaceLabel({ namespace, outcome }: ClientEvent): string {
    const isAdmitted = namespaceLabels.size < MAX_NAMESPACE_LABELS && outcome !== "not_found";
    const label = isAdmitted || namespaceLabels.has(namespace) ? namespace : OTHER_NAMESPACES;
    if (!namespaceLabels.has(label)) {
      namespaceLabels.add(label);
      for (const cause of ["deadline", "revoked"]) losses.add(0, { [NAMESPACE_KEY]: label, [CAUSE_KEY]: cause });
    }
    return label;
  }

  function recordInterval(spanName: string, histogram: Histogram, event: ClientEvent, outcome: string): void {
    histogram.record(event.durationMs / 1000, { [NAMESPACE_KEY]: getNamespaceLabel(event), [OUTCOME_KEY]: outcome });
    recordSpan(tracer, spanName, event, outcome);
  }

  return (event) => {
    switch (event.kind) {
      case "acquisition":
        recordInterval("meridian.acquire", wait, event, event.outcome);
        break;
      case "release":
        recordInterval("meridian.hold", hold, event, event.outcome);
        break;
      case "loss":
        losses.add(1, { [NAMESPACE_KEY]: getNamespaceLabel(event), [CAUSE_KEY]: event.outcome });
        recordInterval("meridian.hold", hold, event, "lost");
        break;
      case "renewal":
        remaining.record(event.durationMs / 1000, { [NAMESPACE_KEY]: getNamespaceLabel(event) });
        break;
      case "reconnection":
        reconnections.add(1);
        break;
      case "overflow":
        droppedEvents.add(event.droppedCount);
        break;
    }
  };
}

/** Records a finished wait or hold, so a dropped event leaves no span open. */
function recordSpan(tracer: Tracer, name: string, event: ClientEvent, outcome: string): void {
  const span = tracer.startSpan(name, { startTime: event.timeMs - event.durationMs });
  span.setAttributes({ [NAMESPACE_KEY]: event.namespace, [OUTCOME_KEY]: outcome, "meridian.paths": [...event.paths] });
  if (event.token !== 0n) span.setAttribute("meridian.token", String(event.token));
  if (event.kind === "loss") span.setAttribute(CAUSE_KEY, event.outcome);
  if (event.error && !EXPECTED_FAILURES.includes(event.outcome))
    span.setStatus({ code: SpanStatusCode.ERROR, message: event.error.message });
  span.end(event.timeMs);
}
