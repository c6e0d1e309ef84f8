import { CLOCK_RESOLUTION_MS, readClock } from "./clock.js";
import { MeridianError } from "./errors.js";
import { Grant, STOP_TIMEOUT_MS } from "./grant.js";
import { addDeadlineCheck } from "./signal.js";

const REVOCATION_CHECK_INTERVAL_MS = 50;

/** One period of leadership of one election. */
export interface Term {
  election: string;
  /** The elector releases it once the work has stopped. */
  grant: Grant;
  /** Aborts when the work must stop. If the reason's code is HANDOVER or CLOSED, grant stays valid until it has. */
  signal: AbortSignal;
}

/** Does the work of a term, and settles only once that has stopped. Settling before the signal aborts is a failure. */
export type Lead = (term: Term) => Promise<void>;

/**
 * Loads the state of an election that this instance is to lead or stand by for, and returns the function for that one
 * term. It has no token, so it must not write. signal aborts when the state is no longer needed.
 */
export type Prepare = (election: string, signal: AbortSignal) => Promise<Lead>;

/** Takes the reason with which lead or prepare has rejected. */
export type ErrorHandler = (error: unknown, election: string) => void;

/** One election's preparation, acquisition and work. */
export class Campaign {
  /** The label that the release names. */
  successor = "";
  /** Set from the start of the work until its end. */
  grant: Grant | undefined;
  /** Resolves once the release of a revoked grant has started. */
  #revocation: Promise<void> | undefined;
  readonly #lifetime = new AbortController();
  readonly #work = new AbortController();

  constructor(
    private readonly election: string,
    private readonly onError: ErrorHandler = logError,
  ) {}

  /**
   * Resolves to whether a callback failed, once all have settled and a revoked grant is released. Rejects with the error
   * of acquire.
   */
  async run(
    prepare: Prepare,
    acquire: (signal: AbortSignal) => Promise<Grant>,
    onChange: () => void,
  ): Promise<boolean> {
    const { signal } = this.#lifetime;
    try {
      const lead = await this.#runCallback(signal, () => prepare(this.election, signal));
      signal.throwIfAborted();
      if (!lead) return true;
      const grant = await acquire(signal);
      let hasStopped = true;
      if (!signal.aborted) {
        this.grant = grant;
        onChange();
        hasStopped = await this.#runWork(lead, grant);
      }
      grant.isValid(); // A deadline that has passed unnoticed now aborts the work.
      const stopCause = this.#work.signal.reason as MeridianError | undefined;
      // NOT_HELD means that the work has released the grant unasked.
      const hasFailed = !signal.aborted && (!stopCause || stopCause.code === "NOT_HELD");
      // A rejection, as of Promise.all, can leave a part of the work running.
      if (!hasStopped) this.#endTerm(new MeridianError("NOT_HELD", "the term's work has rejected"), STOP_TIMEOUT_MS);
      // A release retries by itself, and has no effect on a lost or revoked grant.
      grant.release({ successor: this.successor }).catch(() => undefined);
      return hasFailed;
    } catch (error) {
      if (signal.aborted) return false;
      throw error;
    } finally {
      this.#lifetime.abort();
      if (this.#revocation) {
        this.grant = undefined;
        onChange();
        await this.#revocation;
      }
    }
  }

  /** Asks the work to stop, or cancels the campaign if the work has not started. */
  stop(reason = new MeridianError("HANDOVER", "the election is being handed over")): void {
    (this.grant ? this.#work : this.#lifetime).abort(reason);
  }

  /** Ends the grant. The work may rely on any deadline that it has read, so the release waits for the last. */
  revoke(): void {
    const cause = new MeridianError("LOCK_LOST", "an operator has revoked the grant");
    this.#endTerm(cause, this.grant?.getRemainingMs() ?? 0);
  }

  #endTerm(cause: MeridianError, releaseDelayMs: number): void {
    if (!this.grant?.isValid()) return;
    const deadline = releaseDelayMs + readClock() + CLOCK_RESOLUTION_MS;
    const sendRelease = Grant.revoke(this.grant, cause);
    this.#revocation = new Promise((resolve) => {
      const timer = setInterval(() => {
        if (readClock() <= deadline) return;
        clearInterval(timer);
        sendRelease(this.successor).catch(() => undefined);
        resolve();
      }, REVOCATION_CHECK_INTERVAL_MS).unref();
    });
  }

  /** Resolves to false if lead has rejected. */
  async #runWork(lead: Lead, grant: Grant): Promise<boolean> {
    const stopWork = () => this.#work.abort(grant.signal.reason);
    if (grant.signal.aborted) stopWork();
    else grant.signal.addEventListener("abort", stopWork);
    const { signal } = this.#work;
    addDeadlineCheck(signal, () => grant.isValid());
    const hasReturned = await this.#runCallback(signal, async () => {
      await lead({ election: this.election, grant, signal });
      return true;
    });
    return hasReturned ?? false;
  }

  /** The error of an application's callback only ends its campaign. It is reported unless signal has caused it. */
  async #runCallback<Result>(signal: AbortSignal, callback: () => Promise<Result>): Promise<Result | undefined> {
    try {
      return await callback();
    } catch (error) {
      const isAbort = error === signal.reason || (error instanceof Error && error.name === "AbortError");
      // In a microtask, an exception of onError cannot prevent the release.
      if (!signal.aborted || !isAbort) queueMicrotask(() => this.onError(error, this.election));
      return undefined;
    }
  }
}

function logError(error: unknown, election: string): void {
  console.error("The campaign for election %j has failed:", election, error);
}
