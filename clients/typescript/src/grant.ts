import type { NamespaceSession, Dependent } from "./namespace-session.js";
import type { Call } from "./call.js";
import { runCleanup } from "./cleanup.js";
import { createResponseError, MeridianError } from "./errors.js";
import { addDeadlineCheck } from "./signal.js";
import type { Observation } from "./telemetry.js";
import { checkLabel, encodeValue, type LockNames, type Mode } from "./validate.js";
import { Operation, Status } from "./wire.js";

/** How long a lock is kept after its grant has ended, unless the work is known to have stopped. */
export const STOP_TIMEOUT_MS = 500;
const MAX_QUEUED_PROCLAMATIONS = 1024;
const RELEASED = new MeridianError("NOT_HELD", "the grant was released");

/** A held lock, several that were acquired together, or a won election. Once it ends it is never valid again. */
export class Grant {
  /** Whether other shared grants may hold the same locks. */
  readonly shared: boolean;
  /** The lock's number of permits, or 0 if the grant is no permit. */
  readonly permits: number;
  /** Created on demand, because aborting a signal costs more than the rest of a release. */
  #controller: AbortController | undefined;
  readonly #dependent: Dependent = {
    handleNamespaceSessionEnd: (cause) => this.#end(cause),
    handleSessionClose: (cause) => {
      this.namespaceSession.closeDelays.push(new Promise((resolve) => (this.#endCloseDelay = resolve)));
      this.#end(cause);
    },
  };
  /** Only the first is ever sent, so the retry of an older value cannot overwrite a newer one. */
  readonly #proclamations: { call: Call; resolve(): void; reject(error: MeridianError): void }[] = [];
  #endCause: MeridianError | undefined;
  #release: Promise<void> | undefined;
  #endCloseDelay: (() => void) | undefined;

  /** Use the methods of Session to obtain a grant. */
  constructor(
    private readonly namespaceSession: NamespaceSession,
    private readonly names: LockNames,
    /** The fencing token, or an election's term. Pass it with each write to a guarded resource. */
    readonly token: bigint,
    mode: Mode = { shared: false, permits: 0 },
    /** A permit's slot, from 0, which no other valid grant of the lock has. Otherwise 0. */
    readonly slot = 0,
    private readonly observation?: Observation,
  ) {
    this.shared = mode.shared;
    this.permits = mode.permits;
    namespaceSession.dependents.add(this.#dependent);
  }

  /** Ends grant with cause. Its session holds the lock until the returned function releases it. */
  static revoke(grant: Grant, cause: MeridianError): (successor: string) => Promise<void> {
    const { namespaceSession, token, names } = grant;
    // Without a dependent, the namespace session could end as idle, and the lock would wait for its expiry.
    const heldLock: Dependent = { handleNamespaceSessionEnd: () => undefined };
    namespaceSession.dependents.add(heldLock);
    grant.#end(cause);
    return async (successor) => {
      namespaceSession.dependents.delete(heldLock);
      if (!namespaceSession.endCause)
        await runCleanup(namespaceSession, { operation: Operation.RELEASE, token, successor, ...names });
    };
  }

  /** Aborts with LOCK_LOST just before the deadline, NOT_HELD before a release is sent, or CLOSED before a close is. */
  get signal(): AbortSignal {
    this.#checkValidity();
    if (!this.#controller) {
      this.#controller = new AbortController();
      addDeadlineCheck(this.#controller.signal, () => this.#checkValidity());
    }
    if (this.#endCause) this.#controller.abort(this.#endCause);
    return this.#controller.signal;
  }

  /** Reads the clock, so the result is correct even if the event loop was blocked past the deadline. */
  isValid(): boolean {
    return this.#checkValidity() === undefined;
  }

  /** Returns how long the grant lasts if no further renewal succeeds, or 0 if it has ended. */
  getRemainingMs(): number {
    return this.#endCause ? 0 : this.namespaceSession.checkDeadline();
  }

  /**
   * Ends the grant at once, and resolves when the release is durable. A repeated call has the result of the first.
   *
   * successor is the label of the waiter that gets the lock. If there is none, the lock is released to the next waiter
   * and the call rejects with FAILED_PRECONDITION.
   */
  async release({ successor = "" }: { successor?: string } = {}): Promise<void> {
    if (this.#release) return this.#release;
    const request = {
      operation: Operation.RELEASE,
      token: this.token,
      successor: checkLabel(successor),
      ...this.names,
    };
    this.#endCloseDelay?.();
    this.#throwIfEnded();
    // The promise exists before the abort listeners run, since they may call release. The request follows them.
    let resolveRelease!: (result: Promise<void>) => void;
    this.#release = new Promise((resolve) => (resolveRelease = resolve));
    this.#end(RELEASED);
    resolveRelease(runCleanup(this.namespaceSession, request));
    return this.#release;
  }

  /** Replaces the lock's value and keeps the token. Concurrent calls take effect in order. */
  async proclaim(value: string | Uint8Array): Promise<void> {
    const request = {
      operation: Operation.PROCLAIM,
      name: this.names.name,
      token: this.token,
      value: encodeValue(value),
    };
    this.#throwIfEnded();
    if (this.#proclamations.length >= MAX_QUEUED_PROCLAMATIONS) {
      throw new MeridianError(
        "RESOURCE_EXHAUSTED",
        `the grant has ${MAX_QUEUED_PROCLAMATIONS} unfinished proclamations`,
      );
    }
    const call = this.namespaceSession.createCall({
      buildRequest: () => request,
      handleUnavailable: (error) => this.#finishProclamation(error),
      handleResponse: (response) => {
        if (response.status === Status.NOT_HELD) this.#end(new MeridianError("LOCK_LOST", "the token was rejected"));
        else this.#finishProclamation(response.status === Status.OK ? undefined : createResponseError(response));
      },
    });
    return new Promise((resolve, reject) => {
      if (this.#proclamations.push({ call, resolve, reject }) === 1) call.transmit();
    });
  }

  #finishProclamation(error: MeridianError | undefined): void {
    const first = this.#proclamations.shift();
    first?.call.finish();
    if (error) first?.reject(error);
    else first?.resolve();
    if (!this.#endCause) this.#proclamations[0]?.call.transmit();
  }

  /** Returns why the grant has ended, if it has. */
  #checkValidity(): MeridianError | undefined {
    this.namespaceSession.checkDeadline();
    return this.#endCause ?? this.namespaceSession.endCause;
  }

  #throwIfEnded(): void {
    const cause = this.#checkValidity();
    if (cause) throw cause;
  }

  /** Abort listeners run synchronously and may call the client, so they run last. */
  #end(cause: MeridianError): void {
    this.#endCause = cause;
    this.namespaceSession.dependents.delete(this.#dependent);
    while (this.#proclamations.length > 0) this.#finishProclamation(cause);
    this.observation?.reportEnd(cause, this.namespaceSession.isPastDeadline);
    this.#controller?.abort(cause);
  }
}
