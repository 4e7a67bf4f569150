"""The programs of `test_processes.py`. Usage: process_cases.py FUNCTION DEVNET_DIRECTORY"""

import asyncio
import atexit
import fcntl
import gc
import itertools
import json
import logging
import multiprocessing
import os
import pickle
import resource
import shutil
import signal
import socket
import sys
import tempfile
import threading
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import ExitStack, closing, contextmanager, suppress
from functools import partial
from pathlib import Path

import daemon

import hinterland
from devnet import Devnet, create_trade, run_command
from hinterland import AsyncClient, Chain, Client, InvalidTradeError, UnavailableError, verify_receipt
from test_vectors import GENESIS, RECEIPTS


def settle_trade(client, trade):
    [resolution] = client.submit([trade]).wait_until_resolved()
    assert (resolution.outcome, resolution.result.trade) == ("settled", trade)
    return resolution


def wait_for_failure(call):
    try:
        call()
    except UnavailableError as error:
        return str(error)
    raise AssertionError("the call has returned")


def share_client_between_threads(devnet):
    with devnet.create_client("exchange") as client, ThreadPoolExecutor(16) as executor:
        trades = [create_trade(buyer="utility-002") for _ in range(16)]
        with devnet.create_client("utility-002") as buyer:
            submission = buyer.submit(trades)
            waits = [executor.submit(submission.wait_until_resolved) for _ in range(8)]
            list(executor.map(partial(settle_trade, client), trades))
            assert {item.outcome for wait in waits for item in wait.result()} == {"settled"}


def close_during_calls(devnet):
    with ThreadPoolExecutor() as executor:
        with devnet.create_client("utility-000") as client:
            settled = client.submit([])
            pending = client.submit([create_trade()])
            wait = executor.submit(wait_for_failure, lambda: pending.wait_until_resolved(float("inf")))
            time.sleep(0.2)
        assert "closed" in wait.result()
    assert (settled.wait_until_resolved(), pending.wait_until_executed()[0].outcome) == ([], "pending")
    height = client.verified_height
    assert 0 < height <= client.get_account().height


def drop_clients(devnet):
    def count_resources():
        return len(os.listdir("/proc/self/fd")), len(os.listdir("/proc/self/task"))

    devnet.create_client("exchange").get_account()
    max_counts = count_resources()
    for _ in range(10):
        devnet.create_client("exchange").submit([create_trade()], timeout_s=0)
    gc.collect()
    while any(count > max_count for count, max_count in zip(count_resources(), max_counts, strict=True)):
        time.sleep(0.01)


def share_low_descriptor_limit(devnet):
    """A client needs 3 descriptors. The limit is too low for each to also keep connections to 3 or 4 validators."""
    client_count, descriptor_limit = 40, 270
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    with ExitStack() as stack:
        clients = [stack.enter_context(devnet.create_client("exchange")) for _ in range(client_count)]
        for client in clients:
            assert client.get_account().participant == "exchange"
        settle_trade(clients[-1], create_trade())


def start_more_calls_than_descriptors(devnet):
    """Each notifier stands for a call that waits on another thread or greenlet."""
    resource.setrlimit(resource.RLIMIT_NOFILE, (128, 128))
    with ExitStack() as stack:
        for _ in range(200):
            stack.enter_context(closing(hinterland._native.Notifier()))
        settle_trade(stack.enter_context(devnet.create_client("exchange")), create_trade())


def reuse_descriptors_after_close(devnet):
    """The application's files get the descriptors of a closed client, whose requests a paused node then answers."""
    with ExitStack() as stack:
        with devnet.pause_nodes("validator-3"):
            with devnet.create_client("exchange") as client:
                settle_trade(client, create_trade())
                client.synchronize_height()
                descriptor_count = len(os.listdir("/proc/self/fd"))
            files = [stack.enter_context(tempfile.TemporaryFile(buffering=0)) for _ in range(descriptor_count)]
            for file in files:
                os.pwrite(file.fileno(), b"receipts", 0)
        with devnet.create_client("exchange") as client:
            settle_trade(client, create_trade())
        assert {(file.tell(), file.read()) for file in files} == {(0, b"receipts")}


def fork_busy_client(devnet):
    """The parent's threads keep reading, so they hold locks and write the trust file at the time of a fork."""
    endpoints = {name: url.replace("127.0.0.1", "localhost") for name, url in devnet.list_node_urls().items()}
    client = devnet.create_client("exchange", endpoints=endpoints)
    settle_trade(client, create_trade())
    is_done = threading.Event()

    def read_continuously():
        while not is_done.is_set():
            assert client.get_account().participant == "exchange"

    def use_inherited_client():
        with client:
            settle_trade(client, create_trade())

    with devnet.create_client("utility-000") as buyer, ThreadPoolExecutor() as executor:
        pending = buyer.submit([trade := create_trade()])

        def use_inherited_submission():
            assert pending.get_resolutions()[0].outcome == "pending"
            assert "forked" in wait_for_failure(pending.wait_until_resolved)
            buyer.close()

        reads = executor.submit(read_continuously)
        targets = [use_inherited_client] * 8 + [use_inherited_submission]
        processes = [multiprocessing.get_context("fork").Process(target=target) for target in targets]
        for process in processes:
            process.start()
        for process in processes:
            process.join()
        is_done.set()
        reads.result()
        assert [process.exitcode for process in processes] == [0] * len(processes)
        settle_trade(client, trade)
        assert pending.wait_until_resolved()[0].outcome == "settled"


def exit_forked_interpreter(devnet):
    """Unlike a `multiprocessing` worker, this child finalizes the interpreter, which drops the inherited client."""
    client = devnet.create_client("exchange")
    settle_trade(client, create_trade())
    if (process_id := os.fork()) == 0:
        return
    assert os.waitpid(process_id, 0)[1] == 0
    settle_trade(client, create_trade())


def use_process_pools(devnet):
    chain = devnet.load_chain()
    with Client(chain, devnet.load_signer("exchange")) as client:
        settle_trade(client, create_trade())
        for method in ("fork", "forkserver", "spawn"):
            with ProcessPoolExecutor(2, multiprocessing.get_context(method)) as executor:
                results = [
                    it.result for it in executor.map(settle_trade, [client] * 2, [create_trade(), create_trade()])
                ]
                receipts = [result.create_receipt() for result in results]
                assert list(executor.map(verify_receipt, [chain] * 2, receipts)) == results
                assert executor.submit(client.get_account).result().height >= results[0].height
                error = executor.submit(client.submit, [create_trade(), create_trade(zone="absent")]).exception()
                assert (type(error), error.index) == (InvalidTradeError, 1)
                assert "get_resolutions" in str(executor.submit(client.submit, []).exception())


def run_daemon(devnet):
    """The daemon closes the inherited descriptors, and its own sockets get their numbers."""
    with devnet.create_client("exchange") as client:
        client.get_account()
    buyer = devnet.create_client("utility-000")
    submission = buyer.submit([create_trade()])
    watcher = buyer.watch_open_items()
    next(watcher)
    max_descriptor = max(map(int, os.listdir("/proc/self/fd")))
    with daemon.DaemonContext(detach_process=True, stdout=sys.stdout, stderr=sys.stderr):
        pairs = [socket.socketpair() for _ in range(max_descriptor)]
        sockets = list(itertools.chain(*pairs))
        del buyer, submission, watcher
        gc.collect()
        with client:
            client.get_account()
            for sender in sockets:
                sender.send(b"message")
            settle_trade(client, create_trade())
        assert {receiver.recv(100, socket.MSG_DONTWAIT) for receiver in sockets} == {b"message"}
        print("settled")


def detach_during_trust_write(devnet):
    """The parent exits while it holds the lock of the trust file, which the child inherits."""
    os.environ["XDG_STATE_HOME"] = tempfile.mkdtemp(dir=devnet.directory)
    genesis_file = shutil.copy(devnet.directory / "genesis.json", os.environ["XDG_STATE_HOME"])
    chain = Chain.load(genesis_file)
    chain.trust_file.parent.mkdir(parents=True)
    # The writer blocks when it opens its temporary file.
    os.mkfifo(fifo_path := f"{chain.trust_file}.tmp")
    client = Client(chain, devnet.load_signer("exchange"))
    client.get_account()
    while not is_file_locked(f"{chain.trust_file}.lock"):
        time.sleep(0.01)
    read_descriptor, write_descriptor = os.pipe()
    if os.fork():
        os._exit(0)
    os.close(write_descriptor)
    # The pipe ends with the parent.
    os.read(read_descriptor, 1)
    assert is_file_locked(f"{chain.trust_file}.lock")
    os.unlink(fifo_path)
    certificate_file = Path(genesis_file).with_name("certificate.json")
    certificate_file.write_text('{"epoch_proofs": []}')
    run_command("trust", "import", "--genesis", genesis_file, certificate_file)
    with client:
        result = settle_trade(client, create_trade()).result
    assert json.loads(chain.trust_file.read_text())["latest_block"]["height"] >= result.height
    print(result.outcome)


def is_file_locked(path):
    with open(path, "a") as file:
        try:
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            return True
    return False


def fork_during_wait(devnet):
    """A fork in a signal handler, or in another greenlet, continues the wait in both processes."""
    parent_id = os.getpid()

    def fork_and_withdraw(*_):
        if child_id := os.fork():
            assert os.waitpid(child_id, 0)[1] == 0
            client.withdraw([trade])

    with devnet.create_client("utility-000") as client:
        submission = client.submit([trade := create_trade()])
        signal.signal(signal.SIGALRM, fork_and_withdraw)
        signal.setitimer(signal.ITIMER_REAL, 0.2)
        try:
            outcome = submission.wait_until_resolved()[0].outcome
        except UnavailableError as error:
            outcome = str(error)
        assert ("withdrawn" if os.getpid() == parent_id else "forked") in outcome


def call_from_every_line(devnet):
    """A signal handler may run between any two lines of a call. A trace function stands for it."""
    client = devnet.create_client("exchange")
    visited_lines = set()

    def call_client(frame, event, _):
        if not frame.f_code.co_filename.startswith(os.path.dirname(hinterland.__file__)):
            return None
        if (line := (frame.f_code, frame.f_lineno)) not in visited_lines:
            visited_lines.add(line)
            assert client.get_account().participant == "exchange"
            pickle.dumps(chain)
        return call_client

    chain = Chain(GENESIS)
    sys.settrace(call_client)
    client.get_account()
    chain.add_epoch_proof(RECEIPTS["valid"]["epoch_2"]["epoch_proofs"][0])
    sys.settrace(None)
    assert threading.enumerate() == [threading.main_thread()]


def close_in_signal_handler(devnet):
    client = devnet.create_client("utility-000")
    submission = client.submit([create_trade()])
    signal.signal(signal.SIGALRM, lambda *_: client.close())
    signal.setitimer(signal.ITIMER_REAL, 0.2)
    assert "closed" in wait_for_failure(submission.wait_until_resolved)


def wait_for_blocked_signal(devnet):
    """The kernel gives the signal to any thread that does not block it, and the default action ends the process."""
    with devnet.create_client("exchange") as client:
        settle_trade(client, create_trade())
        signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
        os.kill(os.getpid(), signal.SIGTERM)
        assert signal.sigwait([signal.SIGTERM]) == signal.SIGTERM


def wait_without_free_descriptors(devnet):
    async def wait_for_timeout():
        submission = await async_client.submit([create_trade()])
        with exhaust_descriptors():
            return await submission.wait_until_resolved(0.1)

    # A write of the trust file would fail too.
    os.environ["HINTERLAND_TRUST_FILE"] = "off"
    async_client = AsyncClient(devnet.load_chain(), devnet.load_signer("utility-000"))
    assert asyncio.run(wait_for_timeout())[0].outcome == "pending"
    submission = devnet.create_client("utility-000").submit([create_trade()])
    with exhaust_descriptors():
        assert submission.wait_until_resolved(0.1)[0].outcome == "pending"


@contextmanager
def exhaust_descriptors():
    logging.getLogger("hinterland").disabled = True
    limits = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (3, limits[1]))
    try:
        yield
    finally:
        resource.setrlimit(resource.RLIMIT_NOFILE, limits)


def submit_after_main_thread(devnet):
    """The default executor then refuses work. The long list of resolutions is not converted on the loop."""

    async def settle_trades():
        async with AsyncClient(devnet.load_chain(), devnet.load_signer("exchange")) as client:
            submission = await client.submit([create_trade() for _ in range(600)])
            resolutions = await submission.wait_until_resolved()
        assert await submission.wait_until_resolved() == resolutions
        print(*{resolution.outcome for resolution in resolutions})

    def run_service():
        threading.main_thread().join()
        asyncio.new_event_loop().run_until_complete(settle_trades())

    threading.Thread(target=run_service).start()


def interrupt_wait(devnet):
    with devnet.create_client("utility-000") as client:
        submission = client.submit([trade := create_trade()])
        with suppress(KeyboardInterrupt):
            print("waiting", flush=True)
            submission.wait_until_resolved(float("inf"))
        client.withdraw([trade])
        assert submission.wait_until_resolved()[0].outcome == "withdrawn"


def interrupt_event_loop(devnet):
    async def wait_for_other_party():
        async with AsyncClient(devnet.load_chain(), devnet.load_signer("utility-000")) as client:
            submission = await client.submit([create_trade()])
            print("waiting", flush=True)
            await submission.wait_until_resolved(float("inf"))

    with suppress(KeyboardInterrupt):
        asyncio.run(wait_for_other_party())


def exit_without_closing(devnet):
    """Prints a verified height. A daemon thread still follows the feed, and an exit handler still uses the client."""
    client = devnet.create_client("exchange")
    threading.Thread(target=lambda: all(client.read_feed(follow=True)), daemon=True).start()
    atexit.register(lambda: print(settle_trade(client, create_trade()).result.height))
    client.submit([create_trade()])


if __name__ == "__main__":
    # A shell starts a background job with SIGINT ignored.
    signal.signal(signal.SIGINT, signal.default_int_handler)
    globals()[sys.argv[1]](Devnet(Path(sys.argv[2])))
