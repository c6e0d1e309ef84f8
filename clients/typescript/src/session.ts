import { Acquisition } from "./acquisition.js";
import { NamespaceSession } from "./namespace-session.js";
import type { CallOptions } from "./call.js";
import type { Channel } from "./channel.js";
import { runCleanup } from "./cleanup.js";
import { MeridianError } from "./errors.js";
import { type Grant, STOP_TIMEOUT_MS } from "./grant.js";
import type { Renewer } from "./renewer.js";
import { checkLabel, checkRange, encodeValue, type ModeOptions, parseMode, parsePaths } from "./validate.js";
import { Operation } from "./wire.js";

const DEFAULT_TTL_MS = 10_000;
const MIN_TTL_MS = 1000;
/** Exceeds the maximum TTL of every namespace. */
const MAX_TTL_MS = 86_400_000;
const MAX_MIN_HOLD_MS = 86_400_000;

/** Options of an acquisition. */
export interface AcquireOptions extends CallOptions, ModeOptions {
  /**
   * The locks are not granted again until this long, at most a day, after the grant. That outlasts a release, a crash of
   * the holder and a takeover.
   */
  minHoldMs?: number;
}

/** Options of Client.createSession. */
export interface SessionOptions {
  /** How long locks outlive the last renewal: 10,000 by default, from 1,000 to the namespace's maximum TTL. */
  ttlMs?: number;
  /** Names the session for operators, and as the successor of a release. */
  label?: string;
  /**
   * Lets a host agent free the locks as soon as this process has exited: false by default. It declares that no other
   * process, such as a child, works under them.
   */
  releaseOnExit?: boolean;
}

/** Acquires locks and renews them. It outlives the loss of its grants. Locks are not reentrant. */
export class Session {
  readonly #options: Required<SessionOptions>;
  readonly #sessionsByNamespace = new Map<string, NamespaceSession>();
  /** Whether the cluster has accepted the session's TTL, or the session's elector has been a spare. */
  #mayReduceTtl = false;
  #closeCause: MeridianError | undefined;
  #closure: Promise<unknown> | undefined;

  /** Use Client.createSession. activeSessions holds the session while it has namespace sessions. */
  constructor(
    private readonly client: { channel: Channel; renewer: Renewer; activeSessions: Set<Session>; closed: AbortSignal },
    { ttlMs = DEFAULT_TTL_MS, label = "", releaseOnExit = false }: SessionOptions,
  ) {
    checkRange("ttlMs", ttlMs, MIN_TTL_MS, MAX_TTL_MS);
    this.#options = { ttlMs, label: checkLabel(label), releaseOnExit };
  }

  /** Returns 0 if session has no namespace session for namespace. */
  static getNamespaceSessionId(session: Session, namespace: string): bigint {
    return session.#sessionsByNamespace.get(namespace)?.id ?? 0n;
  }

  static allowTtlReduction(session: Session): void {
    session.#mayReduceTtl = true;
  }

  /** Leaves session to expire. Its grants end, because any command of theirs would extend it. */
  static stopRenewals(session: Session): void {
    const cause = new MeridianError("LOCK_LOST", "the elector's shutdown has timed out");
    for (const namespaceSession of [...session.#sessionsByNamespace.values()]) namespaceSession.abandon(cause);
  }

  /** Waits in the FIFO queue of "namespace/name". An array takes up to 32 locks of one namespace, all or none. */
  acquire(paths: string | readonly string[], options: AcquireOptions = {}): Promise<Grant> {
    return this.#startAcquisition(paths, true, options);
  }

  /** Like acquire, but rejects with LOCKED if any lock is taken. */
  tryAcquire(paths: string | readonly string[], options: AcquireOptions = {}): Promise<Grant> {
    return this.#startAcquisition(paths, false, options);
  }

  /** Waits until the session leads the election at path. Observers see value. Releasing the grant resigns. */
  campaign(
    path: string,
    value: string | Uint8Array,
    options: Omit<AcquireOptions, keyof ModeOptions> = {},
  ): Promise<Grant> {
    return this.#startAcquisition(path, true, options, value);
  }

  /** Ends the session's grants and acquisitions with CLOSED. Their locks are freed at their release, or after 500 ms. */
  async close(): Promise<void> {
    if (!this.#closeCause) {
      const cause = (this.#closeCause = new MeridianError("CLOSED", "the session is closed"));
      // The promise exists before the abort listeners of grants run, since they may call close.
      let resolveClosure!: (result: Promise<void>) => void;
      this.#closure = new Promise<void>((resolve) => (resolveClosure = resolve));
      const closures = [];
      for (const namespaceSession of this.#sessionsByNamespace.values())
        closures.push(closeNamespaceSession(namespaceSession, cause));
      resolveClosure(waitForAll(closures));
    }
    await this.#closure;
  }

  #startAcquisition(
    paths: string | readonly string[],
    wait: boolean,
    options: AcquireOptions,
    value?: string | Uint8Array,
  ): Promise<Grant> {
    return new Promise((resolve, reject) => {
      const { channel } = this.client;
      options.signal?.throwIfAborted();
      channel.checkCapacity();
      const names = parsePaths(paths);
      const { minHoldMs = 0 } = options;
      checkRange("minHoldMs", minHoldMs, 0, MAX_MIN_HOLD_MS);
      const mode = parseMode(options, names);
      if (value !== undefined && (mode.shared || mode.permits > 0)) {
        throw new MeridianError(
          "INVALID_ARGUMENT",
          "a campaign is exclusive, so options must have neither shared nor permits",
        );
      }
      new Acquisition({
        signal: options.signal,
        waitForAvailability: options.waitForAvailability,
        names,
        wait,
        minHoldMs,
        mode,
        value: value === undefined ? undefined : encodeValue(value),
        acquireId: channel.allocateId(),
        getNamespaceSession: () => this.#getNamespaceSession(names.namespace, options.signal),
        observation: channel.telemetry.createObservation(names),
        resolve,
        reject,
      }).start();
    });
  }

  /** If mayReduceTtl, restarts the acquisitions with maxTtlMs. Release 0.7.0 reports 0. */
  #reduceTtl(rejected: NamespaceSession, maxTtlMs: number): void {
    if (!this.#mayReduceTtl || rejected.options.ttlMs <= MIN_TTL_MS) return;
    const { ttlMs } = this.#options;
    const isReported = maxTtlMs > 0 && maxTtlMs < rejected.options.ttlMs;
    this.#options.ttlMs = Math.max(isReported ? maxTtlMs : Math.floor((rejected.options.ttlMs * 4) / 5), MIN_TTL_MS);
    rejected.end(new MeridianError("LOCK_LOST", "the session's TTL was rejected"));
    this.#options.ttlMs = ttlMs;
  }

  #getNamespaceSession(namespace: string, signal: AbortSignal | undefined): NamespaceSession {
    // After a pause, the server could still grant on a namespace session that is past its deadline here.
    this.#sessionsByNamespace.get(namespace)?.checkDeadline();
    signal?.throwIfAborted(); // It may depend on a grant that this check has ended.
    if (this.#closeCause) throw this.#closeCause;
    this.client.closed.throwIfAborted();
    const existing = this.#sessionsByNamespace.get(namespace);
    if (existing) return existing;
    const { channel, renewer, activeSessions } = this.client;
    const namespaceSession: NamespaceSession = new NamespaceSession(channel, {
      ...this.#options,
      namespace,
      onConfirmation: () => (this.#mayReduceTtl = true),
      onTtlRejection: (maxTtlMs) => this.#reduceTtl(namespaceSession, maxTtlMs),
      onRenewalDue: () => {
        if (!this.#closeCause) renewer.enqueueRenewal(namespaceSession);
      },
      onEnd: () => {
        renewer.namespaceSessions.delete(namespaceSession.id);
        this.#sessionsByNamespace.delete(namespace);
        if (this.#sessionsByNamespace.size === 0) activeSessions.delete(this);
      },
    });
    renewer.namespaceSessions.set(namespaceSession.id, namespaceSession);
    this.#sessionsByNamespace.set(namespace, namespaceSession);
    activeSessions.add(this);
    return namespaceSession;
  }
}

async function closeNamespaceSession(namespaceSession: NamespaceSession, cause: MeridianError): Promise<void> {
  for (const dependent of namespaceSession.dependents) dependent.handleSessionClose?.(cause);
  if (namespaceSession.closeDelays.length > 0) {
    await new Promise((resolve) => {
      const timer = setTimeout(resolve, STOP_TIMEOUT_MS);
      void Promise.all(namespaceSession.closeDelays)
        .then(resolve)
        .finally(() => clearTimeout(timer));
    });
  }
  try {
    await runCleanup(namespaceSession, { operation: Operation.CLOSE_SESSION });
    namespaceSession.end(cause);
  } catch (error) {
    // A namespace session that is unconfirmed or has ended holds no lock for the caller.
    if (namespaceSession.incarnation !== 0n && !namespaceSession.endCause) throw error;
  }
}

/** Like Promise.all, but rejects only after all closures have settled, so that one failure interrupts no other. */
export async function waitForAll(closures: Promise<void>[]): Promise<void> {
  await Promise.allSettled(closures);
  await Promise.all(closures);
}
