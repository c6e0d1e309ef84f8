import { randomBytes } from "node:crypto";
import { Call, type CallHandlers } from "./call.js";
import type { Channel } from "./channel.js";
import { CLOCK_RESOLUTION_MS, mayClockBeAhead, readClock } from "./clock.js";
import { getErrorReason, MeridianError } from "./errors.js";
import { GapRepair, type RepeatableWaiter } from "./gap-repair.js";
import { ErrorReason, Operation, type RequestFields, type Response, Status } from "./wire.js";

/** A namespace session ends this long before its deadline, to absorb the clock's resolution and timer latency. */
const EXPIRY_MARGIN_MS = CLOCK_RESOLUTION_MS + 10;
/** Timers stop while the system is suspended, so none is set for longer than this. */
const MAX_TIMER_DELAY_MS = 250;
const RENEWALS_PER_TTL = 5;
const MIN_REMOTE_ROUND_TRIP_MS = 50;
/** Applies if no request was answered within that round trip, to leave time for round trips in an interruption. */
const REMOTE_RENEWALS_PER_TTL = 8;
/** What a nearer owner needs instead: two round trips, the least renewal interval and the margin of a deadline. */
const LOCAL_RESUMPTION_TIME_MS = 200;
/** Bounds the time until a waiter learns that it has missed an event. */
const MAX_WAITING_RENEWAL_INTERVAL_MS = 2000;
const ALIGNED_TIMES_PER_INTERVAL = 20;
const MIN_RENEWAL_INTERVAL_MS = 50;
/** Shared by the process, so that namespace sessions with one TTL renew in one request. */
const RENEWAL_PHASE = Math.random();
/** Makes a group below format version 5 reject a CANCEL, which it would count as a renewal. */
const ANY_INCARNATION = 2n ** 63n - 1n;
const STATUSES_WITH_VALIDITY = [Status.OK, Status.QUEUED, Status.LOCKED, Status.NOT_HELD];

/** Returns whether the connection's identity has changed since the namespace session was opened. */
export function isForeignSession(response: Response): boolean {
  return getErrorReason(response) === ErrorReason.FOREIGN_SESSION;
}

/** A grant or an unfinished command. */
export interface Dependent {
  handleNamespaceSessionEnd(cause: MeridianError): void;
  /** Runs before CLOSE_SESSION is sent. */
  handleSessionClose?(cause: MeridianError): void;
}

/** An acquisition that may be in a queue. */
export interface Waiter extends RepeatableWaiter {
  acceptGrant(granted: Response): void;
}

/** The session's settings, and the callbacks of the namespace session's owner. */
export interface NamespaceSessionOptions {
  namespace: string;
  ttlMs: number;
  label: string;
  releaseOnExit?: boolean;
  onConfirmation?(): void;
  onTtlRejection?(maxTtlMs: number): void;
  onRenewalDue(): void;
  onEnd(): void;
}

/** A session's state in one namespace. It implements the deadline rules of docs/design/protocol.md. */
export class NamespaceSession {
  static #lastCommandOfProcessAt = 0;
  readonly id = randomBytes(8).readBigUInt64BE() || 1n;
  /** 0 until a response confirms the namespace session. */
  incarnation = 0n;
  endCause: MeridianError | undefined;
  /** Whether it ended with a grant, or with a command other than a waiting acquisition. */
  hasLostLocks = false;
  /** Until this instant, new acquisitions get this rejection locally, so that they do not delay renewals. */
  throttle: { until: number; cause: MeridianError } | undefined;
  readonly dependents = new Set<Dependent>();
  /** One for each grant that the session's close has ended. It resolves when that grant is released. */
  readonly closeDelays: Promise<void>[] = [];
  /** The unanswered CANCELs of acquisitions with a minimum hold, which an earlier CLOSE_SESSION would keep. */
  readonly holdCancellations = new Set<Call>();
  /** The CLOSE_SESSION that waits for them. */
  waitingClose: { call: Call; reject(error: MeridianError): void } | undefined;
  /** Keyed by acquire ID. */
  readonly waiters = new Map<bigint, Waiter>();
  /** The cleanups that found the owner unavailable. Only the first retries. */
  readonly deferredCleanups = new Set<Call>();
  /** The cleanups to send again after a successful renewal, which would otherwise keep their locks held. */
  readonly rejectedCleanups = new Set<Call>();
  readonly #nonce = randomBytes(8).readBigUInt64BE();
  /** The deadline less the margin. Before confirmation it is provisional, and covers no grant. */
  #endsAt = Infinity;
  #renewAt = Infinity;
  /** The latest send time of a request that got a validity, or the time of creation. */
  #extendedAt = readClock();
  #notificationCount = 0n;
  #minRoundTripMs = Infinity;
  readonly #gapRepair = new GapRepair(this.waiters, () => this.channel.isConnected);
  #timer: NodeJS.Timeout | undefined;

  constructor(
    private readonly channel: Channel,
    readonly options: NamespaceSessionOptions,
  ) {
    this.#scheduleMaintenance();
  }

  get isPastDeadline(): boolean {
    return this.#endsAt <= readClock();
  }

  get remainingMs(): number {
    return Math.max(0, this.#endsAt - readClock());
  }

  /** Reads the clock, and ends the namespace session if no time is left. Returns 0 if it has ended. */
  checkDeadline(): number {
    const remainingMs = this.#endsAt - readClock();
    if (remainingMs <= 0) this.#expire("the session was not renewed before its deadline");
    return this.endCause ? 0 : remainingMs;
  }

  /** Returns whether so little of validityMs is left that a new grant might end before its first renewal. */
  isNearlyExpired(validityMs: number): boolean {
    return this.#endsAt - readClock() < Math.min(validityMs, this.options.ttlMs) / RENEWALS_PER_TTL;
  }

  /** Returns an unsent session command. handlers receive a response only if the namespace session is valid after it. */
  createCall(handlers: CallHandlers): Call {
    let sentIncarnation = 0n;
    const call = new Call(this.channel, {
      buildRequest: () => {
        sentIncarnation = this.incarnation;
        return this.#addressRequest(handlers.buildRequest());
      },
      handleUnavailable: (error, areSessionsLost) => handlers.handleUnavailable(error, areSessionsLost),
      cancel: (error) => handlers.cancel?.(error),
      handleResponse: (response, sentAt) => {
        if (this.checkDeadline() === 0) return;
        const isAmbiguousExpiry = response.status === Status.SESSION_EXPIRED && sentIncarnation !== this.incarnation;
        if (isAmbiguousExpiry || this.#hasEarlierIncarnation(response)) {
          call.scheduleRetry();
          return;
        }
        this.#applyResponse(response, sentAt);
        if (this.checkDeadline() > 0) handlers.handleResponse(response, sentAt);
      },
    });
    return call;
  }

  /** Returns an unsent command for a namespace session that has ended. Its response extends no deadline. */
  createCallAfterEnd(usesAnyIncarnation: boolean, handlers: CallHandlers): Call {
    const incarnation = usesAnyIncarnation ? ANY_INCARNATION : this.incarnation;
    const buildRequest = () => ({ ...this.#addressRequest(handlers.buildRequest()), incarnation });
    return new Call(this.channel, { ...handlers, buildRequest });
  }

  /** Applies this namespace session's element of Response.renewals. */
  handleRenewal(renewal: bigint, sentAt: number, validityMs: number): void {
    if (renewal === 0n) this.#expire("the session has expired or was revoked");
    if (this.checkDeadline() === 0) return;
    this.#extendDeadline(sentAt, validityMs);
    this.#recordNotifications(renewal - 1n, 0n);
    for (const cleanup of this.rejectedCleanups) cleanup.transmit();
    this.rejectedCleanups.clear();
  }

  /** Takes a grant, or answers a probe, which has no token. */
  handleWaiterEvent(event: Response): void {
    if (this.checkDeadline() === 0 || this.#hasEarlierIncarnation(event)) return;
    const waiter = this.waiters.get(event.acquireId);
    if (this.incarnation === 0n) {
      // An event carries no validity, and the namespace session has none yet. A response has both.
      waiter?.transmit();
    } else if (this.#checkIncarnation(event)) {
      this.#recordNotifications(event.notificationCount, 1n);
      this.#gapRepair.removeWaiter(event.acquireId);
      if (event.token === 0n) waiter?.transmit();
      else waiter?.acceptGrant(event);
    }
  }

  /** Makes the next renewal happen within delayMs. */
  scheduleRenewal(delayMs: number): void {
    if (this.incarnation === 0n || this.endCause) return;
    this.#renewAt = Math.min(this.#renewAt, readClock() + delayMs);
    this.#scheduleMaintenance();
  }

  /** Follows the answer QUEUED. */
  recordWaiter(): void {
    if (this.#renewAt > readClock() + MAX_WAITING_RENEWAL_INTERVAL_MS)
      this.scheduleRenewal(MAX_WAITING_RENEWAL_INTERVAL_MS);
  }

  /** Tells a host agent to close the namespace session once this process has exited, or no longer to if it has ended. */
  sendBinding(): void {
    const { namespace, ttlMs, releaseOnExit } = this.options;
    if (!releaseOnExit || !this.channel.processName || this.#endsAt === Infinity) return;
    const process = { ...this.channel.processName, isSoleWorker: true };
    const binding = this.endCause ? {} : { process, attach: { nonce: this.#nonce, ttlMs } };
    this.channel.sendRequest({ operation: Operation.BIND_SESSION, namespace, sessionId: this.id, ...binding });
  }

  /** Like end, but a host agent keeps its binding, because an exit proves that the work has stopped. */
  abandon(cause: MeridianError): void {
    this.options.releaseOnExit = false;
    this.end(cause);
  }

  /** Ends the namespace session without closing it: the application may rely on the deadline while it stops. */
  end(cause: MeridianError): void {
    if (this.endCause) return;
    this.endCause = cause;
    this.hasLostLocks = this.incarnation !== 0n && this.dependents.size > this.waiters.size;
    this.sendBinding();
    if (this.incarnation !== 0n && this.dependents.size > 0 && this.isPastDeadline && !mayClockBeAhead()) {
      // Renewals whose responses have not arrived must not prolong the locks.
      const address = { namespace: this.options.namespace, sessionId: this.id, incarnation: this.incarnation };
      this.channel.sendRequest({ operation: Operation.ABANDON_SESSION, ...address });
    }
    clearTimeout(this.#timer);
    this.options.onEnd();
    for (const dependent of this.dependents) dependent.handleNamespaceSessionEnd(cause);
  }

  #expire(detail: string): void {
    if (!this.endCause) this.end(new MeridianError("LOCK_LOST", detail));
  }

  #addressRequest(request: RequestFields): RequestFields {
    const { namespace, ttlMs, label } = this.options;
    const now = readClock();
    NamespaceSession.#lastCommandOfProcessAt = now;
    if (this.#endsAt === Infinity) {
      this.#endsAt = now + ttlMs - EXPIRY_MARGIN_MS;
      this.sendBinding();
    }
    const attach =
      this.incarnation === 0n ? { nonce: this.#nonce, ttlMs, label, ...this.channel.directoryPosition } : undefined;
    return Object.assign(request, { namespace, sessionId: this.id, incarnation: this.incarnation, attach });
  }

  #applyResponse(response: Response, sentAt: number): void {
    if (response.status === Status.SESSION_EXPIRED || isForeignSession(response))
      this.#expire("the session has expired or was revoked");
    const hasValidity = STATUSES_WITH_VALIDITY.includes(response.status);
    const isConfirmation = this.incarnation === 0n;
    if (isConfirmation) {
      if (getErrorReason(response) === ErrorReason.TTL_TOO_LONG) this.options.onTtlRejection?.(response.maxTtlMs);
      if (!hasValidity) return;
      this.options.onConfirmation?.();
      this.incarnation = response.incarnation;
      this.#endsAt = -Infinity; // The provisional deadline ignored the delegation lease.
    }
    if (!this.#checkIncarnation(response) || !hasValidity) return;
    this.#extendDeadline(sentAt, response.validityMs);
    if (!isConfirmation) return;
    // The validity has run since the request, whose response may have waited for a secondary.
    const now = readClock();
    this.scheduleRenewal(Math.min(this.#getRenewalDelay(now), sentAt + this.options.ttlMs / RENEWALS_PER_TTL - now));
  }

  /** Commands that were sent with attach can create several incarnations in turn. */
  #hasEarlierIncarnation({ incarnation }: Response): boolean {
    return incarnation !== 0n && incarnation < this.incarnation;
  }

  #checkIncarnation({ incarnation }: Response): boolean {
    const isMatch = this.incarnation !== 0n && (incarnation === 0n || incarnation === this.incarnation);
    if (!isMatch) this.#expire("the server has a different incarnation of the session");
    return isMatch;
  }

  #extendDeadline(sentAt: number, validityMs: number): void {
    this.#extendedAt = Math.max(this.#extendedAt, sentAt);
    this.#minRoundTripMs = Math.min(this.#minRoundTripMs, readClock() - sentAt);
    this.#endsAt = Math.max(this.#endsAt, sentAt + Math.min(validityMs, this.options.ttlMs) - EXPIRY_MARGIN_MS);
  }

  /** Takes the server's count from a message that delivers deliveredCount notifications, and repairs any gap. */
  #recordNotifications(count: bigint, deliveredCount: bigint): void {
    if (count > this.#notificationCount + deliveredCount) this.#gapRepair.recordGap();
    if (count > this.#notificationCount) this.#notificationCount = count;
  }

  /**
   * Returns the time until the next periodic renewal, or a third of the remaining validity if that is shorter. A quiet
   * process rounds the former up on the wall clock, so that many clients' renewals share one wake-up of a gateway.
   */
  #getRenewalDelay(now: number): number {
    let intervalMs = this.options.ttlMs / REMOTE_RENEWALS_PER_TTL;
    if (this.#minRoundTripMs < MIN_REMOTE_ROUND_TRIP_MS) {
      const longestMs = this.options.ttlMs / RENEWALS_PER_TTL;
      intervalMs = Math.max(intervalMs, longestMs - longestMs / ALIGNED_TIMES_PER_INTERVAL - LOCAL_RESUMPTION_TIME_MS);
    }
    if (this.waiters.size > 0) intervalMs = Math.min(intervalMs, MAX_WAITING_RENEWAL_INTERVAL_MS);
    let periodicMs = intervalMs - ((now + RENEWAL_PHASE * intervalMs) % intervalMs);
    if (now - NamespaceSession.#lastCommandOfProcessAt >= intervalMs) {
      const stepMs = intervalMs / ALIGNED_TIMES_PER_INTERVAL;
      periodicMs += stepMs - ((Date.now() + periodicMs) % stepMs);
    }
    return Math.min(periodicMs, Math.max((this.#endsAt - now) / 3, MIN_RENEWAL_INTERVAL_MS));
  }

  #scheduleMaintenance(): void {
    const delayMs = Math.max(1, Math.ceil(Math.min(this.#renewAt, this.#endsAt) - readClock()));
    clearTimeout(this.#timer);
    this.#timer = setTimeout(() => this.#runMaintenance(), Math.min(delayMs, MAX_TIMER_DELAY_MS));
  }

  #runMaintenance(): void {
    const now = readClock();
    // An idle namespace session is not renewed. It ends while its next command would still have time to be answered.
    const isIdle = this.dependents.size === 0 && this.closeDelays.length === 0;
    if (isIdle && now - this.#extendedAt >= this.options.ttlMs / RENEWALS_PER_TTL) this.#expire("the session was idle");
    if (this.checkDeadline() === 0) return;
    if (now >= this.#renewAt) {
      this.#renewAt = now + this.#getRenewalDelay(now);
      if (!isIdle) this.options.onRenewalDue();
    }
    this.#scheduleMaintenance();
  }
}
