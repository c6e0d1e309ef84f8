import type { Attachment } from "./attachment.js";
import type { Channel } from "./channel.js";
import { addJitter } from "./clock.js";
import { MeridianError } from "./errors.js";
import { Event, Operation, type Response, Status } from "./wire.js";

const MAX_SESSIONS_PER_RENEWAL = 8192;
/** How long a due renewal waits to share a request with others. */
const BATCH_WINDOW_MS = 2;
/** Sets the delay after a rejected renewal. */
const RETRIES_PER_TTL = 20;

/** Renews a client's attachments in batches, and routes events to them. */
export class Renewer {
  /** The attachments that have not ended, by ID. */
  readonly attachments = new Map<bigint, Attachment>();
  readonly #dueByNamespace = new Map<string, Attachment[]>();

  constructor(private readonly channel: Channel) {
    channel.on("event", (event) => this.#handleEvent(event));
    channel.on("connect", () => {
      for (const attachment of this.attachments.values()) {
        attachment.sendBinding();
        attachment.scheduleRenewal(0);
      }
    });
  }

  enqueueRenewal(attachment: Attachment): void {
    const { namespace } = attachment.options;
    const due = this.#dueByNamespace.get(namespace) ?? [];
    if (due.push(attachment) > 1) return;
    this.#dueByNamespace.set(namespace, due);
    setTimeout(() => {
      this.#dueByNamespace.delete(namespace);
      while (due.length > 0 && this.channel.isConnected)
        this.#sendRenewal(namespace, due.splice(0, MAX_SESSIONS_PER_RENEWAL));
    }, BATCH_WINDOW_MS);
  }

  /** A renewal is never sent again: later ones overlap it, and each response counts from its own send time. */
  #sendRenewal(namespace: string, batch: Attachment[]): void {
    const sessionIds = batch.map((attachment) => attachment.id);
    const incarnations = batch.map((attachment) => attachment.incarnation);
    const request = { operation: Operation.RENEW, namespace, sessionIds, incarnations };
    const id = this.channel.sendRequest(request, (response, sentAt) => {
      this.channel.removeHandler(id);
      clearTimeout(timer);
      const retryFraction = addJitter(1) / RETRIES_PER_TTL;
      for (const [index, attachment] of batch.entries()) {
        const renewal = response.status === Status.OK ? response.renewals[index] : undefined;
        if (response.sessionsLost) attachment.end(new MeridianError("LOCK_LOST", response.message));
        else if (renewal === undefined) attachment.scheduleRenewal(retryFraction * attachment.options.ttlMs);
        else attachment.handleRenewal(renewal, sentAt, response.validityMs);
      }
    });
    // After the longest TTL, a response could extend no deadline.
    const longestTtlMs = Math.max(...batch.map((attachment) => attachment.options.ttlMs));
    const timer = setTimeout(() => this.channel.removeHandler(id), longestTtlMs).unref();
  }

  #handleEvent(event: Response): void {
    if (event.event === Event.GRANTED || (event.event === Event.RESYNC && event.acquireId !== 0n)) {
      this.attachments.get(event.sessionId)?.handleWaiterEvent(event);
    } else if (event.event === Event.RESYNC) {
      for (const attachment of this.attachments.values()) {
        if (attachment.waiters.size > 0) attachment.scheduleRenewal(0);
      }
    }
  }
}
