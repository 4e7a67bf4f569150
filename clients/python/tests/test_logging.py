"""The client's warnings in the application's logging."""

import asyncio
import logging
from concurrent.futures import ThreadPoolExecutor
from contextvars import ContextVar

import pytest

from devnet import create_trade
from hinterland import AsyncClient, Client

REQUEST_ID = ContextVar("request_id")


@pytest.mark.parametrize("client_class", [Client, AsyncClient])
def test_warning_is_logged_by_the_waiting_caller_although_a_filter_raises(devnet, proxy, monkeypatch, client_class):
    request_ids = []

    def raise_in_filter(record):
        request_ids.append(REQUEST_ID.get())
        proxy.forward_requests()
        raise LookupError("the filter has failed")

    async def await_first_block():
        async with client:
            return await anext(client.read_feed(follow=True))

    def read_first_block():
        REQUEST_ID.set("feed")
        if client_class is AsyncClient:
            return asyncio.run(await_first_block())
        with client:
            return next(client.read_feed(follow=True))

    monkeypatch.setattr(logging.getLogger("hinterland"), "filters", [raise_in_filter])
    proxy.refuse_requests("/v1/feed", 503, "stalled")
    chain, signer = devnet.load_chain(), devnet.load_signer("exchange")
    client = client_class(chain, signer, endpoints=proxy.endpoints, read_timeout_s=1)
    with ThreadPoolExecutor() as executor:
        assert executor.submit(read_first_block).result().height == 1
    assert set(request_ids) == {"feed"}
    with devnet.create_client("exchange") as exchange:
        assert exchange.submit([create_trade()]).get_resolutions()[0].outcome == "settled"
