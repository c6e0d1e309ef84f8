import type { Channel } from "./channel.js";
import { addJitter, readClock } from "./clock.js";
import { createResponseError, type MeridianError } from "./errors.js";
import { type RequestFields, type Response, Status } from "./wire.js";

/**
 * Exceeds the time in which a gateway answers or rejects a request. A retransmission discards the response to the
 * earlier copy, so with a shorter timeout no call would finish on a slow link.
 */
const RESPONSE_TIMEOUT_MS = 12_000;
/** How long a call waits for a connection, or restarts on namespace sessions that expire, before it gets UNAVAILABLE. */
export const UNAVAILABLE_TIMEOUT_MS = 3000;
/** Bounds the delay that a response can request. */
const MAX_RETRY_AFTER_MS = 3000;
/** Bounds the wait for Event.AVAILABLE, so that a call also learns of other changes, such as a lost right. */
const MAX_SUSPENSION_MS = 30_000;
const MIN_RETRY_DELAY_MS = 3;
const MAX_RETRY_DELAY_MS = 100;

/** Options of an acquisition, a read or a watch. */
export interface CallOptions {
  /** Rejects the call with the signal's reason. It does not affect a grant that was already returned. */
  signal?: AbortSignal;
  /** Retries instead of failing with UNAVAILABLE or RESOURCE_EXHAUSTED. */
  waitForAvailability?: boolean;
}

/** What differs between the kinds of call. */
export interface CallHandlers {
  buildRequest(): RequestFields;
  /** Takes a response that calls for no retry. */
  handleResponse(response: Response, sentAt: number): void;
  /** Takes UNAVAILABLE or RESOURCE_EXHAUSTED. A retry follows unless it finishes or parks the call. */
  handleUnavailable(error: MeridianError, areSessionsLost?: boolean): void;
  /** Follows a lost connection, or a response that calls for a retry. */
  handleInterruption?(): void;
  /** Takes an error that probably needs an operator. Without this handler, the call continues. */
  cancel?(error: MeridianError): void;
  /** Takes the ID of a transmission on the current connection whose responses are now ignored. */
  handleSuperseded?(id: bigint): void;
}

/** The retry state of one operation. Only the response to its latest transmission is used. */
export class Call {
  sendCount = 0;
  #id = 0n;
  #backoffMs = 0;
  #timer: NodeJS.Timeout | undefined;
  /** Set while the call waits for a response or a connection. */
  #timeoutAt: number | undefined;
  /** The element of Channel.suspendedCalls that has this call, if any. */
  #suspension: Set<{ transmit(): void }> | undefined;

  constructor(
    private readonly channel: Channel,
    private readonly handlers: CallHandlers,
  ) {}

  /** Sends the request under a new ID, or waits for a connection. */
  transmit(): void {
    this.park();
    this.channel.calls.add(this);
    this.#startTimeout(this.channel.isConnected ? RESPONSE_TIMEOUT_MS : UNAVAILABLE_TIMEOUT_MS);
    if (!this.channel.isConnected) return;
    this.sendCount++;
    this.#id = this.channel.sendRequest(this.handlers.buildRequest(), (response, sentAt) =>
      this.#handleResponse(response, sentAt),
    );
  }

  isUnanswered(): boolean {
    return this.#timeoutAt !== undefined;
  }

  /** Shortens the timeout of an unanswered call. */
  handleDisconnect(): void {
    this.handlers.handleInterruption?.();
    if (this.#timeoutAt === undefined) return;
    if (this.#timeoutAt - readClock() > UNAVAILABLE_TIMEOUT_MS) this.#startTimeout(UNAVAILABLE_TIMEOUT_MS);
  }

  cancel(error: MeridianError): void {
    this.handlers.cancel?.(error);
  }

  /** Stops retries and ignores responses until the next transmit or connection. */
  park(): void {
    this.#stopTimer();
    if (this.channel.removeHandler(this.#id)) this.handlers.handleSuperseded?.(this.#id);
  }

  finish(): void {
    this.park();
    this.channel.calls.delete(this);
  }

  /** Transmits again after at least minDelayMs. The first retry needs no delay; later ones back off. */
  scheduleRetry(minDelayMs = MIN_RETRY_DELAY_MS): void {
    this.handlers.handleInterruption?.();
    const delayMs = Math.min(minDelayMs, MAX_RETRY_AFTER_MS) + addJitter(this.#backoffMs);
    this.#backoffMs = Math.min(2 * this.#backoffMs + MIN_RETRY_DELAY_MS, MAX_RETRY_DELAY_MS);
    this.park();
    if (delayMs === 0) this.transmit();
    else this.#timer = setTimeout(() => this.transmit(), delayMs);
  }

  /** Postpones the retry until the gateway announces that namespace is available. */
  #suspend(namespace: string): void {
    this.#stopTimer();
    this.#timer = setTimeout(() => this.transmit(), addJitter(MAX_SUSPENSION_MS));
    this.#backoffMs = 0;
    this.#suspension = (this.channel.suspendedCalls.get(namespace) ?? new Set()).add(this);
    this.channel.suspendedCalls.set(namespace, this.#suspension);
  }

  #startTimeout(timeoutMs: number): void {
    this.#stopTimer();
    this.#timeoutAt = readClock() + timeoutMs;
    this.#timer = setTimeout(() => {
      this.transmit();
      if (!this.channel.isConnected) this.handlers.handleUnavailable(this.channel.createDisconnectedError());
    }, timeoutMs);
  }

  #stopTimer(): void {
    clearTimeout(this.#timer);
    this.#suspension?.delete(this);
    this.#timeoutAt = this.#suspension = undefined;
  }

  #handleResponse(response: Response, sentAt: number): void {
    switch (response.status) {
      case Status.RETRY:
        this.scheduleRetry(response.retryAfterMs);
        break;
      case Status.UNAVAILABLE:
      case Status.RESOURCE_EXHAUSTED:
        this.scheduleRetry(Math.max(response.retryAfterMs, MIN_RETRY_DELAY_MS));
        if (response.announcesAvailability) this.#suspend(response.namespace);
        this.handlers.handleUnavailable(createResponseError(response), response.sessionsLost);
        break;
      default:
        this.#stopTimer();
        this.#backoffMs = 0;
        this.handlers.handleResponse(response, sentAt);
    }
  }
}
