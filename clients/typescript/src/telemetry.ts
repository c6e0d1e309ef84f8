import { AsyncResource } from "node:async_hooks";
import { setImmediate as yieldToEventLoop, setTimeout as sleep } from "node:timers/promises";
import { inspect } from "node:util";
import { MeridianError } from "./errors.js";
import type { ClientEvent, ClientListener } from "./events.js";
import type { LockNames } from "./validate.js";

/** Bounds a listener's backlog. Losses may fill twice that. */
export const MAX_QUEUED_EVENTS = 1 << 16;
/** Lets many events share one timer, and lets a loss notice precede its event. */
const BATCH_DELAY_MS = 10;
/** After a listener has run for this long, the client's timers and sockets get their turn. */
const MAX_BUSY_MS = 1;
const FLUSH_TIMEOUT_MS = 1000;

/** Returns an event that happens now. */
export function createEvent(kind: ClientEvent["kind"], fields: Partial<ClientEvent> = {}): ClientEvent {
  const { durationMs = 0, namespace = "", outcome = "", error, paths = [], token = 0n, droppedCount = 0 } = fields;
  return { kind, timeMs: Date.now(), durationMs, namespace, outcome, error, paths, token, droppedCount };
}

/** Separates the client from one listener. */
export class EventQueue {
  /** Set until the queue is empty. It never rejects. */
  delivery: Promise<void> | undefined;
  #items: { event: ClientEvent; scope?: AsyncResource | undefined }[] = [];
  #droppedCount = 0;
  #hasWarned = false;

  constructor(private readonly listener: ClientListener) {}

  postEvent(event: ClientEvent, scope?: AsyncResource): void {
    if (this.#items.length < (event.kind === "loss" ? 2 : 1) * MAX_QUEUED_EVENTS) this.#items.push({ event, scope });
    else this.#droppedCount++;
    this.delivery ??= this.#deliverEvents();
  }

  async #deliverEvents(): Promise<void> {
    await sleep(BATCH_DELAY_MS);
    let yieldAt = performance.now() + MAX_BUSY_MS;
    while (this.#items.length > 0) {
      const batch = this.#items;
      if (this.#droppedCount > 0) batch.push({ event: createEvent("overflow", { droppedCount: this.#droppedCount }) });
      [this.#items, this.#droppedCount] = [[], 0];
      for (const { event, scope } of batch) {
        try {
          const result = scope ? scope.runInAsyncScope(this.listener, undefined, event) : this.listener(event);
          if (result instanceof Promise) await result;
        } catch (error) {
          this.#reportFailure(error);
        }
        if (performance.now() < yieldAt) continue;
        await yieldToEventLoop();
        yieldAt = performance.now() + MAX_BUSY_MS;
      }
    }
    this.delivery = undefined;
  }

  #reportFailure(error: unknown): void {
    if (this.#hasWarned) return;
    this.#hasWarned = true;
    process.emitWarning("A client's listener has failed; later failures are not reported", { detail: inspect(error) });
  }
}

/** Reports one acquisition and its grant, in the async context that creates it. */
export class Observation {
  readonly #scope = new AsyncResource("MeridianAcquisition");
  readonly #namespace: string;
  readonly #paths: string[];
  #token = 0n;
  /** The start of the wait, and later of the hold. */
  #startedAt = performance.now();

  constructor(
    private queues: readonly EventQueue[],
    { namespace, name, additionalNames = [] }: LockNames,
  ) {
    this.#namespace = namespace;
    this.#paths = [name, ...additionalNames].map((each) => `${namespace}/${each}`);
  }

  reportGrant(token: bigint): void {
    this.#token = token;
    this.#postEvent("acquisition", "granted");
  }

  /** Anything but a MeridianError stands for an abort. */
  reportFailure(error: unknown): void {
    if (error instanceof MeridianError) this.#postEvent("acquisition", error.code.toLowerCase(), error);
    else this.#postEvent("acquisition", "canceled");
  }

  /** Only the first call counts. */
  reportEnd(cause: MeridianError, isPastDeadline: boolean): void {
    if (cause.code === "LOCK_LOST") this.#postEvent("loss", isPastDeadline ? "deadline" : "revoked", cause);
    else this.#postEvent("release", cause.code === "CLOSED" ? "closed" : "released");
    this.queues = [];
  }

  #postEvent(kind: ClientEvent["kind"], outcome: string, error?: MeridianError): void {
    const durationMs = performance.now() - this.#startedAt;
    this.#startedAt += durationMs;
    const fields = { durationMs, namespace: this.#namespace, outcome, error, paths: this.#paths, token: this.#token };
    for (const queue of this.queues) queue.postEvent(createEvent(kind, fields), this.#scope);
  }
}

/** The listeners of one client. */
export class Telemetry {
  #queues: readonly EventQueue[] = [];

  get hasListener(): boolean {
    return this.#queues.length > 0;
  }

  addListener(listener: ClientListener): void {
    if (typeof listener !== "function") throw new MeridianError("INVALID_ARGUMENT", "listener must be a function");
    this.#queues = [...this.#queues, new EventQueue(listener)];
  }

  createObservation(names: LockNames): Observation | undefined {
    return this.hasListener ? new Observation(this.#queues, names) : undefined;
  }

  postEvent(event: ClientEvent): void {
    for (const queue of this.#queues) queue.postEvent(event);
  }

  /** Resolves after at most FLUSH_TIMEOUT_MS. */
  async waitUntilDrained(): Promise<void> {
    const timeout = new AbortController();
    const deliveries = Promise.all(this.#queues.map(async (queue) => queue.delivery));
    await Promise.race([deliveries, sleep(FLUSH_TIMEOUT_MS, undefined, { signal: timeout.signal })]);
    timeout.abort();
  }
}
