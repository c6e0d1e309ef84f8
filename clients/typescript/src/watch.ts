import { Call, type CallOptions } from "./call.js";
import type { Channel } from "./channel.js";
import { readClock } from "./clock.js";
import { createResponseError } from "./errors.js";
import { type LockState, Operation, type PrefixUpdate, type RequestFields, type Response, Status } from "./wire.js";

/** How long a watch may take to resume before it is stale. */
const INTERRUPTION_TIMEOUT_MS = 2000;
/** How long the connection may have no input before every watch is stale. A PING is sent after half of it. */
const INACTIVITY_TIMEOUT_MS = 3000;
const INACTIVITY_CHECK_INTERVAL_MS = 250;

/** The watches of one client. It detects an unresponsive connection, which no gateway can report. */
export class WatchMonitor {
  readonly watches = new Set<Watch>();
  #ticker: NodeJS.Timeout | undefined;
  #responseCount = 0;
  #heardAt = 0;
  #hasPinged = false;

  constructor(readonly channel: Channel) {
    channel.on("connect", () => this.watches.forEach((watch) => watch.recordInterruption()));
  }

  addWatch(watch: Watch): void {
    if (this.watches.add(watch).size > 1) return;
    this.#startPeriod();
    this.#ticker = setInterval(() => this.#checkInactivity(), INACTIVITY_CHECK_INTERVAL_MS);
  }

  removeWatch(watch: Watch): void {
    if (this.watches.delete(watch) && this.watches.size === 0) clearInterval(this.#ticker);
  }

  #startPeriod(): void {
    this.#responseCount = this.channel.responseCount;
    this.#heardAt = readClock();
    this.#hasPinged = false;
  }

  #checkInactivity(): void {
    const inactivityMs = readClock() - this.#heardAt;
    if (this.#responseCount !== this.channel.responseCount) {
      this.#startPeriod();
    } else if (inactivityMs >= INACTIVITY_TIMEOUT_MS) {
      this.#startPeriod();
      for (const watch of this.watches) watch.handleInactivity();
    } else if (inactivityMs >= INACTIVITY_TIMEOUT_MS / 2 && !this.#hasPinged) {
      this.#hasPinged = true;
      this.channel.sendRequest({ operation: Operation.PING });
    }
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
      handleResponse: (response) => this.#handleResponse(response),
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
    if (this.#isEstablished)
      this.#interruptionTimer ??= setTimeout(() => this.#setStale(true), INTERRUPTION_TIMEOUT_MS);
  }

  /** Sends the request again, so that no delayed response makes the watch current. */
  handleInactivity(): void {
    if (!this.#isEstablished || this.isStale) return;
    this.#setStale(true);
    if (this.#isRequested) this.#call.transmit();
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

  #handleResponse(response: Response): void {
    if (response.status !== Status.OK) {
      this.fail(createResponseError(response));
      return;
    }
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
    this.#setStale(response.stale);
  }
}
