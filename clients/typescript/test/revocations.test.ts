import assert from "node:assert/strict";
import { X509Certificate } from "node:crypto";
import { test } from "node:test";
import { rootCertificates, type DetailedPeerCertificate } from "node:tls";
import { findRevokedSerial } from "../src/revocations.js";

await test("a listed intermediate is revoked unless the CA file has it", () => {
  const [leafText = "", intermediateText = "", rootText = ""] = rootCertificates;
  const createLink = (text: string, serialNumber: string, issuerCertificate?: DetailedPeerCertificate) =>
    ({ raw: new X509Certificate(text).raw, serialNumber, issuerCertificate }) as DetailedPeerCertificate;
  const leaf = createLink(leafText, "1002", createLink(intermediateText, "1000", createLink(rootText, "01")));
  assert.equal(findRevokedSerial(new Set(["1000"]), leaf, rootText), "1000");
  assert.equal(findRevokedSerial(new Set(["1000"]), leaf, `${intermediateText}\r\n${rootText}`), undefined);
  const disabledText = intermediateText.replace(/^-----/gm, "#-----");
  assert.equal(findRevokedSerial(new Set(["1000"]), leaf, `${rootText}\n${disabledText}`), "1000");
  assert.equal(findRevokedSerial(new Set(["1002"]), leaf, intermediateText), "1002");
});
