from contextlib import ExitStack

import pytest

from devnet import start_devnet
from proxy import start_proxy


@pytest.fixture(autouse=True)
def isolate_trust_files(monkeypatch, tmp_path):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path))


@pytest.fixture(scope="module")
def devnet():
    with start_devnet("--participants", 8, "--block-interval-ms", 200) as running_devnet:
        yield running_devnet


@pytest.fixture
def create_client(devnet):
    with ExitStack() as stack:
        yield lambda name, **options: stack.enter_context(devnet.create_client(name, **options))


@pytest.fixture
def proxy(devnet):
    with start_proxy(devnet) as running_proxy:
        yield running_proxy
