"""The trust file, across a restore of the whole network and a fork."""

import json
import shutil
import subprocess

import pytest

from devnet import create_trade, run_command, start_devnet
from hinterland import Chain, Client, ContradictionError, VerificationError, verify_receipt


@pytest.fixture
def network(tmp_path):
    """A devnet, whose member has the genesis file and the trust file in `tmp_path`."""
    with start_devnet("--block-interval-ms", 200) as devnet:
        shutil.copy(devnet.directory / "genesis.json", tmp_path)
        yield devnet, tmp_path / "genesis.json"


def connect_client(devnet, genesis_file):
    return Client(Chain.load(genesis_file), devnet.load_signer("exchange"))


def settle_trade(client, trade):
    [resolution] = client.submit([trade]).wait_until_resolved(timeout_s=60)
    assert resolution.outcome == "settled"
    return resolution.result.create_receipt()


def test_restore_needs_an_import_only_if_it_abandons_a_verified_block(network):
    devnet, genesis_file = network
    trade = create_trade()
    with connect_client(*network) as client:
        kept = settle_trade(client, create_trade())
        devnet.back_up(should_restart=False)
        devnet.restore_backup()
        settle_trade(client, create_trade())
        devnet.back_up()
        lost = settle_trade(client, trade)
        certificate = devnet.restore_backup()
        with pytest.raises(ContradictionError, match="hinterland trust import"):
            list(client.read_feed())
    with connect_client(*network) as client, pytest.raises(ContradictionError, match="hinterland trust import"):
        client.submit([trade])
    # The command shares the file that Python has written.
    with pytest.raises(subprocess.CalledProcessError):
        run_command("status", "--genesis", genesis_file)

    run_command("trust", "import", "--genesis", genesis_file, certificate)
    with connect_client(*network) as client:
        new = settle_trade(client, trade)
    shown = json.loads(run_command("trust", "show", "--genesis", genesis_file))
    assert (len(shown["restores"]), shown["latest_block"]["height"] >= new["height"]) == (2, True)
    for receipt in (kept, new):
        assert verify_receipt(Chain.load(genesis_file), receipt).create_receipt() == receipt
    with pytest.raises(VerificationError, match="submit it again"):
        verify_receipt(Chain.load(genesis_file), lost)


def test_returning_member_refuses_a_fork_from_disk_images(network):
    devnet, genesis_file = network
    trade = create_trade()
    devnet.back_up()
    with connect_client(*network) as client:
        settle_trade(client, trade)
    trusted = Chain.load(genesis_file).trusted_block
    devnet.start_from_images()
    with devnet.create_client("exchange") as new_member:
        for height in (0, trusted.ref.height + 5):
            next(block for block in new_member.read_feed(follow=True) if block.height > height)
            with connect_client(*network) as client, pytest.raises(ContradictionError, match="has forked"):
                client.submit([trade]).wait_until_resolved(timeout_s=60)
        assert new_member.find_trade(*trade.identity).status == "unknown"
    assert Chain.load(genesis_file).trusted_block == trusted


def test_trusted_block_advances_from_genesis(devnet, tmp_path):
    paths = devnet.directory / "genesis.json", tmp_path / "trust.json"
    chain_id = devnet.load_chain().id.hex()
    # An import of a restore without backups leaves this block.
    block = {"epoch": 0, "height": 0, "slot": 0, "id": chain_id}
    paths[1].write_text(
        json.dumps({"format_version": 1, "chain_id": chain_id, "epoch_proofs": [], "latest_block": block})
    )
    chain = Chain.load(*paths)
    with Client(chain, devnet.load_signer("exchange")) as client:
        height = settle_trade(client, create_trade())["height"]
    assert chain.trusted_block.ref.height >= height


def test_client_submits_nothing_if_it_cannot_write_the_file(devnet, tmp_path):
    (tmp_path / "trust.json.lock").mkdir()
    chain = Chain.load(devnet.directory / "genesis.json", tmp_path / "trust.json")
    with (
        Client(chain, devnet.load_signer("exchange")) as client,
        pytest.raises(VerificationError, match="Nothing is submitted without that file"),
    ):
        client.submit([create_trade()])


@pytest.mark.parametrize("text", ["", "[]", '{"format_version": 1}'])
def test_damaged_file_is_refused(devnet, tmp_path, text):
    (tmp_path / "trust.json").write_text(text)
    with pytest.raises(VerificationError, match=r"trust\.json is invalid"):
        Chain.load(devnet.directory / "genesis.json", tmp_path / "trust.json")
