import pytest

import meridian
from meridian._link.revocations import Revocations, read_revocations
from meridian.testing import TestServer


@pytest.mark.parametrize("endpoints", [[], "127.0.0.1:7401", ["127.0.0.1"], ["127.0.0.1:65536"], ["::1:7401"]])
def test_malformed_endpoints_are_rejected(endpoints):
    with pytest.raises(meridian.InvalidArgumentError, match="endpoint"):
        meridian.Config(endpoints)


def test_incomplete_tls_variables_are_rejected(server, monkeypatch):
    monkeypatch.setenv("MERIDIAN_ENDPOINTS", server.config.endpoints[0])
    monkeypatch.setenv("MERIDIAN_CA_FILE", "ca.pem")
    monkeypatch.setenv("MERIDIAN_KEY_FILE", "")
    with pytest.raises(meridian.InvalidArgumentError, match="must be set together"):
        meridian.Client.connect()


def test_missing_file_is_named(server, tmp_path):
    missing = tmp_path / "missing.pem"
    with pytest.raises(meridian.UnavailableError, match=missing.name):
        meridian.Client.connect(meridian.Config(server.config.endpoints, meridian.TlsFiles(missing, missing, missing)))


def test_revocation_list_reads_as_an_editor_saves_it(tmp_path):
    file = tmp_path / "revoked.txt"
    file.write_text("\ufeff0A:ff # old node\r\n\r\n1b\r\n", encoding="utf-8")
    serials: Revocations = {}
    read_revocations(file, serials)
    assert set(serials) == {(0xAFF,), (0x1B,)}
    file.write_text("1b\nnode-1\n2c\n")
    with pytest.raises(OSError, match="line 2"):
        read_revocations(file, serials)
    assert set(serials) == {(0xAFF,), (0x1B,), (0x2C,)}


def test_server_that_cannot_start_is_reported():
    with pytest.raises(RuntimeError, match="has not started"):
        TestServer("INVALID")
