import pytest

import meridian
from meridian.testing import TestServer


@pytest.fixture(scope="session")
def server():
    with TestServer() as started:
        yield started


@pytest.fixture
def client(server):
    with meridian.Client.connect(server.config) as connected:
        yield connected


@pytest.fixture
def path(request):
    return f"test/{request.node.name}"
