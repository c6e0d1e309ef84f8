import { createPrivateKey, X509Certificate } from "node:crypto";
import type { Socket } from "node:net";
import path from "node:path";
import tls from "node:tls";
import type { TlsFiles } from "./config.js";
import { readTextFile } from "./files.js";
import { CERTIFICATE_BLOCK, checkChain, listTrustedAuthorities, readRevocations } from "./revocations.js";

const NODE_ORGANIZATIONAL_UNIT = "meridian-node";
const SERVER_AUTHENTICATION_OID = "1.3.6.1.5.5.7.3.1";

export interface SocketWrapper {
  /** Returns the stream to use on a TCP socket to host. */
  wrapSocket: (socket: Socket, host: string) => Socket;
  /** Returns why the gateway of a stream that any wrapper has returned is not trusted. */
  checkPeer: (stream: Socket) => Error | undefined;
}

/** Like the errors of OpenSSL's own checks, it has a code. */
class CertificateError extends Error {
  readonly code = "CERT_REJECTED";
}

/** Reads files, and returns what adds TLS to a socket. */
export async function loadSocketWrapper(files: TlsFiles | undefined): Promise<SocketWrapper> {
  if (!files) return { wrapSocket: (socket) => socket, checkPeer: () => undefined };
  const reads = [
    readRevocations(path.resolve(path.dirname(files.caFile), "revoked.txt")),
    readCertificates(files.caFile),
    readCertificates(files.certFile),
    readTextFile(files.keyFile),
  ] as const;
  await Promise.allSettled(reads); // The revocations apply even if another read fails, and the errors keep their order.
  const [revocations, caText, cert, key] = await Promise.all(reads);
  if (!new X509Certificate(cert).checkPrivateKey(createPrivateKey(key)))
    throw new Error(`${files.keyFile} is not the key of ${files.certFile}`);
  const authorities = (caText.match(CERTIFICATE_BLOCK) ?? []).map(
    (block) => new X509Certificate(`${block} CERTIFICATE-----`),
  );
  const ca = listTrustedAuthorities(authorities, revocations).map(String);
  // Every authority of the file ends a chain, as in Go. Before 20.18, Node ignores that option and requires a root.
  const secureContext = tls.createSecureContext({ ca, cert, key, minVersion: "TLSv1.3", allowPartialTrustChain: true });
  const checkServerIdentity = (host: string, certificate: tls.PeerCertificate) => {
    try {
      checkChain(certificate as tls.DetailedPeerCertificate, authorities, revocations);
    } catch (error) {
      return new CertificateError(`the certificate of ${host} is rejected: ${(error as Error).message}`);
    }
    return checkNodeCertificate(host, certificate);
  };
  return {
    // The default of rejectUnauthorized depends on NODE_TLS_REJECT_UNAUTHORIZED.
    wrapSocket: (socket, host) =>
      tls.connect({ socket, host, secureContext, checkServerIdentity, rejectUnauthorized: true }),
    checkPeer: (stream) =>
      stream instanceof tls.TLSSocket
        ? checkServerIdentity(stream.remoteAddress ?? "", stream.getPeerCertificate(true))
        : new CertificateError("the stream has no TLS"),
  };
}

/** Rejects an empty, truncated or damaged file, which Node would accept. */
async function readCertificates(file: string): Promise<string> {
  const text = (await readTextFile(file)).replaceAll("\uFEFF", "");
  const hasDamagedBlock = text.replace(CERTIFICATE_BLOCK, "").includes("\n-----END CERTIFICATE-----");
  if (hasDamagedBlock || text.lastIndexOf("-----END") <= text.lastIndexOf("-----BEGIN"))
    throw new Error(`${file} must contain complete PEM certificates`);
  return text;
}

/** Replaces the host name check. Node has already verified the chain. */
function checkNodeCertificate(host: string, certificate: tls.PeerCertificate): Error | undefined {
  const isNode =
    [certificate.subject.OU].flat().includes(NODE_ORGANIZATIONAL_UNIT) &&
    certificate.ext_key_usage?.includes(SERVER_AUTHENTICATION_OID);
  return isNode ? undefined : new CertificateError(`the certificate of ${host} is not a node certificate`);
}
