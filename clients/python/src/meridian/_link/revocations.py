"""The revocation list beside the CA file, and the trust set that it leaves."""

import hashlib
import re
import ssl
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

VERSION_TAG, EXTENSIONS_TAG, KEY_ID_TAG = 0xA0, 0xA3, 0x80
SUBJECT_KEY_ID_OID, AUTHORITY_KEY_ID_OID = b"\x06\x03\x55\x1d\x0e", b"\x06\x03\x55\x1d\x23"

Revocation = tuple[int, ...]
"""A serial number, and optionally the hash of the only issuer for which it is revoked."""
Revocations = dict[Revocation, str]
"""The value names the line and the file that had the key."""


def read_revocations(path: Path, revocations: Revocations) -> None:
    """Reads a list that need not exist: a hexadecimal serial number on each line, and comments after "#".

    It adds every valid line to revocations, even if it raises OSError for another.
    """
    try:
        lines = path.read_text(encoding="utf-8", errors="replace").replace("\ufeff", "").splitlines()
    except FileNotFoundError:
        return
    invalid_line_numbers = []
    for line_number, line in enumerate(lines, 1):
        serial, _, comment = line.replace(":", "").partition("#")
        fields = [field.strip() for field in (serial, *comment.split(" issuer-hash=", 1)[1:])]
        if all(re.fullmatch("[0-9a-fA-F]+", field) for field in fields):
            revocations[tuple(int(field, 16) for field in fields)] = f"line {line_number} of {path}"
        elif fields[0]:
            invalid_line_numbers.append(line_number)
    if invalid_line_numbers:
        raise OSError(f"{path}: line {invalid_line_numbers[0]} must be a hexadecimal serial number")


@dataclass(frozen=True)
class Certificate:
    """The fields of a certificate that revocation depends on. An absent key ID is empty."""

    der: bytes
    serial: int
    issuer: bytes
    subject: bytes
    issuer_key_id: bytes
    subject_key_id: bytes

    def is_issued_by(self, other: "Certificate") -> bool:
        """Matches as OpenSSL does when it builds a chain. The standard library cannot check a signature."""
        key_ids = {self.issuer_key_id, other.subject_key_id} - {b""}
        return self.issuer == other.subject and len(key_ids) < 2

    def is_cross_signed_copy(self, authorities: Sequence["Certificate"]) -> bool:
        """What the key of a root's copy has signed leads to that root, also without the copy."""
        roots = (each for each in authorities if each.is_issued_by(each))
        return not self.is_issued_by(self) and any(root.is_issued_by(self) for root in roots)

    def describe_revocation(self, revocations: Revocations) -> str | None:
        issuer_hash = int.from_bytes(hashlib.sha256(self.issuer).digest()[:8])
        source = revocations.get((self.serial,)) or revocations.get((self.serial, issuer_hash))
        return source and f"certificate {self.serial:X} is revoked in {source}"


def parse_certificate(der: bytes) -> Certificate:
    """der must be a certificate that OpenSSL has parsed."""
    fields = [field for field in _split_sequence(_split_sequence(der)[0]) if field[0] != VERSION_TAG]
    number, _, issuer, _, subject, *_ = fields
    extensions = _split_sequence(_get_content(fields[-1])) if fields[-1][0] == EXTENSIONS_TAG else []
    values = {parts[0]: _get_content(parts[-1]) for parts in map(_split_sequence, extensions)}
    issuer_ids = _split_sequence(values[AUTHORITY_KEY_ID_OID]) if AUTHORITY_KEY_ID_OID in values else []
    issuer_key_id = b"".join(_get_content(part) for part in issuer_ids if part[0] == KEY_ID_TAG)
    subject_key_id = _get_content(values[SUBJECT_KEY_ID_OID]) if SUBJECT_KEY_ID_OID in values else b""
    return Certificate(der, int.from_bytes(_get_content(number)), issuer, subject, issuer_key_id, subject_key_id)


def find_revocation(chain: Sequence[Certificate], authorities: Sequence[Certificate], revocations: Revocations) -> str:
    """Describes a revoked certificate in chain, or among the issuers of its last one in authorities. "" means none."""
    lineage = [chain[-1]]
    for certificate in lineage:
        issuers = [other for other in authorities if other not in lineage and certificate.is_issued_by(other)]
        lineage += [issuer for issuer in issuers if not issuer.is_cross_signed_copy(authorities)]
    return next(filter(None, (each.describe_revocation(revocations) for each in [*chain, *lineage])), "")


def list_verified_chain(connection: ssl.SSLObject) -> list[Certificate]:
    # The method is public only from Python 3.13 on.
    chain = vars(connection)["_sslobj"].get_verified_chain()
    return [parse_certificate(ssl.PEM_cert_to_DER_cert(certificate.public_bytes())) for certificate in chain]


def _get_content(element: bytes) -> bytes:
    return element[_locate_content(element)]


def _split_sequence(element: bytes) -> list[bytes]:
    """Returns the elements of a DER sequence that OpenSSL has parsed."""
    content, elements = _get_content(element), []
    while content:
        size = _locate_content(content).stop
        elements.append(content[:size])
        content = content[size:]
    return elements


def _locate_content(element: bytes) -> slice:
    start = 2 + max(element[1] - 0x80, 0)
    return slice(start, start + (int.from_bytes(element[2:start]) if start > 2 else element[1]))
