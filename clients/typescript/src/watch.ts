import { Call, type CallOptions } from "./call.js";
import type { Channel } from "./channel.js";
import { readClock } from "./clock.js";
import { createResponseError } from "./errors.js";
import { type LockState, Operation, type PrefixUpdate, type RequestFields, type Response, Status } from "./wire.js";

/** How long a watch may take to resume before it is stale. */
const INTERRUPTION_TIMEOUT_MS = 2000;
const LAG_CHECK_INTERVAL_MS = 250;
/** Ages of WatchMonitor.confirmedAt. With the check interval, they are at most 1 s and 3 s. */
const PING_DELAY_MS = 750;
const MAX_LAG_MS = 2750;

/** The watches of one client. It detects a connection that is stalled or slow in either direction. */
export class WatchMonitor {
  readonly watches = new Set<Watch>();
  /** No watch is current while this is set. */
  isLagging = false;
  #ticker: NodeJS.Timeout | undefined;
  /** The latest send time of an answered PING or watch request. Pushed input proves no round trip. */
  #confirmedAt = -Infinity;
  #pingedAt = -Infinity;

  constructor(readonly channel: Channel) {
    channel.on("connect", () => this.watches.forEach((watch) => watch.recordInterruption()));
  }

  addWatch(watch: Watch): void {
    if (this.watches.add(watch).size > 1) return;
    this.#ticker = setInterval(() => this.#checkLag(), LAG_CHECK_INTERVAL_MS);
  }

  removeWatch(watch: Watch): void {
    if (this.watches.delete(watch) && this.watches.size === 0) clearInterval(this.#ticker);
  }

  confirmRoundTrip(sentAt: number): void {
    this.#confirmedAt = Math.max(this.#confirmedAt, sentAt);
    this.#updateLag();
  }

  #updateLag(): void {
    const isLagging = readClock() - this.#confirmedAt >= MAX_LAG_MS;
    if (isLagging === this.isLagging) return;
    this.isLagging = isLagging;
    for (const watch of this.watches) watch.handleLagChange();
  }

  #checkLag(): void {
    this.#updateLag();
    if (!this.channel.isConnected || readClock() - Math.max(this.#confirmedAt, this.#pingedAt) < PING_DELAY_MS) return;
    this.#pingedAt = readClock();
    this.channel.sendRequest({ operation: Operation.PING }, (response, sentAt) => {
      this.channel.removeHandler(response.id);
      this.confirmRoundTrip(sentAt);
    });
  }
}

/** A watch of a lock or of a prefix. */
export class Watch {
  isStale = false;
  /** The lock's state with the highest revision so far. */
  state: LockState | undefined;
  /** The prefix's latest update. */
  update: PrefixUpdate | undefined;
  readonly #call: Call;
  readonly #handleAbort = () => this.fail(this.options.signal?.reason);
  /** False from an update of a prefix until the application waits for the next one. */
  #isRequested = false;
  /** Whether the gateway pushes each change of the lock, and has not reported it as stale. */
  #isSubscribed = false;
  #hasChanged = false;
  #pollAnsweredAt = 0;
  #interruptionTimer: NodeJS.Timeout | undefined;
  #failure: { reason: unknown } | undefined;
  #notifyReader: (() => void) | undefined;

  /** The caller must call finish. */
  constructor(
    private readonly monitor: WatchMonitor,
    buildRequest: (cursor: string) => RequestFields,
    private readonly options: CallOptions,
  ) {
    const { channel } = monitor;
    options.signal?.throwIfAborted();
    channel.checkCapacity();
    monitor.addWatch(this);
    options.signal?.addEventListener("abort", this.#handleAbort);
    this.#call = new Call(channel, {
      buildRequest: () => buildRequest(this.update?.cursor ?? ""),
      handleResponse: (response, sentAt) => this.#handleResponse(response, sentAt),
      handleUnavailable: (error) => {
        if (!this.#isEstablished && !options.waitForAvailability) this.fail(error);
      },
      handleInterruption: () => this.recordInterruption(),
      cancel: (error) => {
        if (!options.waitForAvailability) this.fail(error);
      },
      handleSuperseded: (watchId) => {
        if (this.#isRequested) channel.sendRequest({ operation: Operation.UNWATCH, watchId });
      },
    });
  }

  get #isEstablished(): boolean {
    return Boolean(this.state ?? this.update);
  }

  /** Resolves once state, update or isStale may have changed since the previous call. */
  async waitForChange(): Promise<void> {
    if (!this.#isRequested && !this.#hasChanged && !this.#failure) {
      this.#isRequested = true;
      this.#call.transmit();
      if (!this.monitor.channel.isConnected) this.recordInterruption();
    }
    while (!this.#hasChanged && !this.#failure) await new Promise<void>((resolve) => (this.#notifyReader = resolve));
    if (this.#failure) throw this.#failure.reason;
    this.#hasChanged = false;
    // No later change of a prefix has arrived since the last poll's response.
    if (!this.#isRequested && readClock() - this.#pollAnsweredAt >= INTERRUPTION_TIMEOUT_MS) this.isStale = true;
  }

  recordInterruption(): void {
    this.#isSubscribed = false;
    if (this.#isEstablished)
      this.#interruptionTimer ??= setTimeout(() => this.#setStale(true), INTERRUPTION_TIMEOUT_MS);
  }

  handleLagChange(): void {
    if (this.monitor.isLagging ? this.#isEstablished : this.#isSubscribed) this.#setStale(this.monitor.isLagging);
  }

  finish(): void {
    this.#call.finish();
    clearTimeout(this.#interruptionTimer);
    this.monitor.removeWatch(this);
    this.options.signal?.removeEventListener("abort", this.#handleAbort);
  }

  fail(reason: unknown): void {
    this.finish();
    this.#failure = { reason };
    this.#notifyReader?.();
  }

  #setStale(isStale: boolean): void {
    this.isStale = isStale;
    this.#hasChanged = true;
    this.#notifyReader?.();
  }

  #handleResponse(response: Response, sentAt: number): void {
    if (response.status !== Status.OK) {
      this.fail(createResponseError(response));
      return;
    }
    this.monitor.confirmRoundTrip(sentAt);
    clearTimeout(this.#interruptionTimer);
    this.#interruptionTimer = undefined;
    if (response.state && response.state.revision >= (this.state?.revision ?? 0n)) this.state = response.state;
    if (!this.state) {
      // A poll has only one response.
      this.update = response.prefixUpdate ?? this.update;
      this.#isRequested = false;
      this.#pollAnsweredAt = readClock();
      this.#call.finish();
    }
    this.#isSubscribed = Boolean(this.state) && !response.stale;
    this.#setStale(response.stale || this.monitor.isLagging);
  }
}
