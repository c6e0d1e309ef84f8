import type { NamespaceSession, Dependent, Waiter } from "./namespace-session.js";
import { type Call, type CallHandlers, type CallOptions, UNAVAILABLE_TIMEOUT_MS } from "./call.js";
import { runCleanup } from "./cleanup.js";
import { addJitter, readClock } from "./clock.js";
import { createResponseError, MeridianError } from "./errors.js";
import { Grant } from "./grant.js";
import type { Observation } from "./telemetry.js";
import type { LockNames, Mode } from "./validate.js";
import { Operation, type Response, Status } from "./wire.js";

/** What to acquire, and where the result goes. */
export interface AcquisitionOptions extends CallOptions {
  names: LockNames;
  acquireId: bigint;
  wait: boolean;
  minHoldMs: number;
  mode: Mode;
  value: Uint8Array | undefined;
  observation?: Observation | undefined;
  /** Returns the session's current namespace session for the namespace, or throws CLOSED or the signal's reason. */
  getNamespaceSession(): NamespaceSession;
  resolve(grant: Grant): void;
  reject(reason: unknown): void;
}

/** One attempt to acquire locks. It restarts on a new namespace session if its namespace session ends. */
export class Acquisition implements Dependent, Waiter {
  #namespaceSession!: NamespaceSession;
  /** Set while a restart cancels the transmissions on this namespace session, which may hold the lock. */
  #endedSession: NamespaceSession | undefined;
  #call!: Call;
  #wasQueued = false;
  /** The number of the call's last ACQUIRE that was answered with QUEUED. No earlier one can take effect. */
  #queuedSendCount = 0;
  #firstExpiryAt: number | undefined;
  readonly #handleAbort = () => this.#abandon(this.options.signal?.reason, this.#call.sendCount > 0);

  constructor(private readonly options: AcquisitionOptions) {
    this.#bindNamespaceSession();
  }

  start(): void {
    const { throttle } = this.#namespaceSession;
    if (!throttle || throttle.until <= readClock()) this.transmit();
    else if (this.options.waitForAvailability) this.#call.scheduleRetry(throttle.until - readClock());
    else this.#abandon(throttle.cause, false);
  }

  isUnanswered(): boolean {
    return this.#call.isUnanswered();
  }

  transmit(): void {
    this.#call.transmit();
  }

  /** Requires a confirmed namespace session whose deadline was just checked. */
  acceptGrant({ token, slot }: Response): void {
    this.#unbindNamespaceSession();
    const { names, mode, observation } = this.options;
    observation?.reportGrant(token);
    this.options.resolve(new Grant(this.#namespaceSession, names, token, mode, slot, observation));
  }

  handleNamespaceSessionEnd(): void {
    this.#unbindNamespaceSession();
    if (this.#namespaceSession.isPastDeadline && !this.#handleExpiry()) {
      const detail = "the namespace's owner repeatedly did not answer within the session's TTL";
      this.#fail(new MeridianError("UNAVAILABLE", detail));
      return;
    }
    if (this.#namespaceSession.isPastDeadline && this.#call.sendCount > this.#queuedSendCount)
      this.#endedSession ??= this.#namespaceSession;
    this.#queuedSendCount = 0;
    try {
      this.#bindNamespaceSession();
      this.#call.scheduleRetry();
    } catch (error) {
      this.#fail(error); // The abort listener of a lost grant has closed the session.
    }
  }

  handleSessionClose(cause: MeridianError): void {
    // CLOSE_SESSION does the work of CANCEL, but keeps a minimum hold.
    this.#abandon(cause, this.options.minHoldMs > 0 && this.#call.sendCount > 0);
  }

  /** Returns whether to restart. No restart can succeed while the round trip exceeds the session's TTL. */
  #handleExpiry(): boolean {
    if (this.#wasQueued || this.options.waitForAvailability) return true;
    this.#firstExpiryAt ??= readClock();
    return readClock() - this.#firstExpiryAt < UNAVAILABLE_TIMEOUT_MS;
  }

  #bindNamespaceSession(): void {
    const { acquireId, wait, signal } = this.options;
    this.#namespaceSession = this.options.getNamespaceSession();
    this.#namespaceSession.dependents.add(this);
    if (wait) this.#namespaceSession.waiters.set(acquireId, this);
    signal?.addEventListener("abort", this.#handleAbort);
    this.#call = this.#createCall();
  }

  #createCall(): Call {
    const { names, acquireId, wait, value, minHoldMs, mode, waitForAvailability } = this.options;
    const handlers: CallHandlers = {
      buildRequest: () => ({ operation: Operation.ACQUIRE, acquireId, wait, value, minHoldMs, ...mode, ...names }),
      handleResponse: (response) => this.#handleResponse(response),
      cancel: (error) => {
        if (!waitForAvailability) this.#abandon(error, this.#call.sendCount > 0);
      },
      handleUnavailable: (error, areSessionsLost) => {
        if (areSessionsLost) this.#wasQueued = false;
        // Unlike UNAVAILABLE, this rejection means that the last transmission has no effect.
        const isRejected = error.code === "RESOURCE_EXHAUSTED";
        if (isRejected)
          this.#namespaceSession.throttle = { until: readClock() + addJitter(error.retryAfterMs), cause: error };
        if (!waitForAvailability && !this.#wasQueued) this.#abandon(error, this.#call.sendCount > (isRejected ? 1 : 0));
      },
    };
    if (!this.#endedSession) return this.#namespaceSession.createCall(handlers);
    return this.#endedSession.createCallAfterEnd(wait && this.#endedSession.hasLostLocks, {
      ...handlers,
      buildRequest: () => ({ operation: Operation.CANCEL, acquireId, existingOnly: true, ...names }),
      handleResponse: () => {
        this.#call.finish();
        this.#endedSession = undefined;
        this.#call = this.#createCall();
        this.transmit();
      },
    });
  }

  #unbindNamespaceSession(): void {
    this.#call.finish();
    this.#namespaceSession.dependents.delete(this);
    this.#namespaceSession.waiters.delete(this.options.acquireId);
    this.options.signal?.removeEventListener("abort", this.#handleAbort);
  }

  #handleResponse(response: Response): void {
    if (response.status === Status.OK) {
      if (this.#namespaceSession.isNearlyExpired(response.validityMs)) this.transmit();
      else this.acceptGrant(response);
    } else if (response.status === Status.QUEUED) {
      this.#wasQueued = true;
      this.#queuedSendCount = this.#call.sendCount;
      this.#call.park();
      this.#namespaceSession.recordWaiter();
    } else {
      // LOCKED covers all transmissions. Any other rejection covers only the last, and INVALID_ARGUMENT, which can come
      // from the owner, only the copy of it that a gateway happened to deliver.
      const mayHaveCopies = this.#call.sendCount > 1 || response.status === Status.INVALID_ARGUMENT;
      this.#abandon(createResponseError(response), response.status !== Status.LOCKED && mayHaveCopies);
    }
  }

  #fail(reason: unknown): void {
    const { observation, signal } = this.options;
    // An abort's reason can be another call's MeridianError.
    observation?.reportFailure(reason === signal?.reason ? undefined : reason);
    this.options.reject(reason);
  }

  /** needsCancel says that the server may have queued or granted the acquisition. */
  #abandon(reason: unknown, needsCancel: boolean): void {
    this.#unbindNamespaceSession();
    this.#fail(reason);
    if (!needsCancel) return;
    const { names, acquireId, minHoldMs } = this.options;
    const request = { operation: Operation.CANCEL, acquireId, ...names };
    // The caller already has a result, and the cleanup retries by itself.
    runCleanup(this.#namespaceSession, request, minHoldMs > 0).catch(() => undefined);
  }
}
