"""TLS in memory buffers. The TLS of asyncio would hide the first byte by which a gateway shows that it is busy."""

import asyncio
import contextlib
import re
import ssl
from collections import defaultdict
from functools import partial
from pathlib import Path
from typing import Any

from meridian._link.revocations import (
    Revocations,
    find_revocation,
    list_verified_chain,
    parse_certificate,
    read_revocations,
)
from meridian._threads import start_thread
from meridian.config import TlsFiles

NODE_ORGANIZATIONAL_UNIT = "meridian-node"
MAX_RECORD_SIZE = 1 << 14
RELOAD_TIMEOUT = 1.0
"""Bounds the wait for files whose previous content can be used instead."""
CERTIFICATE_START = re.compile(r"(?:^|\A\ufeff|-\n\ufeff)-----BEGIN CERTIFICATE-----\s", re.MULTILINE)
"""OpenSSL accepts a byte order mark only at the start of a file, or directly after another block."""

_revoked_serials_by_path: defaultdict[Path, Revocations] = defaultdict(dict)
"""Every serial number that each revocation list has had since the process started."""


class Credentials:
    """The content of TlsFiles, and of the revocation list beside the CA file."""

    def __init__(self, files: TlsFiles) -> None:
        revocation_path = Path(files.ca_file).absolute().with_name("revoked.txt")
        self._revoked_serials = _revoked_serials_by_path[revocation_path]
        read_revocations(revocation_path, self._revoked_serials)
        self.context = _create_context()
        try:
            self._load_authorities(Path(files.ca_file))
            self._authorities = [parse_certificate(der) for der in self.context.get_ca_certs(binary_form=True)]
            self._exclude_revoked_authorities()
            _check_certificate_blocks(cert_path := Path(files.cert_file), cert_path.read_text("utf-8", "replace"))
            self.context.load_cert_chain(files.cert_file, files.key_file, password="")
        except OSError as error:
            raise OSError(f"load {files}: {error}") from error

    def _load_authorities(self, path: Path) -> None:
        text = path.read_text("utf-8", "replace")
        _check_certificate_blocks(path, unmarked_text := text.replace("\ufeff", ""))
        if unmarked_text == text:
            self.context.load_verify_locations(path)
        else:
            self.context.load_verify_locations(cadata=unmarked_text.encode("ascii", "replace").decode())

    def _exclude_revoked_authorities(self) -> None:
        """Leaves the trust set: the authorities less the revoked ones, and those that a revoked one has issued."""
        causes = {each: find_revocation([each], self._authorities, self._revoked_serials) for each in self._authorities}
        if not any(causes.values()):
            return
        if all(causes.values()):
            raise OSError(f"no authority is trusted: {causes[self._authorities[0]]}")
        self.context = _create_context()
        self.context.load_verify_locations(cadata=b"".join(each.der for each, cause in causes.items() if not cause))

    def check_certificate(self, connection: ssl.SSLObject) -> None:
        """Checks a gateway's certificate, whose chain and key usage OpenSSL has verified."""
        certificate: dict[str, Any] = connection.getpeercert() or {}
        serial = certificate["serialNumber"]
        if not any(("organizationalUnitName", NODE_ORGANIZATIONAL_UNIT) in name for name in certificate["subject"]):
            raise ssl.SSLCertVerificationError(1, f"certificate {serial} is not a node certificate")
        if cause := find_revocation(list_verified_chain(connection), self._authorities, self._revoked_serials):
            raise ssl.SSLCertVerificationError(1, cause)

    def recheck_certificate(self, connection: ssl.SSLObject) -> None:
        """Checks a gateway's certificate that was verified with earlier credentials."""
        self.check_certificate(connection)
        if list_verified_chain(connection)[-1] not in self._authorities:
            raise ssl.SSLCertVerificationError(1, "the CA file no longer has the gateway's authority")


def _create_context() -> ssl.SSLContext:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.check_hostname = False  # check_certificate replaces that check.
    context.verify_flags |= ssl.VERIFY_X509_PARTIAL_CHAIN  # Every authority of the file ends a chain, as in Go.
    return context


def _check_certificate_blocks(path: Path, text: str) -> None:
    """Rejects a certificate whose first line is damaged, which OpenSSL would skip."""
    if len(CERTIFICATE_START.findall(text)) < text.count("\n-----END CERTIFICATE-----"):
        raise OSError(f"{path} must contain complete PEM certificates, without byte order marks between them")


class CredentialsLoader:
    """Reads TlsFiles on a thread. While they are partly written or do not match, the previous ones stay in use."""

    def __init__(self, files: TlsFiles) -> None:
        self._files = files
        self._credentials: Credentials | None = None
        self._load: asyncio.Future[Credentials | BaseException] | None = None

    async def load_credentials(self) -> Credentials:
        """Raises OSError only if the files have never been valid."""
        if not self._load or self._load.done():
            self._load = start_thread("meridian-tls", partial(Credentials, self._files))
            self._load.add_done_callback(self._store_credentials)
        await asyncio.wait([load := self._load], timeout=RELOAD_TIMEOUT if self._credentials else None)
        if not self._credentials:
            raise OSError(str(load.result()))
        return self._credentials

    def _store_credentials(self, load: asyncio.Future[Credentials | BaseException]) -> None:
        if isinstance(outcome := load.result(), Credentials):
            self._credentials = outcome


class AgentAuthenticationError(ConnectionError):
    """TLS authentication has failed between a host agent and every gateway."""


def is_authentication_failure(error: BaseException) -> bool:
    """Returns whether either side has rejected the other's certificate."""
    is_alert = "ALERT" in str(getattr(error, "reason", ""))
    return is_alert or isinstance(error, ssl.SSLCertVerificationError | AgentAuthenticationError)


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
                self._credentials.check_certificate(self._state)
                self.is_established = True
            while self._input.pending and (record := self._state.read(MAX_RECORD_SIZE)):
                records.append(record)
        return b"".join(records)

    def recheck_certificate(self, credentials: Credentials) -> None:
        credentials.recheck_certificate(self._state)

    def encrypt(self, plaintext: bytes) -> None:
        self._state.write(plaintext)

    def take_output(self) -> bytes:
        return self._output.read()
