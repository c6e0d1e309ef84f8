"""The authorities that a CA file can have."""

import contextlib
import os
import shutil
import ssl
import subprocess
from pathlib import Path

import pytest

from meridian._link.tls import Credentials, TlsSession
from meridian.config import TlsFiles

OPENSSL_CONFIG = """
[req]
distinguished_name = subject
[subject]
[authority]
basicConstraints = critical, CA:true
keyUsage = keyCertSign
[node]
extendedKeyUsage = serverAuth, clientAuth
"""


def issue_certificate(directory: Path, name: str, extensions: str, issuer: str | None = None) -> None:
    command = "openssl req -x509 -config openssl.cnf -newkey ed25519 -nodes"
    command += f" -subj /OU=meridian-node/CN={name} -extensions {extensions} -keyout {name}.key -out {name}.crt"
    if issuer:
        command += f" -CA {issuer}.crt -CAkey {issuer}.key"
    subprocess.run(command.split(), cwd=directory, check=True)


@pytest.mark.skipif(not shutil.which("openssl") and os.getenv("CI") != "true", reason="openssl is not installed")
@pytest.mark.parametrize("authority", ["root", "intermediate"])
def test_ca_file_needs_only_one_authority_of_the_chain(tmp_path, authority):
    (tmp_path / "openssl.cnf").write_text(OPENSSL_CONFIG)
    issue_certificate(tmp_path, "root", "authority")
    issue_certificate(tmp_path, "intermediate", "authority", issuer="root")
    issue_certificate(tmp_path, "node", "node", issuer="intermediate")
    chain_path, key_path = tmp_path / "chain.crt", tmp_path / "node.key"
    chain_path.write_text((tmp_path / "node.crt").read_text() + (tmp_path / "intermediate.crt").read_text())
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(chain_path, key_path)
    gateway_input, gateway_output = ssl.MemoryBIO(), ssl.MemoryBIO()
    gateway = context.wrap_bio(gateway_input, gateway_output, server_side=True)
    files = TlsFiles(ca_file=str(tmp_path / f"{authority}.crt"), cert_file=str(chain_path), key_file=str(key_path))
    session = TlsSession(Credentials(files))
    for _ in range(3):  # The hello, a possible retry of it, and the end of the handshake.
        session.decrypt(gateway_output.read())
        gateway_input.write(session.take_output())
        with contextlib.suppress(ssl.SSLWantReadError):
            gateway.do_handshake()
    assert session.is_established
