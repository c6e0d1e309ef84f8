import { EventEmitter } from "node:events";
import { setTimeout as sleep } from "node:timers/promises";
import { formatAddress, type GatewayAddress } from "./addresses.js";
import type { CallOptions } from "./call.js";
import { addJitter, readClock } from "./clock.js";
import type { Config } from "./config.js";
import { type Connection, PING_ID } from "./connection.js";
import { CertificateRejectedError, Dialer } from "./dial.js";
import { MeridianError } from "./errors.js";
import { DIAL_DELAY_MS } from "./liveness.js";
import type { PassOptions } from "./pass.js";
import { readHostId, readProcessName } from "./process.js";
import { StandbyKeeper } from "./standby.js";
import { createEvent, Telemetry } from "./telemetry.js";
import { Event, Operation, type RequestFields, type Response } from "./wire.js";

const MIN_REDIAL_DELAY_MS = 20;
const MAX_REDIAL_DELAY_MS = 500;
/** Lets the waiters queue on the new connection before the old gateway reports them as disconnected. */
const OVERLAP_MS = 1000;
/** Ends the attempt before the gateway's next redirect, which names no address. */
const NAMED_REDIRECT_TIMEOUT_MS = 1500;
/** How often a client on a gateway tries its host agent, which alone releases locks on exit. */
const AGENT_RETRY_INTERVAL_MS = 1000;
/** Releases, cancellations and closes are exempt from this bound. */
const MAX_UNFINISHED_CALLS = 1 << 17;

type ResponseHandler = (response: Response, sentAt: number) => void;

/** Numbers requests and matches responses, over a connection that it replaces when that fails. */
export class Channel extends EventEmitter<{ connect: []; event: [Response] }> {
  /** The unfinished calls, which are sent again on each new connection. */
  readonly calls = new Set<{ transmit(): void; handleDisconnect(): void; cancel(error: MeridianError): void }>();
  /** Those of them that Event.AVAILABLE resumes, by namespace. */
  readonly suspendedCalls = new Map<string, Set<{ transmit(): void }>>();
  /** Names this process while the connection is to a host agent. */
  processName: RequestFields["process"];
  readonly telemetry = new Telemetry();
  readonly #lifetime = new AbortController();
  readonly #transmissions = new Map<bigint, { handler: ResponseHandler; sentAt: number }>();
  readonly #dialer: Dialer;
  readonly #standby: StandbyKeeper;
  #connection: Connection | undefined;
  #lastId = PING_ID;
  readonly #hostId: string;
  #lastAddress: GatewayAddress | undefined;
  /** Set during the pass that follows a redirect. */
  #redirect: AbortController | undefined;
  #isDialing = false;
  #disconnectCause = "";

  constructor(private readonly config: Config) {
    super();
    this.#hostId = readHostId(config.hostId);
    this.#dialer = new Dialer({ ...config, hostId: this.#hostId });
    this.#standby = new StandbyKeeper(this.#dialer, { ...config, hostId: this.#hostId });
  }

  get isConnected(): boolean {
    return this.#connection !== undefined;
  }

  get directoryPosition(): Connection["directoryPosition"] | undefined {
    return this.#connection?.directoryPosition;
  }

  /** Makes one pass over the addresses, or as many as it takes with waitForAvailability. */
  async connect({ signal = this.#lifetime.signal, waitForAvailability }: CallOptions): Promise<void> {
    await (waitForAvailability ? this.#dialUntilConnected(signal) : this.#dialWhileNeeded(signal, true));
    if (this.isConnected) return;
    signal.throwIfAborted();
    throw this.createDisconnectedError();
  }

  close(): void {
    this.#lifetime.abort();
    this.#redirect?.abort();
    this.#standby.close();
    this.#dropConnection();
  }

  createDisconnectedError(): MeridianError {
    return new MeridianError("UNAVAILABLE", `no gateway is reachable: ${this.#disconnectCause}`);
  }

  /** Throws if no further call may start. */
  checkCapacity(): void {
    if (this.calls.size >= MAX_UNFINISHED_CALLS) {
      throw new MeridianError(
        "RESOURCE_EXHAUSTED",
        `the client has reached its limit of ${MAX_UNFINISHED_CALLS} unfinished calls`,
      );
    }
  }

  /** Returns a number above all earlier results. */
  allocateId(): bigint {
    return ++this.#lastId;
  }

  /** Sets and returns the ID of request, and sends it once if connected. handler receives responses until removeHandler. */
  sendRequest(request: RequestFields, handler?: ResponseHandler): bigint {
    const id = this.allocateId();
    if (handler) this.#transmissions.set(id, { handler, sentAt: readClock() });
    request.id = id;
    this.#connection?.sendRequest(request);
    return id;
  }

  /** Ignores further responses to id. Returns false if they were already ignored. */
  removeHandler(id: bigint): boolean {
    return this.#transmissions.delete(id);
  }

  #dropConnection(): void {
    this.#connection?.removeAllListeners().close();
    this.#connection = undefined;
    this.#transmissions.clear();
  }

  #adoptConnection(connection: Connection): void {
    const previous = this.#connection?.removeAllListeners();
    if (previous) setTimeout(() => this.#standby.offer(previous), OVERLAP_MS);
    this.#transmissions.clear();
    this.#connection = connection;
    this.#standby.review(connection);
    connection.hasReadyStandby = () => this.#standby.hasReadyConnection();
    const address = (this.#lastAddress = connection.address);
    this.processName = "path" in address ? readProcessName() : undefined;
    if ("host" in address) {
      const host = { id: this.#hostId, dialedAddress: this.config.onlyListedEndpoints ? "" : formatAddress(address) };
      connection.sendRequest({ id: PING_ID, operation: Operation.DESCRIBE_HOST, host });
      this.#scheduleReturnToAgent(connection);
    }
    connection.on("response", (response) => {
      const transmission = this.#transmissions.get(response.id);
      transmission?.handler(response, transmission.sentAt);
      if (response.event === Event.REDIRECT) void this.#followRedirect(response.gatewayAddress);
      else if (response.id === 0n) this.emit("event", response);
    });
    connection.on("suspect", () => void this.#dialUntilConnected(this.#lifetime.signal));
    connection.on("close", (cause) => {
      this.#disconnectCause = cause.message;
      this.#dropConnection();
      for (const call of this.calls) call.handleDisconnect();
      void this.#dialUntilConnected(this.#lifetime.signal);
    });
    for (const call of this.calls) call.transmit();
    this.telemetry.postEvent(createEvent("reconnection")); // The first connection precedes any listener.
    this.emit("connect");
  }

  #scheduleReturnToAgent(current: Connection): void {
    const agent = this.config.endpoints.find((endpoint) => endpoint.startsWith("unix:"));
    if (!agent || current.identityHash === 0n) return;
    const timer = setInterval(() => {
      if (this.#connection !== current) clearInterval(timer);
      else if (!this.#isDialing) void this.#followRedirect(agent);
    }, AGENT_RETRY_INTERVAL_MS).unref();
  }

  /** Makes one pass while the current connection keeps working. After a failure, the gateway repeats its event. */
  async #followRedirect(gatewayAddress: string): Promise<void> {
    const previous = this.#connection;
    if (this.#redirect || !previous) return;
    const { signal } = (this.#redirect = new AbortController());
    const endpoints = gatewayAddress ? [gatewayAddress] : undefined;
    const timer = endpoints && setTimeout(() => this.#redirect?.abort(), NAMED_REDIRECT_TIMEOUT_MS);
    const next = await this.#openConnection(signal, { endpoints }).catch(() => undefined);
    clearTimeout(timer);
    this.#redirect = undefined;
    if (!next) return;
    // Sessions belong to an identity, so a move to an agent with another would end them.
    const isForeignAgent = "path" in next.address && next.identityHash !== previous.identityHash;
    const isOtherRegion = endpoints && next.region !== previous.region;
    if (next.isDegraded || isForeignAgent || isOtherRegion || signal.aborted) next.close();
    else this.#adoptConnection(next);
  }

  /** Activates the standby, or else makes one pass over the addresses. */
  async #openConnection(signal: AbortSignal, options: PassOptions): Promise<Connection> {
    const standby = this.#standby.take(options.endpoints?.[0]);
    if (standby) {
      const dialAt = readClock() + (this.#connection?.isSuspect ? DIAL_DELAY_MS : 0);
      if (await this.#dialer.activateStandby(standby, signal)) return standby;
      this.#standby.offer(standby); // Overload must cost no handshake.
      if (options.endpoints) throw new Error("the named gateway is slow or degraded");
      if (dialAt > readClock()) await sleep(dialAt - readClock(), undefined, { signal }).catch(() => undefined);
    }
    return this.#dialer.dialAnyAddress(signal, { ...options, lastAddresses: [standby?.address, this.#lastAddress] });
  }

  #needsConnection(signal: AbortSignal): boolean {
    return !signal.aborted && (this.#connection?.isSuspect ?? true);
  }

  /** Replaces a suspect connection only if another one answers before it does. */
  async #dialWhileNeeded(signal: AbortSignal, waitsForLookups = false): Promise<void> {
    const pass = new AbortController();
    const cancelPass = () => pass.abort();
    const suspect = this.#connection?.on("recover", cancelPass);
    signal.addEventListener("abort", cancelPass);
    try {
      const connection = await this.#openConnection(pass.signal, { waitsForLookups });
      if (this.#needsConnection(signal)) this.#adoptConnection(connection);
      else this.#standby.offer(connection);
    } catch (error) {
      this.#disconnectCause = (error as Error).message;
      if (error instanceof CertificateRejectedError && !this.isConnected) {
        if (!this.#lastAddress) throw this.createDisconnectedError();
        for (const call of [...this.calls]) call.cancel(this.createDisconnectedError());
      }
    } finally {
      suspect?.off("recover", cancelPass);
      signal.removeEventListener("abort", cancelPass);
    }
  }

  async #dialUntilConnected(signal: AbortSignal): Promise<void> {
    this.#redirect?.abort();
    if (this.#isDialing) return;
    this.#isDialing = true;
    let delayMs = MIN_REDIAL_DELAY_MS;
    while (this.#needsConnection(signal)) {
      await this.#dialWhileNeeded(signal);
      await sleep(addJitter(delayMs));
      delayMs = Math.min(2 * delayMs, MAX_REDIAL_DELAY_MS);
    }
    this.#isDialing = false;
  }
}
