import type { MeridianError } from "./errors.js";

/** What a listener receives. Fields that do not apply to the kind are empty. */
export interface ClientEvent {
  /**
   * Later releases may add kinds, which a listener must ignore.
   *
   * - acquisition: durationMs is the wait. outcome is "granted", "canceled", or the error's code in lower case.
   * - release: durationMs is the hold time. outcome is "released" or "closed".
   * - loss: durationMs is the hold time. outcome is "deadline" if no renewal arrived in time, and otherwise "revoked".
   * - renewal: sessions in namespace are due for renewal. durationMs is their lowest remaining validity.
   * - reconnection: a new connection has replaced the previous one.
   * - overflow: the listener has missed droppedCount events, because it was too slow.
   */
  readonly kind: "acquisition" | "release" | "loss" | "renewal" | "reconnection" | "overflow";
  /** When the event happened, and so the end of a wait or hold, as from Date.now(). */
  readonly timeMs: number;
  readonly durationMs: number;
  readonly namespace: string;
  readonly outcome: string;
  readonly error: MeridianError | undefined;
  readonly paths: readonly string[];
  readonly token: bigint;
  readonly droppedCount: number;
}

/**
 * Receives a client's events in order, shortly after each, in the async context of the acquisition. If it returns a
 * promise, its next event waits for that. Its first failure becomes a process warning.
 */
export type ClientListener = (event: ClientEvent) => unknown;
