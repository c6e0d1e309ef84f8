"""The revocation list beside the CA file."""

import hashlib
import re
import ssl
from pathlib import Path

VERSION_TAG = 0xA0

Revocation = tuple[int, ...]
"""A serial number, and optionally the hash of the only issuer for which it is revoked."""


def read_revocations(path: Path, revocations: set[Revocation]) -> None:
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
            revocations.add(tuple(int(field, 16) for field in fields))
        elif fields[0]:
            invalid_line_numbers.append(line_number)
    if invalid_line_numbers:
        raise OSError(f"{path}: line {invalid_line_numbers[0]} must be a hexadecimal serial number")


def check_chain(connection: ssl.SSLObject, revocations: set[Revocation]) -> None:
    """Raises SSLCertVerificationError if the peer has sent a revoked certificate."""
    # The method is public only from Python 3.13 on.
    for certificate in vars(connection)["_sslobj"].get_unverified_chain():
        signed_part = _split_sequence(ssl.PEM_cert_to_DER_cert(certificate.public_bytes()))[0]
        number, _, issuer, *_ = (field for field in _split_sequence(signed_part) if field[0] != VERSION_TAG)
        serial = int.from_bytes(number[_locate_content(number)])
        if (serial,) in revocations or (serial, int.from_bytes(hashlib.sha256(issuer).digest()[:8])) in revocations:
            raise ssl.SSLCertVerificationError(1, f"certificate {serial:X} is revoked")


def _split_sequence(element: bytes) -> list[bytes]:
    """Returns the elements of a DER sequence that OpenSSL has parsed."""
    content, elements = element[_locate_content(element)], []
    while content:
        size = _locate_content(content).stop
        elements.append(content[:size])
        content = content[size:]
    return elements


def _locate_content(element: bytes) -> slice:
    start = 2 + max(element[1] - 0x80, 0)
    return slice(start, start + (int.from_bytes(element[2:start]) if start > 2 else element[1]))
