import { readFile } from "node:fs/promises";
import type { Socket } from "node:net";
import path from "node:path";
import tls from "node:tls";
import type { TlsFiles } from "./config.js";

const NODE_ORGANIZATIONAL_UNIT = "meridian-node";
const SERVER_AUTHENTICATION_OID = "1.3.6.1.5.5.7.3.1";

/** Returns the stream to use on a TCP socket to host. */
export type SocketWrapper = (socket: Socket, host: string) => Socket;

/** Reads files, and returns a function that adds TLS to a socket. */
export async function loadSocketWrapper(files: TlsFiles | undefined): Promise<SocketWrapper> {
  if (!files) return (socket) => socket;
  const [ca, cert, key, revokedSerials] = await Promise.all([
    readFile(files.caFile),
    readFile(files.certFile),
    readFile(files.keyFile),
    readRevokedSerials(path.join(path.dirname(files.caFile), "revoked.txt")),
  ]);
  const secureContext = tls.createSecureContext({ ca, cert, key, minVersion: "TLSv1.3" });
  const checkServerIdentity = (host: string, certificate: tls.PeerCertificate) =>
    revokedSerials.has(BigInt(`0x${certificate.serialNumber}`))
      ? new Error(`the certificate of ${host} with serial number ${certificate.serialNumber} is revoked`)
      : checkNodeCertificate(host, certificate);
  return (socket, host) => tls.connect({ socket, host, secureContext, checkServerIdentity });
}

/** Reads a revocation list, which need not exist: a hexadecimal serial number on each line, and comments after "#". */
async function readRevokedSerials(file: string): Promise<Set<bigint>> {
  const text = await readFile(file, "utf8").catch((error: unknown) => {
    if ((error as NodeJS.ErrnoException).code === "ENOENT") return "";
    throw error;
  });
  const serials = new Set<bigint>();
  for (const [index, line] of text.split("\n").entries()) {
    const digits = line.replace(/#.*|:/g, "").trim();
    if (!/^[0-9a-f]*$/i.test(digits)) throw new Error(`${file}: line ${index + 1} must be a hexadecimal serial number`);
    if (digits) serials.add(BigInt(`0x${digits}`));
  }
  return serials;
}

/** Replaces the host name check. Node has already verified the chain. */
function checkNodeCertificate(host: string, certificate: tls.PeerCertificate): Error | undefined {
  const isNode =
    [certificate.subject.OU].flat().includes(NODE_ORGANIZATIONAL_UNIT) &&
    certificate.ext_key_usage?.includes(SERVER_AUTHENTICATION_OID);
  return isNode ? undefined : new Error(`the certificate of ${host} is not a node certificate`);
}
