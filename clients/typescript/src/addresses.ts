import { createHash } from "node:crypto";
import { lookup } from "node:dns/promises";
import net, { isIP } from "node:net";
import { setTimeout as sleep } from "node:timers/promises";
import { type Config, parseEndpoint, type SocketAddress } from "./config.js";
import type { PassOptions } from "./pass.js";

/** Exceeds the system resolver's timeouts, because each lookup that hangs occupies one of Node's few threads. */
const LOOKUP_TIMEOUT_MS = 60_000;
/** How long a pass waits for lookups before it starts with the addresses that are known. */
const REFRESH_TIMEOUT_MS = 50;

/** One address of an endpoint. */
export type GatewayAddress = SocketAddress & { endpoint: string };

interface EndpointState {
  /** From the last successful lookup, so that an outage of DNS does not prevent a failover. */
  addresses: GatewayAddress[];
  /** Explains why addresses is empty. */
  failure: string;
  lookup?: Promise<void> | undefined;
}

/** Expands endpoints to addresses. Node alone would stop at a frozen gateway, whose kernel accepts connections. */
export class AddressResolver {
  readonly #statesByEndpoint = new Map<string, EndpointState>();

  constructor(private readonly config: Config) {}

  /**
   * Starts a lookup for each name that has none in progress, and waits for those for up to REFRESH_TIMEOUT_MS. They
   * continue, or a DNS server that is always slower could never change the addresses.
   */
  async refreshAddresses(endpoints = this.config.endpoints): Promise<void> {
    const lookups = [];
    for (const endpoint of endpoints) {
      const [state, parsed] = [this.#getState(endpoint), parseEndpoint(endpoint)];
      if ("path" in parsed || isIP(parsed.host)) {
        state.addresses = [{ ...parsed, endpoint }];
      } else if (!state.lookup) {
        state.lookup = this.#lookUpEndpoint(state, { ...parsed, endpoint }).finally(() => (state.lookup = undefined));
        lookups.push(state.lookup);
      }
    }
    if (lookups.length > 0) await Promise.race([Promise.all(lookups), sleep(REFRESH_TIMEOUT_MS)]);
  }

  /**
   * Returns the known addresses by host affinity, the failures of the endpoints that have none, and the lookups in
   * progress. Host agents precede all gateways, because only they release locks on exit.
   */
  listAddresses({ endpoints = this.config.endpoints, lastAddresses = [], excludedAddress }: PassOptions = {}): {
    addresses: GatewayAddress[];
    lookupFailures: string[];
    lookups: Promise<void>[];
  } {
    const states = endpoints.map((endpoint) => ({ endpoint, ...this.#getState(endpoint) }));
    const [excluded, ...last] = [excludedAddress, ...lastAddresses].map((each) => each && formatAddress(each));
    const addresses = states
      .flatMap((state) => state.addresses)
      .filter((address) => formatAddress(address) !== excluded)
      .map((address) => ({ address, key: this.#getSortKey(address, last) }))
      .sort((a, b) => Buffer.compare(a.key, b.key))
      .map(({ address }) => address);
    const unresolved = states.filter((state) => state.addresses.length === 0);
    const lookupFailures = unresolved.map(({ endpoint, failure }) => `${endpoint}: ${failure}`);
    return { addresses, lookupFailures, lookups: states.flatMap((state) => state.lookup ?? []) };
  }

  #getState(endpoint: string): EndpointState {
    const state = this.#statesByEndpoint.get(endpoint) ?? { addresses: [], failure: "the lookup has not finished" };
    this.#statesByEndpoint.set(endpoint, state);
    return state;
  }

  #getSortKey(address: GatewayAddress, lastAddresses: (string | undefined)[]): Buffer {
    if ("path" in address) return Buffer.alloc(0);
    const text = formatAddress(address);
    const digest = createHash("sha256")
      .update(`${this.config.hostId ?? ""} ${text}`)
      .digest();
    return Buffer.of(lastAddresses.indexOf(text) + 1, ...digest);
  }

  async #lookUpEndpoint(state: EndpointState, name: GatewayAddress & { host: string }): Promise<void> {
    const { lookupHost = lookUpSystemHost } = this.config;
    const finished = new AbortController();
    try {
      const timeout = sleep(LOOKUP_TIMEOUT_MS, [], { ref: false, signal: finished.signal }).catch(() => []);
      const ips = await Promise.race([lookupHost(name.host), timeout]);
      if (ips.length === 0) throw new Error("no address was found");
      state.addresses = ips.map((host) => ({ ...name, host }));
    } catch (error) {
      state.failure = (error as Error).message;
    }
    finished.abort();
  }
}

/** Returns unix:PATH or IP:PORT, with IPv6 in brackets and as in RFC 5952. */
export function formatAddress(address: SocketAddress): string {
  if ("path" in address) return `unix:${address.path}`;
  const { host, port } = address;
  return net.isIPv6(host)
    ? `[${new net.SocketAddress({ address: host, family: "ipv6" }).address}]:${port}`
    : `${host}:${port}`;
}

/** Names an address in an error message. */
export function describeAddress(address: GatewayAddress): string {
  const text = formatAddress(address);
  return text === address.endpoint ? text : `${address.endpoint} (${text})`;
}

async function lookUpSystemHost(host: string): Promise<string[]> {
  return (await lookup(host, { all: true })).map(({ address }) => address);
}
