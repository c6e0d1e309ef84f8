import net from "node:net";
import { setTimeout as sleep } from "node:timers/promises";
import { AddressResolver, type GatewayAddress } from "./addresses.js";
import { readClock } from "./clock.js";
import type { Config } from "./config.js";
import { Connection } from "./connection.js";
import { loadSocketWrapper, type SocketWrapper } from "./socket.js";

/** Bounds one attempt, handshakes included. */
const DIAL_TIMEOUT_MS = 5000;
/** How long an address may take to accept a connection, and then to send its first byte, before the next is tried. */
const INITIAL_INACTIVITY_TIMEOUT_MS = 500;
const FULL_BACKLOG_RETRY_DELAY_MS = 5;
/** Only then is a rejection final: a load balancer may choose another gateway next time. */
const MIN_FAILED_PASS_COUNT = 8;

/** Matches the codes of OpenSSL's verification errors, of the alerts that it receives, and of a rejected host agent. */
const AUTHENTICATION_FAILURE_CODE = /CERT|SIGNATURE|ALERT|^PERMISSION_DENIED$/;

class UnresponsiveAddressError extends Error {}

/** Authentication has failed repeatedly at every address. That probably needs an operator. */
export class CertificateRejectedError extends Error {}

/**
 * Opens a client's connections, one attempt at a time. Concurrent attempts would multiply the handshakes of gateways
 * that are slow because of handshakes.
 */
export class Dialer {
  readonly #resolver: AddressResolver;
  #wrapSocket: SocketWrapper | undefined;
  /** Counts from the first rejection since the last connection. */
  #failedPassCount = 0;

  constructor(private readonly config: Config) {
    this.#resolver = new AddressResolver(config);
  }

  /**
   * Returns the first connection that answers a PING, preferring one that is not degraded. It tries every address
   * once. Until DIAL_TIMEOUT_MS has passed it then repeats the unresponsive ones, with twice the timeout in each round.
   */
  async dialAnyAddress(
    signal: AbortSignal,
    previous?: GatewayAddress,
    endpoints?: readonly string[],
  ): Promise<Connection> {
    const wrapSocket = this.#reloadSocketWrapper();
    const { addresses, lookupFailures } = await this.#resolver.listAddresses(previous, endpoints);
    const attempts = addresses.map((address) => ({ address, timeoutMs: INITIAL_INACTIVITY_TIMEOUT_MS }));
    const failures = new Map<GatewayAddress, string>();
    let rejectedCount = 0;
    const repeatUntil = readClock() + DIAL_TIMEOUT_MS;
    let degraded: Connection | undefined;
    for (const { address, timeoutMs } of attempts) {
      if (signal.aborted || (failures.has(address) && (degraded || readClock() >= repeatUntil))) break;
      try {
        const connection = await retryFullBacklog(timeoutMs, () => dialAddress(address, wrapSocket, timeoutMs, signal));
        this.#failedPassCount = 0;
        if (!connection.isDegraded) {
          degraded?.close();
          return connection;
        }
        if (degraded) connection.close();
        else degraded = connection;
      } catch (error) {
        failures.set(address, `${address.description}: ${(error as Error).message}`);
        if (AUTHENTICATION_FAILURE_CODE.test((error as NodeJS.ErrnoException).code ?? "")) rejectedCount++;
        if (error instanceof UnresponsiveAddressError) attempts.push({ address, timeoutMs: 2 * timeoutMs });
      }
    }
    if (degraded && !degraded.isClosed) return degraded;
    const isRejected = lookupFailures.length === 0 && rejectedCount >= addresses.length;
    if (isRejected || this.#failedPassCount > 0) this.#failedPassCount++;
    const hint =
      this.config.tls || addresses.every((address) => "path" in address)
        ? ""
        : " (this client has no TLS configuration)";
    const causes = [...failures.values(), ...lookupFailures].join("; ");
    if (!isRejected) throw new Error(causes + hint);
    const message = `TLS authentication failed at every address: ${causes}`;
    throw this.#failedPassCount < MIN_FAILED_PASS_COUNT ? new Error(message) : new CertificateRejectedError(message);
  }

  /** While the TLS files are partly written or do not match, the previous ones stay in use. */
  #reloadSocketWrapper(): SocketWrapper {
    try {
      this.#wrapSocket = loadSocketWrapper(this.config.tls);
    } catch (error) {
      if (!this.#wrapSocket) throw error;
    }
    return this.#wrapSocket;
  }
}

/** Connecting to a Unix socket fails at once while its listener's backlog is full. */
async function retryFullBacklog(timeoutMs: number, dial: () => Promise<Connection>): Promise<Connection> {
  const deadline = readClock() + timeoutMs;
  for (;;) {
    try {
      return await dial();
    } catch (error) {
      if ((error as NodeJS.ErrnoException).code !== "EAGAIN" || readClock() >= deadline) throw error;
      await sleep(FULL_BACKLOG_RETRY_DELAY_MS);
    }
  }
}

/**
 * Rejects with UnresponsiveAddressError if the gateway may be dead. One that has sent a byte is running, and has all of
 * DIAL_TIMEOUT_MS to reach this client's handshake.
 */
function dialAddress(
  address: GatewayAddress,
  wrapSocket: SocketWrapper,
  inactivityTimeoutMs: number,
  signal: AbortSignal,
): Promise<Connection> {
  const isLocal = "path" in address;
  const socket = isLocal ? net.connect({ path: address.path }) : net.connect({ ...address, noDelay: true });
  const connection = new Connection(isLocal ? socket : wrapSocket(socket, address.host), address);
  return new Promise((resolve, reject) => {
    function finishAttempt(error?: Error): void {
      clearTimeout(inactivityTimer);
      clearTimeout(dialTimer);
      signal.removeEventListener("abort", handleAbort);
      connection.removeAllListeners();
      if (error) {
        connection.close();
        reject(error);
      } else {
        resolve(connection);
      }
    }

    function checkInactivity(): void {
      if (socket.bytesRead === 0)
        finishAttempt(new UnresponsiveAddressError(`no response for ${inactivityTimeoutMs} ms`));
    }

    const handleAbort = () => finishAttempt(new Error("the attempt was canceled"));
    // setImmediate first reads the input that arrived during a pause of this process.
    const inactivityTimer = setTimeout(() => setImmediate(checkInactivity), inactivityTimeoutMs);
    const dialTimer = setTimeout(
      () => finishAttempt(new Error(`the handshake took over ${DIAL_TIMEOUT_MS} ms`)),
      DIAL_TIMEOUT_MS,
    );
    socket.on("connect", () => inactivityTimer.refresh());
    signal.addEventListener("abort", handleAbort);
    connection.on("pong", finishAttempt).on("close", finishAttempt);
  });
}
