"""The programs of `test_processes.py`. Usage: process_cases.py FUNCTION DEVNET_DIRECTORY"""

import asyncio
import atexit
import gc
import multiprocessing
import os
import resource
import signal
import sys
import tempfile
import threading
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import ExitStack, suppress
from functools import partial
from pathlib import Path

from devnet import Devnet, create_trade
from hinterland import AsyncClient, Client, InvalidTradeError, UnavailableError, verify_receipt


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
    """A client needs 4 descriptors. The limit is too low for each to also keep connections to 3 or 4 validators."""
    client_count, descriptor_limit = 40, 270
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    with ExitStack() as stack:
        clients = [stack.enter_context(devnet.create_client("exchange")) for _ in range(client_count)]
        for client in clients:
            assert client.get_account().participant == "exchange"
        settle_trade(clients[-1], create_trade())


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
