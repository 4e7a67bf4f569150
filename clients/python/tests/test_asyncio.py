"""`AsyncClient` against a devnet."""

import asyncio
import gc
import inspect
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import aclosing
from dataclasses import replace
from pathlib import Path

import pytest

from devnet import create_trade
from hinterland import (
    AccessDeniedError,
    AsyncClient,
    AsyncSubmission,
    Client,
    KeyRefusedError,
    Signer,
    Submission,
    UnavailableError,
    verify_receipt,
)


def create_async_client(devnet, name, **options):
    return AsyncClient(devnet.load_chain(), devnet.load_signer(name), **options)


@pytest.mark.parametrize(("blocking", "asynchronous"), [(Client, AsyncClient), (Submission, AsyncSubmission)])
def test_both_forms_have_the_same_methods_and_parameters(blocking, asynchronous):
    def list_parameters(cls):
        methods = inspect.getmembers(cls, inspect.isfunction)
        return {name: inspect.signature(method).parameters for name, method in methods if not name.startswith("_")}

    assert list_parameters(asynchronous) == list_parameters(blocking)


def test_both_parties_settle_concurrent_submissions_on_one_loop(devnet):
    trades = [create_trade() for _ in range(200)]

    async def settle_trade(client, trade):
        [resolution] = await (await client.submit([trade])).wait_until_resolved()
        return resolution

    async def settle_trades():
        async with (
            create_async_client(devnet, "utility-000") as buyer,
            create_async_client(devnet, "utility-001") as seller,
        ):
            calls = [settle_trade(client, trade) for client in (buyer, seller) for trade in trades]
            resolutions = await asyncio.gather(*calls)
            assert [(item.outcome, item.trade) for item in resolutions] == [("settled", it) for it in trades] * 2
            result = resolutions[0].result
            assert verify_receipt(devnet.load_chain(), result.create_receipt()) == result
            assert (await buyer.find_trade(*trades[0].identity)).result == result
            assert result in [item async for block in buyer.read_feed() for item in block.results]
            with pytest.raises(AccessDeniedError):
                await buyer.get_account("utility-001")

    asyncio.run(settle_trades())


def test_cancelled_wait_leaves_the_submission_and_the_client_usable(devnet):
    trade = create_trade(buyer="utility-002", seller="utility-003")

    async def withdraw_after_timeout():
        async with create_async_client(devnet, "utility-002") as buyer, aclosing(buyer.watch_open_items()) as changes:
            submission = await buyer.submit([trade])
            with pytest.raises(TimeoutError):
                await asyncio.wait_for(submission.wait_until_resolved(float("inf")), 0.1)
            assert (await anext(changes)).item.trade == trade
            await buyer.withdraw([trade])
            assert [item.outcome for item in await submission.wait_until_resolved()] == ["withdrawn"]
            assert (await anext(changes)).status == "closed"

    asyncio.run(withdraw_after_timeout())


def test_short_correction_does_not_pass_a_long_earlier_call(devnet):
    trades = [create_trade(buyer="utility-004", seller="utility-005") for _ in range(10_000)]
    correction = replace(trades[-1], price_per_mwh=trades[-1].price_per_mwh + 1)

    async def submit_in_order():
        async with create_async_client(devnet, "utility-004") as buyer:
            await buyer.submit(trades[:1])
            calls = [buyer.submit(trades, replace=True), buyer.submit([correction], replace=True)]
            return [submission.get_resolutions()[-1].outcome for submission in await asyncio.gather(*calls)]

    assert asyncio.run(submit_in_order()) == ["superseded", "pending"]


def test_client_outlives_its_loop(devnet):
    client = create_async_client(devnet, "exchange")
    heights = [asyncio.run(client.get_account()).height for _ in range(2)]
    asyncio.run(client.close())
    assert heights[0] <= heights[1] <= client.verified_height


def test_concurrent_calls_share_one_descriptor_and_need_no_executor(devnet):
    def count_event_descriptors():
        paths = Path("/proc/self/fd").iterdir()
        return sum(path.resolve().name == "anon_inode:[eventfd]" for path in paths)

    async def wait_concurrently():
        executor = ThreadPoolExecutor()
        executor.shutdown()
        asyncio.get_running_loop().set_default_executor(executor)
        async with create_async_client(devnet, "utility-000") as client:
            submission = await client.submit([trade := create_trade()])
            idle_count = count_event_descriptors()
            waits = [asyncio.create_task(submission.wait_until_resolved()) for _ in range(100)]
            await asyncio.sleep(0)
            assert count_event_descriptors() == idle_count + 1
            await client.withdraw([trade])
            assert {resolution.outcome for [resolution] in await asyncio.gather(*waits)} == {"withdrawn"}
            assert count_event_descriptors() == idle_count

    gc.collect()
    asyncio.run(wait_concurrently())


@pytest.mark.parametrize(
    ("key_owner", "is_available", "expected_type"),
    [
        ("exchange", True, AsyncSubmission),
        ("exchange", False, UnavailableError),
        ("utility-000", True, KeyRefusedError),
    ],
)
def test_concurrent_first_calls_share_their_attempt_to_connect(devnet, proxy, key_owner, is_available, expected_type):
    request_counts = Counter()

    def count_requests(node, path, forward):
        route = path.split("?")[0]
        request_counts[route] += 1
        return forward() if is_available else (503, {"code": "overloaded", "message": ""})

    async def read_concurrently():
        signer = Signer("exchange", devnet.load_signer(key_owner).export_seed())
        options = {"endpoints": proxy.endpoints, "read_timeout_s": 30 if is_available else 1}
        async with AsyncClient(devnet.load_chain(), signer, **options) as client:
            return await asyncio.gather(*(client.submit([]) for _ in range(1000)), return_exceptions=True)

    proxy.intercept = count_requests
    assert set(map(type, asyncio.run(read_concurrently()))) == {expected_type}
    assert request_counts["/v1/directory"] < 500
