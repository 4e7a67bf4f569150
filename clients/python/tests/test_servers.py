"""A WSGI application with a client, under gunicorn and uWSGI."""

import os
import signal
import socket
import subprocess
import sys
import uuid
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

import httpx
import pytest

GUNICORN = ["gunicorn", "--bind", "fd://{descriptor}", "wsgi_application"]
# `--need-app` only ends a server whose application cannot load.
UWSGI = ["pyuwsgi", "--http-socket", "fd://{descriptor}", "--module", "wsgi_application", "--need-app"]


@contextmanager
def start_server(devnet, home_directory, program, *arguments):
    """Yields a function that requests its paths concurrently, and returns the responses."""
    with socket.create_server(("127.0.0.1", 0)) as listener:
        url = f"http://127.0.0.1:{listener.getsockname()[1]}/"
        process = subprocess.Popen(
            [Path(sys.executable).with_name(program), *(it.format(descriptor=listener.fileno()) for it in arguments)],
            cwd=Path(__file__).parent,
            env=os.environ | {"DEVNET_DIRECTORY": str(devnet.directory), "HOME": str(home_directory)},
            pass_fds=[listener.fileno()],
            start_new_session=True,
        )

    def request_paths(paths):
        http = httpx.Client(base_url=url, trust_env=False, timeout=60, headers={"Connection": "close"})
        with http, ThreadPoolExecutor(len(paths)) as executor:
            return [response.raise_for_status().text for response in executor.map(http.post, paths)]

    try:
        yield request_paths
    finally:
        os.killpg(process.pid, signal.SIGKILL)
        process.wait()


@pytest.mark.parametrize("options", [[], ["--preload"]], ids=str)
def test_one_gevent_worker_serves_requests_that_wait_for_each_other(devnet, tmp_path, options):
    """No trade settles unless the worker serves one party's request while the other's waits."""
    trade_ids = [uuid.uuid4().hex for _ in range(20)]
    paths = [f"{name}/{trade_id}" for name in ("utility-000", "utility-001") for trade_id in trade_ids]
    with start_server(devnet, tmp_path, *GUNICORN, "--worker-class", "gevent", *options) as request_paths:
        assert request_paths([*paths, f"exchange/{uuid.uuid4().hex}"]) == ["settled"] * 41


@pytest.mark.parametrize(
    "command",
    [
        UWSGI,
        [*UWSGI, "--master", "--processes", "2"],
        [*GUNICORN, "--preload", "--workers", "2"],
    ],
    ids=["uWSGI", "uWSGI with workers", "gunicorn"],
)
def test_worker_settles_trades(devnet, tmp_path, command):
    """uWSGI forks its workers without running Python's fork handlers."""
    with start_server(devnet, tmp_path, *command) as request_paths:
        assert request_paths([f"exchange/{uuid.uuid4().hex}" for _ in range(4)]) == ["settled"] * 4
