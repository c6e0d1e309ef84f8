import { createHash, X509Certificate } from "node:crypto";
import type { DetailedPeerCertificate } from "node:tls";
import { readTextFile } from "./files.js";

const VERSION_TAG = 0xa0;
export const CERTIFICATE_BLOCK = /^-----BEGIN CERTIFICATE-----\s[\sA-Za-z0-9+/=]+-----END/gm;

/** The keys are results of formatRevocation. A value names the line and the file that had it. */
export type Revocations = Map<string, string>;

/** Every revocation that each list has had since the process started. */
const revocationsByFile = new Map<string, Revocations>();

/**
 * Reads a revocation list, which need not exist: a hexadecimal serial number on each line, and comments after "#". It
 * adds every valid line to the map that earlier calls returned, even if it throws for another.
 */
export async function readRevocations(file: string): Promise<Revocations> {
  const revocations = revocationsByFile.get(file) ?? new Map<string, string>();
  revocationsByFile.set(file, revocations);
  const text = await readTextFile(file).catch((error: unknown) => {
    if (["ENOENT", "ENOTDIR"].includes((error as NodeJS.ErrnoException).code ?? "")) return "";
    throw error;
  });
  let invalidLineNumber: number | undefined;
  for (const [index, line] of text.replaceAll(":", "").split("\n").entries()) {
    const issuerHashes = /#.*? issuer-hash=(.*)/.exec(line)?.slice(1) ?? [];
    const fields = [line.replace(/#.*/, ""), ...issuerHashes].map((field) => field.trim());
    if (fields.every((field) => /^[0-9a-f]+$/i.test(field)))
      revocations.set(formatRevocation(fields), `line ${index + 1} of ${file}`);
    else if (fields[0]) invalidLineNumber ??= index + 1;
  }
  if (invalidLineNumber) throw new Error(`${file}: line ${invalidLineNumber} must be a hexadecimal serial number`);
  return revocations;
}

/**
 * Returns the trust set: authorities, less the revoked ones and those that a revoked one has issued. It throws if that
 * is empty.
 */
export function listTrustedAuthorities(authorities: X509Certificate[], revocations: Revocations): X509Certificate[] {
  const issuers = authorities.filter((authority) => !isCrossSignedCopy(authority, authorities));
  const causes = authorities.map((authority) => {
    const lineage = new Set([authority]);
    for (const member of lineage) for (const other of issuers) if (isIssuedBy(member, other)) lineage.add(other);
    return [...lineage].map((member) => describeRevocation(member, revocations)).find(Boolean);
  });
  if (causes.every(Boolean)) throw new Error(`no authority is trusted: ${causes[0] ?? "the CA file has none"}`);
  return authorities.filter((_, index) => !causes[index]);
}

/**
 * Throws unless unrevoked certificates lead from leaf to the trust set. Node does not expose the chain that OpenSSL
 * has verified, and links the presented certificates only by their names, so each link is verified again.
 */
export function checkChain(
  leaf: DetailedPeerCertificate,
  authorities: X509Certificate[],
  revocations: Revocations,
): void {
  const trusted = listTrustedAuthorities(authorities, revocations);
  const links = new Set([leaf]);
  let previous: X509Certificate | undefined;
  for (const link of links) {
    const certificate = new X509Certificate(link.raw);
    const revocation = describeRevocation(certificate, revocations);
    if (revocation) throw new Error(revocation);
    if (previous && !(certificate.ca && isCurrent(certificate) && isIssuedBy(previous, certificate))) break;
    if (trusted.some((authority) => authority.raw.equals(link.raw) || isIssuedBy(certificate, authority))) return;
    previous = certificate;
    const issuer = link.issuerCertificate as DetailedPeerCertificate | undefined;
    if (issuer) links.add(issuer);
  }
  throw new Error("the presented certificates lead to no trusted authority");
}

/** What the key of a root's copy has signed leads to that root, also without the copy. */
function isCrossSignedCopy(certificate: X509Certificate, authorities: X509Certificate[]): boolean {
  if (isIssuedBy(certificate, certificate)) return false;
  return authorities.some((root) => isIssuedBy(root, certificate) && isIssuedBy(root, root));
}

function isIssuedBy(certificate: X509Certificate, issuer: X509Certificate): boolean {
  return certificate.checkIssued(issuer) && certificate.verify(issuer.publicKey);
}

function isCurrent({ validFrom, validTo }: X509Certificate): boolean {
  return Date.parse(validFrom) <= Date.now() && Date.now() <= Date.parse(validTo);
}

function describeRevocation({ raw, serialNumber }: X509Certificate, revocations: Revocations): string | undefined {
  const source =
    revocations.get(formatRevocation([serialNumber])) ??
    revocations.get(formatRevocation([serialNumber, hashIssuer(raw)]));
  return source && `certificate ${serialNumber} is revoked in ${source}`;
}

/** fields has a hexadecimal serial number, and optionally the hash of the only issuer for which it is revoked. */
function formatRevocation(fields: string[]): string {
  return fields.map((field) => field.replace(/^0+/, "").toUpperCase()).join("/");
}

function hashIssuer(certificate: Buffer): string {
  const fields = splitSequence(certificate).slice(0, 1).flatMap(splitSequence);
  const [, , issuer = ""] = fields.filter((field) => field[0] !== VERSION_TAG);
  return createHash("sha256").update(issuer).digest().toString("hex", 0, 8);
}

/** Returns the elements of a DER sequence that OpenSSL has parsed. */
function splitSequence(sequence: Buffer): Buffer[] {
  const elements = [];
  for (let content = sequence.subarray(...locateContent(sequence)); content.length > 0;) {
    const [, end] = locateContent(content);
    elements.push(content.subarray(0, end));
    content = content.subarray(end);
  }
  return elements;
}

function locateContent(element: Buffer): [start: number, end: number] {
  const lengthByte = element[1] ?? 0;
  const start = 2 + Math.max(lengthByte - 0x80, 0);
  const length = start > 2 ? element.subarray(2, start).reduce((sum, byte) => sum * 256 + byte, 0) : lengthByte;
  return [start, start + length];
}
