import type { NamespaceSession } from "./namespace-session.js";
import type { Channel } from "./channel.js";
import { addJitter } from "./clock.js";
import { MeridianError } from "./errors.js";
import { createEvent } from "./telemetry.js";
import { Event, Operation, type Response, Status } from "./wire.js";

const MAX_SESSIONS_PER_RENEWAL = 8192;
/** How long a due renewal waits to share a request with others. */
const BATCH_WINDOW_MS = 2;
/** Sets the delay after a rejected renewal. */
const RETRIES_PER_TTL = 20;
const MAX_RETRY_DELAY_MS = 500;

/** Renews a client's namespace sessions in batches, and routes events to them and to suspended calls. */
export class Renewer {
  /** The namespace sessions that have not ended, by ID. */
  readonly namespaceSessions = new Map<bigint, NamespaceSession>();
  readonly #dueByNamespace = new Map<string, NamespaceSession[]>();

  constructor(private readonly channel: Channel) {
    channel.on("event", (event) => this.#handleEvent(event));
    channel.on("connect", () => {
      for (const namespaceSession of this.namespaceSessions.values()) {
        namespaceSession.sendBinding();
        namespaceSession.scheduleRenewal(0);
      }
    });
  }

  enqueueRenewal(namespaceSession: NamespaceSession): void {
    const { namespace } = namespaceSession.options;
    const due = this.#dueByNamespace.get(namespace) ?? [];
    if (due.push(namespaceSession) > 1) return;
    this.#dueByNamespace.set(namespace, due);
    setTimeout(() => {
      this.#dueByNamespace.delete(namespace);
      if (this.channel.telemetry.hasListener) {
        const durationMs = due.reduce((lowestMs, each) => Math.min(lowestMs, each.remainingMs), Infinity);
        this.channel.telemetry.postEvent(createEvent("renewal", { namespace, durationMs }));
      }
      while (due.length > 0 && this.channel.isConnected)
        this.#sendRenewal(namespace, due.splice(0, MAX_SESSIONS_PER_RENEWAL));
    }, BATCH_WINDOW_MS);
  }

  /** A renewal is never sent again: later ones overlap it, and each response counts from its own send time. */
  #sendRenewal(namespace: string, batch: NamespaceSession[]): void {
    const sessionIds = batch.map((namespaceSession) => namespaceSession.id);
    const incarnations = batch.map((namespaceSession) => namespaceSession.incarnation);
    const request = { operation: Operation.RENEW, namespace, sessionIds, incarnations };
    const id = this.channel.sendRequest(request, (response, sentAt) => {
      this.channel.removeHandler(id);
      clearTimeout(timer);
      const jitter = addJitter(1);
      for (const [index, namespaceSession] of batch.entries()) {
        const renewal = response.status === Status.OK ? response.renewals[index] : undefined;
        const retryDelayMs = Math.min(namespaceSession.options.ttlMs / RETRIES_PER_TTL, MAX_RETRY_DELAY_MS);
        if (response.sessionsLost) namespaceSession.end(new MeridianError("LOCK_LOST", response.message));
        else if (renewal === undefined) namespaceSession.scheduleRenewal(jitter * retryDelayMs);
        else namespaceSession.handleRenewal(renewal, sentAt, response.validityMs);
      }
    });
    // After the longest TTL, a response could extend no deadline.
    const longestTtlMs = Math.max(...batch.map((namespaceSession) => namespaceSession.options.ttlMs));
    const timer = setTimeout(() => this.channel.removeHandler(id), longestTtlMs).unref();
  }

  #handleEvent(event: Response): void {
    if (event.event === Event.GRANTED || (event.event === Event.RESYNC && event.acquireId !== 0n)) {
      this.namespaceSessions.get(event.sessionId)?.handleWaiterEvent(event);
    } else if (event.event === Event.AVAILABLE) {
      for (const call of this.channel.suspendedCalls.get(event.namespace) ?? []) call.transmit();
      this.channel.suspendedCalls.delete(event.namespace);
    } else if (event.event === Event.RESYNC) {
      for (const namespaceSession of this.namespaceSessions.values()) {
        if (namespaceSession.waiters.size > 0) namespaceSession.scheduleRenewal(0);
      }
    }
  }
}
