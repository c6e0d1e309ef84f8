import { readFile } from "node:fs/promises";
import net from "node:net";
import tls from "node:tls";
import { parseEndpoint, type TlsFiles } from "./config.js";

const NODE_ORGANIZATIONAL_UNIT = "meridian-node";
const SERVER_AUTHENTICATION_OID = "1.3.6.1.5.5.7.3.1";

/** Reads files, and returns a function that starts to connect to an endpoint. */
export async function loadSocketFactory(files: TlsFiles | undefined): Promise<(endpoint: string) => net.Socket> {
  if (!files) return (endpoint) => net.connect(parseEndpoint(endpoint));
  const [ca, cert, key] = await Promise.all([
    readFile(files.caFile),
    readFile(files.certFile),
    readFile(files.keyFile),
  ]);
  const secureContext = tls.createSecureContext({ ca, cert, key, minVersion: "TLSv1.3" });
  return (endpoint) =>
    tls.connect({ ...parseEndpoint(endpoint), secureContext, checkServerIdentity: checkNodeCertificate });
}

/** Replaces the host name check. Node has already verified the chain. */
function checkNodeCertificate(host: string, certificate: tls.PeerCertificate): Error | undefined {
  const isNode =
    [certificate.subject.OU].flat().includes(NODE_ORGANIZATIONAL_UNIT) &&
    certificate.ext_key_usage?.includes(SERVER_AUTHENTICATION_OID);
  return isNode ? undefined : new Error(`the certificate of ${host} is not a node certificate`);
}
