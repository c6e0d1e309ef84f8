import { setTimeout as sleep } from "node:timers/promises";
import { type AddressResolver, formatAddress, type GatewayAddress } from "./addresses.js";
import { readClock } from "./clock.js";
import type { Connection } from "./connection.js";

/** Bounds one attempt, handshakes included, and the time in which a pass repeats attempts. */
export const DIAL_TIMEOUT_MS = 5000;
/** How long an address may take to accept a connection, and then to send its first byte, before the next is tried. */
export const INITIAL_INACTIVITY_TIMEOUT_MS = 500;
/**
 * How long an attempt runs alone. Earlier concurrent attempts would multiply the handshakes of gateways that are slow
 * because of handshakes.
 */
const EXCLUSIVE_DURATION_MS = 2000;

export class UnresponsiveAddressError extends Error {}

export interface PassOptions {
  /** Replaces the configured endpoints. */
  endpoints?: readonly string[] | undefined;
  /** They have just failed. They are still tried, because a load balancer may choose another gateway this time. */
  lastAddresses?: (GatewayAddress | undefined)[];
  /** Set for a standby. Its pass tries each other address only once. */
  excludedAddress?: GatewayAddress | undefined;
  /** For a pass that no other will follow. */
  waitsForLookups?: boolean;
}

type Dial = (address: GatewayAddress, inactivityTimeoutMs: number, signal: AbortSignal) => Promise<Connection>;

interface AddressHistory {
  address: GatewayAddress;
  attemptCount: number;
  startedAt: number;
  error?: NodeJS.ErrnoException | undefined;
}

/** One search over the addresses. It takes each lookup's result as that arrives. */
export class Pass {
  /** By formatted address. */
  readonly histories = new Map<string, AddressHistory>();
  lookupFailures: string[] = [];
  readonly #runningAttempts = new Map<AddressHistory, Promise<void>>();
  readonly #connections: Connection[] = [];
  readonly #lifetime = new AbortController();
  readonly #repeatUntil = readClock() + DIAL_TIMEOUT_MS;

  constructor(
    private readonly resolver: AddressResolver,
    private readonly dial: Dial,
    private readonly options: PassOptions,
  ) {}

  /** Returns the first connection to a gateway that is not degraded, or else to one that is. */
  async run(signal: AbortSignal): Promise<Connection | undefined> {
    const endPass = () => this.#lifetime.abort();
    signal.addEventListener("abort", endPass);
    await this.resolver.refreshAddresses(this.options.endpoints);
    while (!signal.aborted && this.#connections.every(({ isDegraded }) => isDegraded)) {
      if (!(await this.#runStep())) break;
    }
    signal.removeEventListener("abort", endPass);
    endPass();
    const open = signal.aborted ? [] : this.#connections.filter(({ isClosed }) => !isClosed);
    const result = open.find(({ isDegraded }) => !isDegraded) ?? open[0];
    for (const connection of this.#connections) if (connection !== result) connection.close();
    return result;
  }

  /** Starts an attempt if one is due, and waits for a change. Returns false if nothing remains to wait for. */
  async #runStep(): Promise<boolean> {
    const { addresses, lookupFailures, lookups } = this.resolver.listAddresses(this.options);
    this.lookupFailures = lookupFailures;
    const next = this.#selectAddress(addresses);
    const needsLookup =
      lookups.length > 0 &&
      (this.options.waitsForLookups === true || this.histories.size === 0) &&
      readClock() < this.#repeatUntil;
    if (next) this.#runningAttempts.set(next, this.#runAttempt(next));
    else if (this.#connections.length > 0 || (!needsLookup && this.#runningAttempts.size === 0)) return false;
    const timeoutMs = next ? EXCLUSIVE_DURATION_MS : INITIAL_INACTIVITY_TIMEOUT_MS;
    const timeout = sleep(timeoutMs, undefined, { signal: this.#lifetime.signal }).catch(() => undefined);
    await Promise.race([timeout, ...this.#runningAttempts.values(), ...(next ? [] : lookups)]);
    return true;
  }

  /**
   * Returns the first of the addresses that have had the fewest attempts. Attempts are repeated only while an address
   * is slow or unresponsive, in case the network is slow, and then at the other addresses too.
   */
  #selectAddress(addresses: GatewayAddress[]): AddressHistory | undefined {
    const address = addresses.find((each) => !this.histories.has(formatAddress(each)));
    if (address) {
      const history = { address, attemptCount: 0, startedAt: 0 };
      this.histories.set(formatAddress(address), history);
      return history;
    }
    const [histories, now] = [[...this.histories.values()], readClock()];
    const isUnresponsive = ({ error }: AddressHistory) => error instanceof UnresponsiveAddressError;
    const hasSlowAddress = this.#runningAttempts.size > 0 || histories.some(isUnresponsive);
    if (!hasSlowAddress || this.options.excludedAddress || this.#connections.length > 0 || now >= this.#repeatUntil)
      return undefined;
    return histories
      .filter((each) => !this.#runningAttempts.has(each))
      .filter((each) => isUnresponsive(each) || now - each.startedAt >= INITIAL_INACTIVITY_TIMEOUT_MS)
      .sort((a, b) => a.attemptCount - b.attemptCount)[0];
  }

  async #runAttempt(history: AddressHistory): Promise<void> {
    const inactivityTimeoutMs = INITIAL_INACTIVITY_TIMEOUT_MS << history.attemptCount++;
    history.startedAt = readClock();
    try {
      const connection = await this.dial(history.address, inactivityTimeoutMs, this.#lifetime.signal);
      if (this.#lifetime.signal.aborted) connection.close();
      else this.#connections.push(connection);
    } catch (error) {
      history.error = error as Error;
    }
    this.#runningAttempts.delete(history);
  }
}
