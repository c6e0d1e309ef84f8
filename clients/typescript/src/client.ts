import { create } from "@bufbuild/protobuf";
import type { CallOptions } from "./call.js";
import { Channel } from "./channel.js";
import { CLOCK_RESOLUTION_MS, readClock } from "./clock.js";
import { parseEndpoint, readConfigFromEnvironment } from "./config.js";
import { type ContentionReport, measureContention } from "./contention.js";
import { Elector, type ElectorOptions } from "./elector.js";
import { MeridianError } from "./errors.js";
import type { ClientListener } from "./events.js";
import { followHistory, type HistoryOptions, type HistoryRecord, type HistoryUpdate, listHistory } from "./history.js";
import { Query, type Reply } from "./query.js";
import { Renewer } from "./renewer.js";
import { Session, type SessionOptions, waitForAll } from "./session.js";
import {
  checkListing,
  checkRange,
  MAX_PERMITS,
  MAX_TOKEN,
  type ModeOptions,
  parseMode,
  parsePath,
} from "./validate.js";
import { Watch, WatchMonitor } from "./watch.js";
import {
  type HolderState,
  ListKind,
  type ListPage,
  type LockState,
  LockStateSchema,
  Operation,
  type PrefixUpdate,
  type RequestFields,
  type SessionState,
  type WaiterState,
} from "./wire.js";

const CLOSE_TIMEOUT_MS = 2000;
const MAX_PAGE_SIZE = 1000;

/** The result of a permit's validation. */
export interface PermitValidity {
  slot: number;
  /** How long the permit cannot expire. */
  validityMs: number;
}

/** A connection to a cluster. It reconnects and fails over by itself, without losing locks or watches. */
export class Client {
  readonly #renewer: Renewer;
  readonly #watchMonitor: WatchMonitor;
  readonly #activeSessions = new Set<Session>();
  readonly #activeQueries = new Set<Query>();
  readonly #electors = new Set<Elector>();
  readonly #lifetime = new AbortController();

  private constructor(private readonly channel: Channel) {
    this.#renewer = new Renewer(channel);
    this.#watchMonitor = new WatchMonitor(channel);
  }

  /** Resolves once one endpoint has answered. If none does, it rejects with UNAVAILABLE and the cause for each. */
  static async connect(config = readConfigFromEnvironment(), options: CallOptions = {}): Promise<Client> {
    if (config.endpoints.length === 0) throw new MeridianError("INVALID_ARGUMENT", "endpoints must not be empty");
    config.endpoints.forEach(parseEndpoint);
    const channel = new Channel({ ...config, endpoints: [...config.endpoints], tls: structuredClone(config.tls) });
    await channel.connect(options);
    return new Client(channel);
  }

  /**
   * Makes listener receive the client's events, except those of acquisitions that have already started. close waits up
   * to 1 s more for it to handle the remaining ones.
   */
  addListener(listener: ClientListener): void {
    this.channel.telemetry.addListener(listener);
  }

  /** Returns a session, which sends nothing until its first acquisition. */
  createSession(options: SessionOptions = {}): Session {
    return this.#createSession(options, this.#activeSessions);
  }

  /** Joins an election set, and leads the elections that the service gives this instance until Elector.close. */
  startElector(options: ElectorOptions): Elector {
    const { ttlMs, label, releaseOnExit } = options;
    const session = this.#createSession({ ttlMs, label, releaseOnExit }, new Set());
    const getRegion = async () =>
      (await this.#runRead({ operation: Operation.PING }, { waitForAvailability: true })).response.message;
    const onEnd = () => void this.#electors.delete(elector);
    const elector: Elector = new Elector({ channel: this.channel, getRegion, onEnd }, session, { ...options });
    this.#electors.add(elector);
    return elector;
  }

  /** Returns the state of the lock or election at path. The read is linearizable. */
  async get(path: string, options: CallOptions = {}): Promise<LockState> {
    return getState(await this.#runRead({ operation: Operation.GET, ...parsePath(path) }, options));
  }

  /**
   * Returns the milliseconds for which the grant of path under token cannot expire, or rejects with NOT_HELD. The grant
   * must have the mode in options, by default exclusive.
   */
  async validateToken(path: string, token: bigint, options: CallOptions & ModeOptions = {}): Promise<number> {
    return computeValidityMs(await this.#validateGrant(path, token, options));
  }

  /** Like validateToken for one of that many permits, with its slot. */
  async validatePermit(
    path: string,
    token: bigint,
    permits: number,
    options: CallOptions = {},
  ): Promise<PermitValidity> {
    checkRange("permits", permits, 1, MAX_PERMITS);
    const reply = await this.#validateGrant(path, token, { ...options, permits });
    return { slot: reply.response.slot, validityMs: computeValidityMs(reply) };
  }

  /**
   * Yields the held locks whose names start with prefix, in no order. A lock that is held throughout appears exactly
   * once. A change of leader rejects with FAILED_PRECONDITION.
   */
  listLocks(namespace: string, prefix = "", options: CallOptions = {}): AsyncGenerator<LockState, void> {
    return this.#listEntries(ListKind.LOCKS, (page) => page.locks, namespace, prefix, options);
  }

  /**
   * Observes namespace for intervalMs, at most a minute, and sorts its busiest locks by their queues.
   * FAILED_PRECONDITION means that the leader or owner changed meanwhile.
   */
  measureContention(namespace: string, intervalMs: number, options: CallOptions = {}): Promise<ContentionReport> {
    const signal = AbortSignal.any([this.#lifetime.signal, ...(options.signal ? [options.signal] : [])]);
    return measureContention((request) => this.#readPage(request, options), namespace, intervalMs, signal);
  }

  /** Like listLocks, for every holder of those locks. */
  listHolders(namespace: string, prefix = "", options: CallOptions = {}): AsyncGenerator<HolderState, void> {
    return this.#listEntries(ListKind.HOLDERS, (page) => page.holders, namespace, prefix, options);
  }

  /** Like listLocks, for the waiters of those locks. */
  listWaiters(namespace: string, prefix = "", options: CallOptions = {}): AsyncGenerator<WaiterState, void> {
    return this.#listEntries(ListKind.WAITERS, (page) => page.waiters, namespace, prefix, options);
  }

  /** Like listLocks, for the sessions whose labels start with prefix. */
  listSessions(namespace: string, prefix = "", options: CallOptions = {}): AsyncGenerator<SessionState, void> {
    return this.#listEntries(ListKind.SESSIONS, (page) => page.sessions, namespace, prefix, options);
  }

  /**
   * Yields the past and present grants of a lock, oldest first. A record whose token is 0 is a gap: a period from which
   * grants may be missing. It rejects with FAILED_PRECONDITION if the namespace has no history.
   */
  listHistory(path: string, options: HistoryOptions = {}): AsyncGenerator<HistoryRecord, void> {
    return listHistory(this.#readPage.bind(this), path, options);
  }

  /** Yields the starts and ends of grants after cursor in their order, and then waits for later ones. */
  followHistory(path: string, cursor = "", options: HistoryOptions = {}): AsyncGenerator<HistoryUpdate, never> {
    return followHistory(this.#readPage.bind(this), path, cursor, options);
  }

  /**
   * Yields the current state, then each change of holders or value. A slow consumer skips to the latest state. If the
   * watch is more than a few seconds behind, it yields the last state again with stale, and later one without it.
   */
  async *watch(path: string, options: CallOptions = {}): AsyncGenerator<LockState, never> {
    const lock = parsePath(path);
    const watch = this.#createWatch(() => ({ operation: Operation.WATCH, ...lock }), options);
    try {
      for (let previous: LockState | undefined; ;) {
        await watch.waitForChange();
        if (!watch.state) continue;
        const state = { ...watch.state, stale: watch.isStale };
        const isRepeated =
          previous?.token === state.token &&
          previous.holderCount === state.holderCount &&
          previous.newestToken === state.newestToken &&
          Buffer.compare(previous.value, state.value) === 0;
        if (!isRepeated || previous?.stale !== state.stale) yield state;
        previous = state;
      }
    } finally {
      watch.finish();
    }
  }

  /**
   * Yields the held locks whose paths start with pathPrefix, in pages, and then their changes. For each update, clear
   * your table if it has restart, store its held locks and delete the others. With complete, the table then equals the
   * namespace's state at revision. A slow consumer skips to each lock's latest state. The table is current while
   * the last update does not have stale.
   */
  async *watchPrefix(pathPrefix: string, options: CallOptions = {}): AsyncGenerator<PrefixUpdate, never> {
    const { namespace, name: prefix } = parsePath(pathPrefix);
    const buildPoll = (cursor: string) => ({
      operation: Operation.POLL_PREFIX,
      namespace,
      prefixPoll: { prefix, cursor },
    });
    const watch = this.#createWatch(buildPoll, options);
    try {
      for (let previous: PrefixUpdate | undefined, wasStale = false; ;) {
        await watch.waitForChange();
        const { update, isStale: stale } = watch;
        if (!update || (update === previous && stale === wasStale)) continue;
        yield update === previous ? { ...update, restart: false, locks: [], stale } : { ...update, stale };
        [previous, wasStale] = [update, stale];
      }
    } finally {
      watch.finish();
    }
  }

  /** Closes every session, and then the connection, within 2 s. After a rejection, the remaining locks expire. */
  async close(): Promise<void> {
    const cause = new MeridianError("CLOSED", "the client is closed");
    this.#lifetime.abort(cause);
    for (const query of [...this.#activeQueries, ...this.#watchMonitor.watches]) query.fail(cause);
    // An elector closes its own session, once its work has stopped.
    const closures = [
      ...[...this.#activeSessions].map((session) => session.close()),
      ...[...this.#electors].map((elector) => Elector.abort(elector, cause)),
    ];
    let timer: NodeJS.Timeout | undefined;
    const timeout = new Promise((_, reject) => {
      const error = new MeridianError("UNAVAILABLE", `the close was not acknowledged within ${CLOSE_TIMEOUT_MS} ms`);
      timer = setTimeout(reject, CLOSE_TIMEOUT_MS, error);
    });
    try {
      await Promise.race([timeout, waitForAll(closures)]);
    } finally {
      clearTimeout(timer);
      for (const namespaceSession of this.#renewer.namespaceSessions.values()) namespaceSession.abandon(cause);
      this.channel.close();
      if (this.channel.telemetry.hasListener) await this.channel.telemetry.waitUntilDrained();
    }
  }

  #validateGrant(path: string, token: bigint, options: CallOptions & ModeOptions): Promise<Reply> {
    if (typeof token === "number") throw new MeridianError("INVALID_ARGUMENT", "token must be a bigint: numbers round");
    checkRange("token", token, 1, MAX_TOKEN);
    const names = parsePath(path);
    return this.#runRead(
      { operation: Operation.VALIDATE_TOKEN, token, ...parseMode(options, names), ...names },
      options,
    );
  }

  async *#listEntries<Entry>(
    kind: ListKind,
    getEntries: (page: ListPage) => Entry[],
    namespace: string,
    prefix: string,
    options: CallOptions,
  ): AsyncGenerator<Entry, void> {
    checkListing(namespace, prefix);
    let page: ListPage | undefined;
    do {
      const list = { kind, prefix, pageSize: MAX_PAGE_SIZE, pageToken: page?.nextPageToken };
      page = await this.#readPage({ operation: Operation.LIST, namespace, list }, options);
      if (page) yield* getEntries(page);
    } while (page?.nextPageToken.length);
  }

  async #readPage(request: RequestFields, options: CallOptions): Promise<ListPage | undefined> {
    return (await this.#runRead(request, options)).response.page;
  }

  #createWatch(buildRequest: (cursor: string) => RequestFields, options: CallOptions): Watch {
    this.#lifetime.signal.throwIfAborted();
    return new Watch(this.#watchMonitor, buildRequest, options);
  }

  #createSession(options: SessionOptions, activeSessions: Set<Session>): Session {
    const closed = this.#lifetime.signal;
    closed.throwIfAborted();
    return new Session({ channel: this.channel, renewer: this.#renewer, activeSessions, closed }, options);
  }

  async #runRead(request: RequestFields, options: CallOptions): Promise<Reply> {
    this.#lifetime.signal.throwIfAborted();
    const query = new Query(this.channel, this.#activeQueries, request, options);
    try {
      return await query.takeReply();
    } finally {
      query.finish();
    }
  }
}

function computeValidityMs({ response, sentAt }: Reply): number {
  return Math.max(0, sentAt + response.validityMs - CLOCK_RESOLUTION_MS - readClock());
}

function getState({ response }: Reply): LockState {
  return response.state ?? create(LockStateSchema);
}
