import net from "node:net";
import { setTimeout as sleep } from "node:timers/promises";
import { AddressResolver, describeAddress, type GatewayAddress } from "./addresses.js";
import { readClock } from "./clock.js";
import type { Config } from "./config.js";
import { Connection } from "./connection.js";
import {
  DIAL_TIMEOUT_MS,
  INITIAL_INACTIVITY_TIMEOUT_MS,
  Pass,
  type PassOptions,
  UnresponsiveAddressError,
} from "./pass.js";
import { loadSocketWrapper, type SocketWrapper } from "./socket.js";

const RELOAD_TIMEOUT_MS = 1000;

const FULL_BACKLOG_RETRY_DELAY_MS = 5;
/** Only then is a rejection final: a load balancer may choose another gateway next time. */
const MIN_FAILED_PASS_COUNT = 8;

/** Matches the codes of OpenSSL's verification errors, of the alerts that it receives, and of a rejected host agent. */
const AUTHENTICATION_FAILURE_CODE = /CERT|SIGNATURE|ALERT|^PERMISSION_DENIED$/;

/** Authentication has failed repeatedly at every address. That probably needs an operator. */
export class CertificateRejectedError extends Error {}

/** Opens a client's connections. */
export class Dialer {
  readonly #resolver: AddressResolver;
  #socketWrapper: SocketWrapper | undefined;
  /** Loads run one at a time, so that a stalled file system occupies few threads. */
  #lastLoad: Promise<unknown> = Promise.resolve();
  /** The load that has not started yet. */
  #nextLoad: Promise<SocketWrapper> | undefined;
  /** Counts from the first rejection since the last connection. */
  #failedPassCount = 0;

  constructor(private readonly config: Config) {
    this.#resolver = new AddressResolver(config);
  }

  /** Makes one pass over the addresses. */
  async dialAnyAddress(signal: AbortSignal, options: PassOptions): Promise<Connection> {
    const pass = await this.#createPass(options, signal);
    const connection = await pass.run(signal);
    if (connection) {
      this.#failedPassCount = 0;
      return connection;
    }
    const histories = [...pass.histories.values()];
    const isRejected =
      !signal.aborted &&
      pass.lookupFailures.length === 0 &&
      histories.every(({ error }) => AUTHENTICATION_FAILURE_CODE.test(error?.code ?? ""));
    if (isRejected || this.#failedPassCount > 0) this.#failedPassCount++;
    const hint =
      this.config.tls || histories.every(({ address }) => "path" in address)
        ? ""
        : " (this client has no TLS configuration)";
    const failures = histories.map(
      ({ address, error }) => `${describeAddress(address)}: ${error?.message ?? "the connection was closed"}`,
    );
    const causes = [...failures, ...pass.lookupFailures].join("; ");
    if (!isRejected) throw new Error(causes + hint);
    const message = `TLS authentication failed at every address: ${causes}`;
    throw this.#failedPassCount < MIN_FAILED_PASS_COUNT ? new Error(message) : new CertificateRejectedError(message);
  }

  /** Makes one pass over the other addresses. Its failure says nothing about the client's certificate. */
  async dialStandby(signal: AbortSignal, excludedAddress: GatewayAddress | undefined): Promise<Connection | undefined> {
    return (await this.#createPass({ excludedAddress }, signal)).run(signal);
  }

  /**
   * Returns whether standby passes the checks of a handshake again. It closes standby only if the gateway's certificate
   * has been revoked since then.
   */
  async activateStandby(standby: Connection, signal: AbortSignal): Promise<boolean> {
    const wrapper = await waitUnlessAborted(this.#reloadSocketWrapper(), signal);
    if (!wrapper) return false;
    if (!standby.isClosed && wrapper.checkPeer(standby.socket)) standby.close();
    if (standby.isClosed) return false;
    standby.sendActivation();
    const finished = new AbortController();
    const finish = () => finished.abort();
    let hasPong = false as boolean;
    standby.on("close", finish).on("pong", () => {
      hasPong = true;
      finish();
    });
    signal.addEventListener("abort", finish);
    await sleep(INITIAL_INACTIVITY_TIMEOUT_MS, undefined, { signal: finished.signal }).catch(() => undefined);
    signal.removeEventListener("abort", finish);
    standby.removeAllListeners();
    return hasPong && !(standby.isClosed as boolean) && !standby.isDegraded;
  }

  /** It reads the TLS files only if it makes an attempt at a gateway, unless they have never been valid. */
  async #createPass(options: PassOptions, passSignal: AbortSignal): Promise<Pass> {
    let load = this.#socketWrapper ? undefined : this.#reloadSocketWrapper();
    if (load) await waitUnlessAborted(load, passSignal);
    const dial = async (address: GatewayAddress, timeoutMs: number, signal: AbortSignal) => {
      const wrapper = "path" in address ? undefined : await (load ??= this.#reloadSocketWrapper());
      signal.throwIfAborted();
      return retryFullBacklog(timeoutMs, () => dialAddress(address, wrapper, timeoutMs, signal));
    };
    return new Pass(this.#resolver, dial, options);
  }

  /** While the TLS files are partly written, do not match or stall, the previous ones stay in use. */
  #reloadSocketWrapper(): Promise<SocketWrapper> {
    this.#nextLoad ??= this.#lastLoad.then(async () => {
      this.#nextLoad = undefined;
      try {
        this.#socketWrapper = await loadSocketWrapper(this.config.tls);
      } catch (error) {
        if (!this.#socketWrapper) throw error;
      }
      return this.#socketWrapper;
    });
    this.#lastLoad = this.#nextLoad.catch(() => undefined);
    const [load, previous] = [this.#nextLoad, this.#socketWrapper];
    if (!previous) return load;
    return Promise.race([load, sleep(RELOAD_TIMEOUT_MS, previous, { ref: false })]);
  }
}

/** Resolves to undefined once signal is aborted. */
function waitUnlessAborted<Value>(promise: Promise<Value>, signal: AbortSignal): Promise<Value | undefined> {
  return new Promise((resolve, reject) => {
    const handleAbort = () => resolve(undefined);
    if (signal.aborted) handleAbort();
    signal.addEventListener("abort", handleAbort);
    void promise.then(resolve, reject).finally(() => signal.removeEventListener("abort", handleAbort));
  });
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
  wrapper: SocketWrapper | undefined,
  inactivityTimeoutMs: number,
  signal: AbortSignal,
): Promise<Connection> {
  const isLocal = "path" in address;
  const socket = isLocal ? net.connect({ path: address.path }) : net.connect({ ...address, noDelay: true });
  const connection = new Connection(!isLocal && wrapper ? wrapper.wrapSocket(socket, address.host) : socket, address);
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
