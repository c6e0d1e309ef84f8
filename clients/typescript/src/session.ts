import { Acquisition } from "./acquisition.js";
import { Attachment } from "./attachment.js";
import type { CallOptions } from "./call.js";
import type { Channel } from "./channel.js";
import { runCleanup } from "./cleanup.js";
import { MeridianError } from "./errors.js";
import type { Grant } from "./grant.js";
import type { Renewer } from "./renewer.js";
import { checkLabel, checkRange, encodeValue, parsePaths } from "./validate.js";
import { Operation } from "./wire.js";

const DEFAULT_TTL_MS = 10_000;
const MIN_TTL_MS = 1000;
/** The longest delegation duration that a cluster can have. */
const MAX_TTL_MS = 86_400_000;

/** Options of Client.createSession. */
export interface SessionOptions {
  /** How long locks outlive the last renewal: 10,000 by default, from 1,000 to the cluster's delegation duration. */
  ttlMs?: number;
  /** Names the session for operators, and as the successor of a release. */
  label?: string;
  /**
   * Lets a host agent free the locks as soon as this process has exited: true by default. Set it to false if work under
   * a lock can outlive the process, as that of a child process can.
   */
  releaseOnExit?: boolean;
}

/** Acquires locks and renews them. It outlives the loss of its grants. Locks are not reentrant. */
export class Session {
  readonly #options: Required<SessionOptions>;
  readonly #attachmentsByNamespace = new Map<string, Attachment>();
  #closeCause: MeridianError | undefined;
  #closure: Promise<unknown> | undefined;
  #isRenewing = true;

  /** Use Client.createSession. activeSessions holds the session while it has attachments. */
  constructor(
    private readonly client: { channel: Channel; renewer: Renewer; activeSessions: Set<Session>; closed: AbortSignal },
    { ttlMs = DEFAULT_TTL_MS, label = "", releaseOnExit = true }: SessionOptions,
  ) {
    checkRange("ttlMs", ttlMs, MIN_TTL_MS, MAX_TTL_MS);
    this.#options = { ttlMs, label: checkLabel(label), releaseOnExit };
  }

  /** Returns 0 if session has no attachment to namespace. */
  static getAttachmentId(session: Session, namespace: string): bigint {
    return session.#attachmentsByNamespace.get(namespace)?.id ?? 0n;
  }

  /** Leaves session to expire. */
  static stopRenewals(session: Session): void {
    session.#isRenewing = false;
  }

  /** Waits in the FIFO queue of "namespace/name". An array takes up to 32 locks of one namespace, all or none. */
  acquire(paths: string | readonly string[], options: CallOptions = {}): Promise<Grant> {
    return this.#startAcquisition(paths, true, options);
  }

  /** Like acquire, but rejects with LOCKED if any lock is taken. */
  tryAcquire(paths: string | readonly string[], options: CallOptions = {}): Promise<Grant> {
    return this.#startAcquisition(paths, false, options);
  }

  /** Waits until the session leads the election at path. Observers see value. Releasing the grant resigns. */
  campaign(path: string, value: string | Uint8Array, options: CallOptions = {}): Promise<Grant> {
    return this.#startAcquisition(path, true, options, value);
  }

  /** Ends the session's grants and acquisitions with CLOSED, and frees its locks without an expiry wait. */
  async close(): Promise<void> {
    if (!this.#closeCause) {
      const cause = (this.#closeCause = new MeridianError("CLOSED", "the session is closed"));
      const closures = [];
      for (const attachment of this.#attachmentsByNamespace.values()) closures.push(closeAttachment(attachment, cause));
      this.#closure = waitForAll(closures);
    }
    await this.#closure;
  }

  #startAcquisition(
    paths: string | readonly string[],
    wait: boolean,
    options: CallOptions,
    value?: string | Uint8Array,
  ): Promise<Grant> {
    return new Promise((resolve, reject) => {
      const { channel } = this.client;
      options.signal?.throwIfAborted();
      channel.checkCapacity();
      const names = parsePaths(paths);
      new Acquisition({
        signal: options.signal,
        waitForAvailability: options.waitForAvailability,
        names,
        wait,
        value: value === undefined ? undefined : encodeValue(value),
        acquireId: channel.allocateId(),
        getAttachment: () => this.#getAttachment(names.namespace),
        resolve,
        reject,
      }).start();
    });
  }

  #getAttachment(namespace: string): Attachment {
    // After a pause, the server could still grant on an attachment that is past its deadline here.
    this.#attachmentsByNamespace.get(namespace)?.checkDeadline();
    if (this.#closeCause) throw this.#closeCause;
    this.client.closed.throwIfAborted();
    const existing = this.#attachmentsByNamespace.get(namespace);
    if (existing) return existing;
    const { channel, renewer, activeSessions } = this.client;
    const attachment: Attachment = new Attachment(channel, {
      ...this.#options,
      namespace,
      onRenewalDue: () => {
        if (!this.#closeCause && this.#isRenewing) renewer.enqueueRenewal(attachment);
      },
      onEnd: () => {
        renewer.attachments.delete(attachment.id);
        this.#attachmentsByNamespace.delete(namespace);
        if (this.#attachmentsByNamespace.size === 0) activeSessions.delete(this);
      },
    });
    renewer.attachments.set(attachment.id, attachment);
    this.#attachmentsByNamespace.set(namespace, attachment);
    activeSessions.add(this);
    return attachment;
  }
}

async function closeAttachment(attachment: Attachment, cause: MeridianError): Promise<void> {
  for (const dependent of attachment.dependents) dependent.handleSessionClose?.(cause);
  try {
    await runCleanup(attachment, { operation: Operation.CLOSE_SESSION });
    attachment.end(cause);
  } catch (error) {
    // An attachment that is unconfirmed or has ended holds no lock for the caller.
    if (attachment.incarnation !== 0n && !attachment.endCause) throw error;
  }
}

/** Like Promise.all, but rejects only after all closures have settled, so that one failure interrupts no other. */
export async function waitForAll(closures: Promise<void>[]): Promise<void> {
  await Promise.allSettled(closures);
  await Promise.all(closures);
}
