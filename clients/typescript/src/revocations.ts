import { createHash } from "node:crypto";
import { readFileSync, statSync } from "node:fs";
import type { DetailedPeerCertificate } from "node:tls";

const VERSION_TAG = 0xa0;
export const CERTIFICATE_BLOCK = /^-----BEGIN CERTIFICATE-----\s[\sA-Za-z0-9+/=]+-----END/gm;

/** Every revocation that each list has had since the process started, as a result of formatRevocation. */
const revocationsByFile = new Map<string, Set<string>>();

/**
 * Reads a revocation list, which need not exist: a hexadecimal serial number on each line, and comments after "#". It
 * adds every valid line to the set that earlier calls returned, even if it throws for another.
 */
export function readRevocations(file: string): Set<string> {
  const revocations = revocationsByFile.get(file) ?? new Set();
  revocationsByFile.set(file, revocations);
  const text = statSync(file, { throwIfNoEntry: false }) ? readFileSync(file, "utf8") : "";
  let invalidLineNumber: number | undefined;
  for (const [index, line] of text.replaceAll(":", "").split("\n").entries()) {
    const issuerHashes = /#.*? issuer-hash=(.*)/.exec(line)?.slice(1) ?? [];
    const fields = [line.replace(/#.*/, ""), ...issuerHashes].map((field) => field.trim());
    if (fields.every((field) => /^[0-9a-f]+$/i.test(field))) revocations.add(formatRevocation(fields));
    else if (fields[0]) invalidLineNumber ??= index + 1;
  }
  if (invalidLineNumber) throw new Error(`${file}: line ${invalidLineNumber} must be a hexadecimal serial number`);
  return revocations;
}

/**
 * Returns the serial number of leaf, or of one of its intermediate authorities, if that is revoked. The chain ends
 * before an authority in caText, which is the content of the CA file.
 */
export function findRevokedSerial(
  revocations: Set<string>,
  leaf: DetailedPeerCertificate,
  caText: string,
): string | undefined {
  const chain = new Set([leaf]);
  const trusted = (caText.match(CERTIFICATE_BLOCK) ?? []).map((block) => block.replace(/-----[A-Z ]+(-----)?|\s/g, ""));
  for (const { raw, serialNumber, issuerCertificate } of chain) {
    const matches = [[serialNumber], [serialNumber, hashIssuer(raw)]];
    if (matches.some((fields) => revocations.has(formatRevocation(fields)))) return serialNumber;
    const issuer = issuerCertificate as DetailedPeerCertificate | undefined;
    if (!issuer || issuer.issuerCertificate === issuer) continue;
    if (!trusted.includes(issuer.raw.toString("base64"))) chain.add(issuer);
  }
  return undefined;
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
