"""A new client's first read includes what another client has seen."""

from collections import Counter

import pytest

from devnet import create_trade
from hinterland import UnavailableError


@pytest.mark.parametrize("certified_height", [0, 2**63])
def test_new_client_is_not_misled_by_one_validator(create_client, proxy, certified_height):
    responses = {}

    def record_response(node, path, forward):
        response = responses[path.split("?")[0]] = forward()
        return response

    proxy.intercept = record_response
    create_client("utility-000", endpoints=proxy.endpoints).get_account()
    old_account = responses["/v1/accounts/utility-000"]
    old_status = responses["/v1/status"][1]
    [resolution] = create_client("exchange").submit([create_trade()]).get_resolutions()
    account_nodes = []

    def serve_old_state(node, path, forward):
        if node == "validator-0" and path.startswith("/v1/status"):
            return 200, old_status | {"certified_height": certified_height}
        if path.startswith("/v1/accounts"):
            account_nodes.append(node)
            if len(account_nodes) == 1:
                return old_account
        return forward()

    proxy.intercept = serve_old_state
    assert create_client("utility-000", endpoints=proxy.endpoints).get_account().height >= resolution.result.height


def test_without_a_quorum_only_a_client_with_a_height_reads(create_client, proxy):
    [resolution] = create_client("exchange").submit([create_trade()]).get_resolutions()
    refusal = 503, {"code": "overloaded", "message": ""}
    proxy.intercept = lambda node, path, forward: refusal if node in ("validator-0", "validator-1") else forward()
    client = create_client("exchange", endpoints=proxy.endpoints, read_timeout_s=0)
    assert client.submit([create_trade()]).get_resolutions()[0].outcome == "settled"
    with pytest.raises(UnavailableError, match="of the 3 required validators answered"):
        client.get_account()
    client = create_client("exchange", endpoints=proxy.endpoints, verified_height=resolution.result.height)
    assert client.get_account().height >= resolution.result.height


def test_one_validator_behind_every_name_is_no_quorum(create_client, proxy):
    endpoints = dict.fromkeys(proxy.endpoints, proxy.endpoints["validator-0"])
    with pytest.raises(UnavailableError, match="of the 3 required validators answered"):
        create_client("exchange", endpoints=endpoints, read_timeout_s=0).get_account()


def test_statuses_of_several_rounds_form_a_quorum(create_client, proxy):
    """Each validator answers once: validator-0 its first request, validator-1 its second, and so on."""
    request_counts = Counter()

    def answer_once(node, path, forward):
        if path != "/v1/status":
            return forward()
        request_counts[node] += 1
        return (
            forward()
            if node == f"validator-{request_counts[node] - 1}"
            else (503, {"code": "overloaded", "message": ""})
        )

    proxy.intercept = answer_once
    assert create_client("exchange", endpoints=proxy.endpoints).get_account().participant == "exchange"
