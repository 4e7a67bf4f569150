"""A new client's first read includes what another client has seen."""

import pytest

from devnet import create_trade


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


def test_new_client_reads_the_greatest_proven_height_without_a_quorum(create_client, proxy):
    [resolution] = create_client("exchange").submit([create_trade()]).get_resolutions()
    refusal = 503, {"code": "overloaded", "message": ""}
    proxy.intercept = lambda node, path, forward: refusal if node.startswith("validator") else forward()
    client = create_client("utility-000", endpoints=proxy.endpoints)
    client.synchronize_height()
    assert client.verified_height >= resolution.result.height
