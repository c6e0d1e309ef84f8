import { createHash } from "node:crypto";
import { lookup } from "node:dns/promises";
import net, { isIP } from "node:net";
import { setTimeout as sleep } from "node:timers/promises";
import { type Config, parseEndpoint, type SocketAddress } from "./config.js";

const LOOKUP_TIMEOUT_MS = 5000;
/** Bounds the lookup of a name whose previous addresses can be used instead. */
const REFRESH_TIMEOUT_MS = 200;

/** One address of a configured endpoint. */
export type GatewayAddress = SocketAddress & { description: string };

/** Expands endpoints to addresses. Node alone would stop at a frozen gateway, whose kernel accepts connections. */
export class AddressResolver {
  /** The last successful lookups, so that an outage of DNS does not prevent a failover. */
  readonly #addressesByEndpoint = new Map<string, GatewayAddress[]>();
  /** A lookup outlasts its timeout, or a DNS server that is always slower could never change the addresses. */
  readonly #pendingLookups = new Map<string, Promise<string[]>>();

  constructor(private readonly config: Config) {}

  /**
   * Returns all addresses by host affinity, and the causes of failed lookups. previous comes last, because its
   * connection has just failed. It is still listed, because a load balancer may choose another gateway this time.
   * Host agents precede all gateways, because only they release locks on exit.
   */
  async listAddresses(
    previous?: GatewayAddress,
    endpoints = this.config.endpoints,
  ): Promise<{ addresses: GatewayAddress[]; lookupFailures: string[] }> {
    const lookupFailures: string[] = [];
    await Promise.all(
      endpoints.map((endpoint) =>
        this.#lookUpEndpoint(endpoint).catch((error: unknown) =>
          lookupFailures.push(`${endpoint}: ${(error as Error).message}`),
        ),
      ),
    );
    const addresses = endpoints
      .flatMap((endpoint) => this.#addressesByEndpoint.get(endpoint) ?? [])
      .map((address) => ({ address, key: this.#getSortKey(address, previous) }))
      .sort((a, b) => Buffer.compare(a.key, b.key))
      .map(({ address }) => address);
    return { addresses, lookupFailures };
  }

  #getSortKey(address: GatewayAddress, previous: GatewayAddress | undefined): Buffer {
    if ("path" in address) return Buffer.alloc(0);
    const digest = createHash("sha256")
      .update(`${this.config.hostId ?? ""} ${formatAddress(address)}`)
      .digest();
    return Buffer.of(Number(address.description === previous?.description), ...digest);
  }

  async #lookUpEndpoint(endpoint: string): Promise<void> {
    const parsed = parseEndpoint(endpoint);
    if ("path" in parsed) {
      this.#addressesByEndpoint.set(endpoint, [{ ...parsed, description: endpoint }]);
      return;
    }
    const { host, port } = parsed;
    const timeoutMs = this.#addressesByEndpoint.has(endpoint) ? REFRESH_TIMEOUT_MS : LOOKUP_TIMEOUT_MS;
    const ips = isIP(host) ? [host] : await this.#awaitLookup(endpoint, host, timeoutMs);
    if (ips.length === 0) throw new Error(`no address was found within ${timeoutMs} ms`);
    const addresses = ips.map((ip) => ({
      description: ip === host ? endpoint : `${endpoint} (${ip})`,
      host: ip,
      port,
    }));
    this.#addressesByEndpoint.set(endpoint, addresses);
  }

  async #awaitLookup(endpoint: string, host: string, timeoutMs: number): Promise<string[]> {
    const { lookupHost = lookUpSystemHost } = this.config;
    const lookup =
      this.#pendingLookups.get(endpoint) ??
      Promise.race([lookupHost(host), sleep(LOOKUP_TIMEOUT_MS, [], { ref: false })]);
    this.#pendingLookups.delete(endpoint);
    const ips = await Promise.race([lookup, sleep(timeoutMs, null, { ref: false })]);
    if (ips === null) this.#pendingLookups.set(endpoint, lookup);
    return ips ?? [];
  }
}

/** Returns IP:PORT, with IPv6 in brackets and as in RFC 5952. */
export function formatAddress({ host, port }: { host: string; port: number }): string {
  return net.isIPv6(host)
    ? `[${new net.SocketAddress({ address: host, family: "ipv6" }).address}]:${port}`
    : `${host}:${port}`;
}

async function lookUpSystemHost(host: string): Promise<string[]> {
  return (await lookup(host, { all: true })).map(({ address }) => address);
}
