"""Feed cursors across a restore of the whole network."""

import pytest

from devnet import create_trade, start_devnet
from hinterland import Chain, Client, CursorMismatchError


def list_trades(blocks):
    return [result.trade for block in blocks for result in block.results]


def read_common_height(devnet):
    return devnet.read_json("trust.json")["epoch_proofs"][-1]["restore"]["common_height"]


@pytest.mark.parametrize("is_certified", [True, False])
def test_cursor_of_a_block_that_a_restore_has_removed_is_refused(is_certified, tmp_path):
    kept, lost, new = (create_trade() for _ in range(3))
    with start_devnet("--block-interval-ms", 200) as devnet:
        chain = Chain.load(devnet.directory / "genesis.json", tmp_path / "trust.json")
        with Client(chain, devnet.load_signer("exchange")) as client:
            client.submit([kept])
            kept_block = list(client.read_feed())[-1]
            devnet.back_up()
            client.submit([lost])
            open_feed = client.read_feed(after_cursor=kept_block.cursor, follow=True)
            lost_block = next(block for block in open_feed if block.results)
            buyer = Client(chain, devnet.load_signer("utility-000"))
            removed_submission = buyer.submit([create_trade()])
            (devnet.restore_backup if is_certified else devnet.start_from_images)()
            with devnet.create_client("exchange") as new_client:
                new_client.submit([new])
                assert list_trades(new_client.read_feed(after_cursor=kept_block.cursor)) == [new]
                # A bare height cannot tell the start block of a restore from an abandoned sibling.
                if is_certified and kept_block.height > read_common_height(devnet):
                    with pytest.raises(CursorMismatchError, match="before a restore"):
                        list(new_client.read_feed(kept_block.height))
                else:
                    assert list_trades(new_client.read_feed(kept_block.height)) == [new]
                with pytest.raises(CursorMismatchError, match=lost_block.cursor):
                    list(new_client.read_feed(after_cursor=lost_block.cursor))
            with buyer, pytest.raises(CursorMismatchError):
                removed_submission.wait_until_resolved()
            assert removed_submission.get_resolutions()[0].outcome == "unknown"
            with pytest.raises(CursorMismatchError):
                next(block for block in open_feed if block.height > lost_block.height + 50)
        reason = "before a restore" if is_certified else "does not contain the block"
        with devnet.create_client("exchange") as client, pytest.raises(CursorMismatchError, match=reason):
            list(client.read_feed(1_000_000))


def test_cursor_beyond_the_chain_is_refused_at_once(create_client):
    for verified_height in (0, 1_000_000):
        with pytest.raises(CursorMismatchError, match="does not contain the block"):
            next(create_client("exchange", verified_height=verified_height).read_feed(after_cursor=f"1000000:{0:064}"))


def test_height_alone_shows_a_restore_after_the_chain_has_regrown():
    with start_devnet("--block-interval-ms", 200) as devnet:
        devnet.back_up()
        with devnet.create_client("exchange") as client:
            height = client.submit([create_trade()]).get_resolutions()[0].result.height
        devnet.restore_backup()
        # This member learns of the restore from the nodes.
        (devnet.directory / "trust.json").unlink()
        with devnet.create_client("exchange") as client:
            client.submit([trade := create_trade()])
            last_block = next(block for block in client.read_feed(follow=True) if block.height > height)
            with pytest.raises(CursorMismatchError) as error:
                list(client.read_feed(height))
            assert list_trades(client.read_feed(error.value.return_height)) == [trade]
            assert next(client.read_feed(after_cursor=last_block.cursor, follow=True)).height == last_block.height + 1


@pytest.mark.parametrize("cursor", ["", "12-0", "12:ab", "0:" + "0" * 64, "12@"])
def test_malformed_cursor_is_refused(create_client, cursor):
    with pytest.raises(ValueError, match="HEIGHT:BLOCK_ID"):
        next(create_client("exchange").read_feed(after_cursor=cursor))
