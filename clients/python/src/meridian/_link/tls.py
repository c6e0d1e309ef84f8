"""TLS in memory buffers. The TLS of asyncio would hide the first byte by which a gateway shows that it is busy."""

import contextlib
import re
import ssl
from pathlib import Path
from typing import Any

from meridian.config import TlsFiles

NODE_ORGANIZATIONAL_UNIT = "meridian-node"
MAX_RECORD_SIZE = 1 << 14


class Credentials:
    """The content of TlsFiles, and of the revocation list beside the CA file."""

    def __init__(self, files: TlsFiles) -> None:
        self.context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        self.context.minimum_version = ssl.TLSVersion.TLSv1_3
        self.context.check_hostname = False  # check_certificate replaces that check.
        try:
            self.context.load_verify_locations(files.ca_file)
            self.context.load_cert_chain(files.cert_file, files.key_file, password="")
        except OSError as error:
            raise OSError(f"load {files}: {error}") from error
        self._revoked_serials = read_revoked_serials(Path(files.ca_file).with_name("revoked.txt"))

    def check_certificate(self, certificate: dict[str, Any]) -> None:
        """Checks a gateway's certificate, whose chain and key usage OpenSSL has verified."""
        serial = certificate["serialNumber"]
        if not any(("organizationalUnitName", NODE_ORGANIZATIONAL_UNIT) in name for name in certificate["subject"]):
            raise ssl.SSLCertVerificationError(1, f"certificate {serial} is not a node certificate")
        if int(serial, 16) in self._revoked_serials:
            raise ssl.SSLCertVerificationError(1, f"certificate {serial} is revoked")


def read_revoked_serials(path: Path) -> set[int]:
    """Reads a list that need not exist: a hexadecimal serial number on each line, and comments after "#"."""
    try:
        lines = path.read_text(encoding="utf-8-sig", errors="replace").splitlines()
    except FileNotFoundError:
        return set()
    serials = set()
    for line_number, line in enumerate(lines, 1):
        if digits := re.sub("#.*|:", "", line).strip():
            if not re.fullmatch("[0-9a-fA-F]+", digits):
                raise OSError(f"{path}: line {line_number} must be a hexadecimal serial number")
            serials.add(int(digits, 16))
    return serials


def is_authentication_failure(error: BaseException) -> bool:
    """Returns whether either side has rejected the other's certificate."""
    return isinstance(error, ssl.SSLCertVerificationError) or "ALERT" in str(getattr(error, "reason", ""))


class TlsSession:
    """The client's side of one TLS connection. After each call, send take_output to the gateway."""

    def __init__(self, credentials: Credentials) -> None:
        self.is_established = False
        self._credentials = credentials
        self._input, self._output = ssl.MemoryBIO(), ssl.MemoryBIO()
        self._state = credentials.context.wrap_bio(self._input, self._output)

    def decrypt(self, ciphertext: bytes) -> bytes:
        """Continues the handshake, and returns the plaintext that ciphertext completes."""
        self._input.write(ciphertext)
        records = []
        with contextlib.suppress(ssl.SSLWantReadError):
            if not self.is_established:
                self._state.do_handshake()
                self._credentials.check_certificate(self._state.getpeercert() or {})
                self.is_established = True
            while self._input.pending and (record := self._state.read(MAX_RECORD_SIZE)):
                records.append(record)
        return b"".join(records)

    def encrypt(self, plaintext: bytes) -> None:
        self._state.write(plaintext)

    def take_output(self) -> bytes:
        return self._output.read()
