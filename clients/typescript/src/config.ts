import { MeridianError } from "./errors.js";
import { checkRange } from "./validate.js";

/** The paths of PEM files. Each new connection reads them again. */
export interface TlsFiles {
  caFile: string;
  certFile: string;
  keyFile: string;
}

/** How to reach a cluster. */
export interface Config {
  /**
   * Gateways as host:port, normally those of the local region. A host name stands for all of its addresses. unix:PATH
   * names the socket of a host agent, which needs no TLS and is preferred to any gateway.
   */
  endpoints: readonly string[];
  /** Omitting it selects plaintext. */
  tls?: TlsFiles;
  /** Returns the IP addresses of a host name. Omitting it selects the system's resolver. */
  lookupHost?: (host: string) => Promise<string[]>;
  /** Clients with one hostId prefer the same gateway. The default is MERIDIAN_HOST_ID, or identifies the machine. */
  hostId?: string;
  /** Prevents redirects to gateways that endpoints does not list. */
  onlyListedEndpoints?: boolean;
}

/** Reads MERIDIAN_ENDPOINTS and, for TLS, all of MERIDIAN_CA_FILE, MERIDIAN_CERT_FILE and MERIDIAN_KEY_FILE. */
export function readConfigFromEnvironment(): Config {
  const {
    MERIDIAN_ENDPOINTS: list = "",
    MERIDIAN_CA_FILE: caFile,
    MERIDIAN_CERT_FILE: certFile,
    MERIDIAN_KEY_FILE: keyFile,
    MERIDIAN_ONLY_LISTED_ENDPOINTS: onlyListed = "",
  } = process.env;
  const endpoints = list
    .split(",")
    .map((endpoint) => endpoint.trim())
    .filter(Boolean);
  if (endpoints.length === 0) {
    throw new MeridianError("INVALID_ARGUMENT", "MERIDIAN_ENDPOINTS must list at least one gateway as host:port");
  }
  if (!/^(true|false|)$/i.test(onlyListed)) {
    throw new MeridianError("INVALID_ARGUMENT", `MERIDIAN_ONLY_LISTED_ENDPOINTS (${onlyListed}) must be true or false`);
  }
  const onlyListedEndpoints = onlyListed.toLowerCase() === "true";
  if (caFile && certFile && keyFile) return { endpoints, onlyListedEndpoints, tls: { caFile, certFile, keyFile } };
  if (caFile || certFile || keyFile) {
    throw new MeridianError(
      "INVALID_ARGUMENT",
      "MERIDIAN_CA_FILE, MERIDIAN_CERT_FILE and MERIDIAN_KEY_FILE must be set together",
    );
  }
  return { endpoints, onlyListedEndpoints };
}

/** A gateway's TCP address, or the path of a host agent's socket. */
export type SocketAddress = { host: string; port: number } | { path: string };

/** Parses unix:PATH or host:port, where an IPv6 host is in brackets. */
export function parseEndpoint(endpoint: string): SocketAddress {
  const [, path] = /^unix:(.+)$/.exec(endpoint) ?? [];
  if (path) return { path };
  const [, bracketedHost, plainHost, port] = /^(?:\[(.+)\]|([^:]+)):(\d+)$/.exec(endpoint) ?? [];
  const host = bracketedHost ?? plainHost;
  if (!host)
    throw new MeridianError("INVALID_ARGUMENT", `endpoint ${JSON.stringify(endpoint)} must be host:port or unix:PATH`);
  checkRange(`the port of endpoint ${endpoint}`, Number(port), 1, 65535);
  return { host, port: Number(port) };
}
