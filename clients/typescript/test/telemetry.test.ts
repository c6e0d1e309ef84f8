import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { once } from "node:events";
import { readFile } from "node:fs/promises";
import net from "node:net";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";
import { context, SpanStatusCode, trace } from "@opentelemetry/api";
import { AsyncLocalStorageContextManager } from "@opentelemetry/context-async-hooks";
import { type DataPoint, type Histogram, MeterProvider, MetricReader } from "@opentelemetry/sdk-metrics";
import { BasicTracerProvider, InMemorySpanExporter, SimpleSpanProcessor } from "@opentelemetry/sdk-trace-base";
import { parseEndpoint } from "../src/config.js";
import { Client, type Config } from "../src/index.js";
import { createOpenTelemetryListener } from "../src/opentelemetry.js";
import { createEvent, EventQueue, MAX_QUEUED_EVENTS } from "../src/telemetry.js";
import { TestServer } from "../src/testing.js";

class ManualReader extends MetricReader {
  protected onShutdown = () => Promise.resolve();
  protected onForceFlush = () => Promise.resolve();
}

class Recorder {
  readonly spans = new InMemorySpanExporter();
  readonly #metrics = new ManualReader();
  readonly tracerProvider = new BasicTracerProvider({ spanProcessors: [new SimpleSpanProcessor(this.spans)] });
  readonly listener = createOpenTelemetryListener({
    meterProvider: new MeterProvider({ readers: [this.#metrics] }),
    tracerProvider: this.tracerProvider,
  });

  /** Returns a metric's values by their label values, joined with spaces. */
  async readValues<Value extends number | Histogram>(name: string): Promise<Record<string, Value>> {
    const metrics = (await this.#metrics.collect()).resourceMetrics.scopeMetrics[0]?.metrics;
    const points = metrics?.find(({ descriptor }) => descriptor.name === `meridian.client.${name}`)?.dataPoints ?? [];
    return Object.fromEntries(
      (points as DataPoint<Value>[]).map(({ attributes, value }) => [Object.values(attributes).join(" "), value]),
    );
  }

  async waitForSpans(count: number): Promise<string[]> {
    while (this.spans.getFinishedSpans().length < count) await sleep(10);
    return this.spans
      .getFinishedSpans()
      .map((span) => [span.name, span.attributes["meridian.outcome"], SpanStatusCode[span.status.code]].join(" "));
  }
}

/** A TCP proxy that silently discards all data during a cut. */
class Proxy {
  #isCut = false;
  readonly #sockets = new Set<net.Socket>();
  readonly #listener = net.createServer((accepted) => {
    const dialed = net.connect(parseEndpoint(this.endpoint));
    this.#copyData(accepted, dialed);
    this.#copyData(dialed, accepted);
  });

  constructor(private readonly endpoint: string) {}

  async start(): Promise<Config> {
    await once(this.#listener.listen(0, "127.0.0.1").unref(), "listening");
    const { port } = this.#listener.address() as net.AddressInfo;
    return { endpoints: [`127.0.0.1:${port}`], onlyListedEndpoints: true };
  }

  cutLinks(): void {
    this.#isCut = true;
  }

  restoreLinks(): void {
    this.#isCut = false;
    for (const socket of this.#sockets) socket.destroy();
  }

  #copyData(source: net.Socket, destination: net.Socket): void {
    this.#sockets.add(source);
    source.on("data", (data) => this.#isCut || destination.write(data));
    source.on("error", () => source.destroy()).on("close", () => destination.destroy());
  }
}

await test("telemetry", { concurrency: true, timeout: 120_000 }, async (t) => {
  context.setGlobalContextManager(new AsyncLocalStorageContextManager().enable());
  const server = await TestServer.start("us-east");
  t.after(() => server.stop());
  const [endpoint = ""] = server.config.endpoints;

  await Promise.all([
    t.test("counts and traces outcomes despite failing listeners", async () => {
      const [client, recorder, path] = [await Client.connect(server.config), new Recorder(), "us-east/outcomes"];
      client.addListener(() => assert.fail("expected by the test"));
      client.addListener(() => Promise.reject(new Error("expected by the test")));
      client.addListener(recorder.listener);
      const parent = recorder.tracerProvider.getTracer("test").startSpan("request");
      await context.with(trace.setSpan(context.active(), parent), async () => {
        const session = client.createSession();
        const grant = await session.acquire(path);
        await assert.rejects(session.tryAcquire(path), { code: "LOCKED" });
        await assert.rejects(session.acquire(path, { signal: AbortSignal.timeout(60) }), { name: "TimeoutError" });
        await assert.rejects(session.acquire("missing/lock"), { code: "NOT_FOUND" });
        await grant.release();
        await session.acquire(path);
      });
      await client.close();

      assert.deepEqual(await recorder.waitForSpans(7), [
        "meridian.acquire granted UNSET",
        "meridian.acquire locked UNSET",
        "meridian.acquire canceled UNSET",
        "meridian.acquire not_found ERROR",
        "meridian.hold released UNSET",
        "meridian.acquire granted UNSET",
        "meridian.hold closed UNSET",
      ]);
      for (const span of recorder.spans.getFinishedSpans())
        assert.deepEqual(span.parentSpanContext, parent.spanContext());
      const waits = await recorder.readValues<Histogram>("acquire.duration");
      assert.deepEqual(Object.keys(waits), [
        "us-east granted",
        "us-east locked",
        "us-east canceled",
        "OTHER not_found",
      ]);
      assert.equal(waits["us-east granted"]?.count, 2);
      assert(((await recorder.readValues<Histogram>("hold.duration"))["us-east released"]?.sum ?? 0) >= 0.05);
    }),

    t.test("shows the loss of a holder that is cut off, despite a blocked listener", async (subtest) => {
      const [proxy, recorder] = [new Proxy(endpoint), new Recorder()];
      const client = await Client.connect(await proxy.start());
      subtest.after(() => client.close());
      client.addListener(() => new Promise(() => undefined));
      client.addListener(recorder.listener);
      const grant = await client.createSession({ ttlMs: 3000 }).acquire("us-east/cut");
      await sleep(3200);
      assert(grant.isValid());
      proxy.cutLinks();
      await once(grant.signal, "abort");

      assert.equal((await recorder.waitForSpans(2))[1], "meridian.hold lost ERROR");
      assert.deepEqual(await recorder.readValues("losses"), { "us-east deadline": 1, "us-east revoked": 0 });
      assert(((await recorder.readValues<Histogram>("remaining_validity"))["us-east"]?.min ?? 1) < 1);
      proxy.restoreLinks();
      while ((await recorder.readValues("reconnections"))[""] === 0) await sleep(10);
    }),

    t.test("counts the forced release of an elector's term as one loss", async () => {
      const [client, recorder] = [await Client.connect(server.config), new Recorder()];
      client.addListener(recorder.listener);
      const options = { set: "us-east/set", elections: ["shard"], label: "instance", ttlMs: 3000 };
      client.startElector({ ...options, lead: ({ signal }) => once(signal, "abort").then(() => undefined) });
      await recorder.waitForSpans(1);
      const command = ["force-release", "us-east/set/shard", `--endpoints=${endpoint}`];
      await promisify(execFile)(process.env.MERIDIAN_BINARY ?? "meridian", command);
      await recorder.waitForSpans(2);
      await client.close();
      assert.deepEqual(await recorder.readValues("losses"), { "us-east deadline": 0, "us-east revoked": 1 });
    }),

    t.test("runs the manual's example", async () => {
      const page = await readFile(new URL("../../../../docs/using/telemetry.md", import.meta.url), "utf8");
      const [, program = ""] = /```ts\n(.*?)```/s.exec(page) ?? [];
      const options = { cwd: new URL("../..", import.meta.url), env: { MERIDIAN_ENDPOINTS: endpoint } };
      const { stdout } = await promisify(execFile)(process.execPath, ["--input-type=module", "-e", program], options);
      assert.match(stdout, /'meridian\.hold'.*'meridian\.client\.hold\.duration'/s);
    }),
  ]);
});

await test("a slow listener misses other events before losses, and lets timers run", async () => {
  const counts: Record<string, number> = {};
  let countAtTimer: number | undefined;
  const queue = new EventQueue(({ kind, droppedCount }) => {
    if (!counts.release) setTimeout(() => (countAtTimer = counts.release), 0);
    if ((counts.release ?? 0) < 10) Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 2);
    counts[kind] = (counts[kind] ?? 0) + (droppedCount || 1);
  });
  for (const kind of ["release", "loss"] as const)
    for (let index = 0; index < MAX_QUEUED_EVENTS + 3; index++) queue.postEvent(createEvent(kind));
  await queue.delivery;
  assert.deepEqual(counts, { release: MAX_QUEUED_EVENTS, loss: MAX_QUEUED_EVENTS, overflow: 6 });
  assert(countAtTimer !== undefined && countAtTimer < 10);
});

await test("namespace labels are bounded", async () => {
  const recorder = new Recorder();
  for (let index = 0; index < 150; index++) recorder.listener(createEvent("renewal", { namespace: `n${index}` }));
  const values = await recorder.readValues<Histogram>("remaining_validity");
  assert.deepEqual([Object.keys(values).length, values.OTHER?.count], [101, 50]);
});
