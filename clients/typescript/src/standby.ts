import { createHash } from "node:crypto";
import { formatAddress } from "./addresses.js";
import { readClock } from "./clock.js";
import { type Config, parseEndpoint } from "./config.js";
import type { Connection } from "./connection.js";
import type { Dialer } from "./dial.js";

/** Half of the gateway's idle timeout. It is also the timeout of a PING. */
const PING_INTERVAL_MS = 5000;
/** How long a standby stays ready after a further PING, so that no failover finds it waiting for a prompt answer. */
const PONG_TIMEOUT_MS = 1000;
/**
 * Leaves the processors to a failover, and lets a replaced connection become the standby first. It doubles with each
 * dial that gives no standby.
 */
const MIN_DIAL_DELAY_MS = 1100;
const MAX_DIAL_DELAY_MS = 30_000;
/**
 * A dial is postponed unless a PING on the connection in use is answered within this share of its delay. A slow answer
 * may mean overload, which handshakes would add to. The delay doubles, so a distant client dials too.
 */
const PROBE_TIMEOUT_SHARE = 1 / 50;
/** A standby outlasts its gateway's degradation for this many PINGs, for the same reason. */
const MAX_DEGRADED_PONG_COUNT = 6;

/** Keeps an idle connection to a second gateway, so that a failover takes one round trip and no handshake. */
export class StandbyKeeper {
  #connection: Connection | undefined;
  /** -Infinity before the connection's first answer, and Infinity while the last PING is answered. */
  #readyUntil = -Infinity;
  #degradedPongCount = 0;
  /** Starts the next PING or, without a connection, the next dial. */
  #timer: NodeJS.Timeout | undefined;
  #dial: AbortController | undefined;
  #active: Connection | undefined;
  #spreadMs = 0;
  #delayMs = 0;
  #isClosed = false;

  constructor(
    private readonly dialer: Dialer,
    private readonly config: Config & { hostId: string },
  ) {}

  /** Follows the adoption of active. */
  review(active: Connection): void {
    [this.#active, this.#spreadMs] = [active, active.standbySpreadMs];
    if (this.#connection && !this.#isAtActiveAddress(this.#connection)) return;
    this.#delayMs = 0;
    this.#replaceConnection();
  }

  /** Makes connection the standby, or closes it and returns false. */
  offer(connection: Connection): boolean {
    const isUsable = !connection.isClosed && connection.standbySpreadMs > 0 && !this.#isAtActiveAddress(connection);
    if (this.#connection || !isUsable || !this.#isEnabled()) {
      connection.close();
      return false;
    }
    this.#stopWork();
    this.#connection = connection;
    this.#readyUntil = -Infinity;
    this.#degradedPongCount = 0;
    connection.on("close", () => this.#replaceConnection());
    connection.on("standby", (pong) => {
      [this.#readyUntil, this.#spreadMs, this.#delayMs] = [Infinity, pong.standbySpreadMs, 0];
      this.#degradedPongCount = pong.gatewayDegraded ? this.#degradedPongCount + 1 : 0;
    });
    this.#sendPing(connection);
    return true;
  }

  hasReadyConnection(): boolean {
    return this.#connection !== undefined && readClock() < this.#readyUntil;
  }

  /** Returns the standby for activation if it is at endpoint, or if that is empty. */
  take(endpoint = ""): Connection | undefined {
    const connection = this.#connection;
    if (!connection || !this.hasReadyConnection()) return undefined;
    if (!["", connection.address.endpoint, formatAddress(connection.address)].includes(endpoint)) return undefined;
    this.#connection = undefined;
    this.#replaceConnection();
    return connection.removeAllListeners();
  }

  close(): void {
    this.#isClosed = true;
    this.#replaceConnection();
  }

  /** False if a host agent is listed, because every failover must first try that. */
  #isEnabled(): boolean {
    return (
      !this.#isClosed && this.#spreadMs > 0 && this.config.endpoints.every((each) => "host" in parseEndpoint(each))
    );
  }

  #isAtActiveAddress({ address }: Connection): boolean {
    return this.#active !== undefined && formatAddress(address) === formatAddress(this.#active.address);
  }

  #stopWork(): void {
    clearTimeout(this.#timer);
    this.#dial?.abort();
  }

  #sendPing(connection: Connection): void {
    this.#readyUntil = Math.min(this.#readyUntil, readClock() + PONG_TIMEOUT_MS);
    this.#timer = setTimeout(() => {
      const isAnswered = this.#readyUntil === Infinity;
      if (isAnswered && this.#degradedPongCount < MAX_DEGRADED_PONG_COUNT) this.#sendPing(connection);
      else this.#replaceConnection();
    }, PING_INTERVAL_MS);
    connection.sendStandbyPing();
  }

  /** The host ID selects the part of the spread, so that a machine's clients dial together and find the same gateway. */
  #replaceConnection(): void {
    this.#stopWork();
    this.#connection?.removeAllListeners().close();
    this.#connection = undefined;
    if (!this.#isEnabled()) return;
    this.#delayMs = Math.min(Math.max(2 * this.#delayMs, MIN_DIAL_DELAY_MS), MAX_DIAL_DELAY_MS);
    const hostShare = createHash("sha256").update(this.config.hostId).digest().readUint8() / 256;
    const delayMs = this.#delayMs * (1 + Math.random()) + this.#spreadMs * hostShare;
    this.#timer = setTimeout(() => this.#probeActive(), delayMs);
  }

  /** Without an answer, the next connection schedules a dial. */
  #probeActive(): void {
    const { signal } = (this.#dial = new AbortController());
    const deadline = readClock() + this.#delayMs * PROBE_TIMEOUT_SHARE;
    this.#active?.sendProbe(() => {
      if (signal.aborted) return;
      if (readClock() > deadline) this.#replaceConnection();
      else void this.#dialConnection(signal);
    });
  }

  async #dialConnection(signal: AbortSignal): Promise<void> {
    const next = await this.dialer.dialStandby(signal, this.#active?.address);
    if (!(next && this.offer(next)) && !signal.aborted) this.#replaceConnection();
  }
}
