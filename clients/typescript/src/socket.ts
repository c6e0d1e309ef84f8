import { readFile } from "node:fs/promises";
import type { Socket } from "node:net";
import tls from "node:tls";
import type { TlsFiles } from "./config.js";

const NODE_ORGANIZATIONAL_UNIT = "meridian-node";
const SERVER_AUTHENTICATION_OID = "1.3.6.1.5.5.7.3.1";

/** Returns the stream to use on a TCP socket to host. */
export type SocketWrapper = (socket: Socket, host: string) => Socket;

/** Reads files, and returns a function that adds TLS to a socket. */
export async function loadSocketWrapper(files: TlsFiles | undefined): Promise<SocketWrapper> {
  if (!files) return (socket) => socket;
  const [ca, cert, key] = await Promise.all([
    readFile(files.caFile),
    readFile(files.certFile),
    readFile(files.keyFile),
  ]);
  const secureContext = tls.createSecureContext({ ca, cert, key, minVersion: "TLSv1.3" });
  return (socket, host) => tls.connect({ socket, host, secureContext, checkServerIdentity: checkNodeCertificate });
}

/** Replaces the host name check. Node has already verified the chain. */
function checkNodeCertificate(host: string, certificate: tls.PeerCertificate): Error | undefined {
  const isNode =
    [certificate.subject.OU].flat().includes(NODE_ORGANIZATIONAL_UNIT) &&
    certificate.ext_key_usage?.includes(SERVER_AUTHENTICATION_OID);
  return isNode ? undefined : new Error(`the certificate of ${host} is not a node certificate`);
}
