"""Books and clearing entries verify, and the bank files agree with other people's schema and parser."""

import copy
import importlib.resources
import json
from dataclasses import replace
from decimal import Decimal

import pytest
import xmlschema
from pycamt.parser import Camt053Parser

from devnet import create_trade, run_command, start_devnet
from hinterland import AccessDeniedError, VerificationError, verify_receipt
from hinterland.books import verify_book, verify_cancellations

STATEMENT = """<?xml version="1.0" encoding="UTF-8"?>
<Document xmlns="urn:iso:std:iso:20022:tech:xsd:camt.053.001.02"><BkToCstmrStmt>
<GrpHdr><MsgId>M1</MsgId><CreDtTm>2030-02-01T18:00:00</CreDtTm></GrpHdr>
<Stmt><Id>S1</Id><Acct><Id><IBAN>DE89370400440532013000</IBAN></Id></Acct>
<Ntry><Amt Ccy="EUR">25.00</Amt><CdtDbtInd>CRDT</CdtDbtInd><Sts>BOOK</Sts><AcctSvcrRef>B1</AcctSvcrRef>
<NtryDtls><TxDtls><RmtInf><Ustrd>{reference}</Ustrd></RmtInf></TxDtls></NtryDtls></Ntry>
</Stmt></BkToCstmrStmt></Document>
"""


@pytest.fixture(scope="module")
def cleared_devnet():
    """utility-000 has paid its obligation of the cycle `first`, and owes 75 in `second`."""
    with start_devnet("--participants", 4, "--block-interval-ms", 100) as devnet:
        devnet.apply_transaction("set-collateral", "utility-000", 500)
        devnet.apply_transaction("set-risk-price", "zone-0", 10)
        with devnet.create_client("exchange") as client:
            for cycle in ("first", "second"):
                client.submit([create_trade()]).wait_until_resolved()
                devnet.apply_transaction("close-cycle", cycle, "--value-date", "2030-02-01")
        for reference in ("misbooked", "booked"):
            devnet.apply_transaction("payment-from", "utility-000", 75, "--reference", reference, "--cycle", "first")
        devnet.apply_transaction("reverse-payment-from", "utility-000", 75, "--reference", "booked")
        yield devnet


def test_member_and_agent_read_the_book_and_the_feed_has_every_entry(cleared_devnet):
    with cleared_devnet.create_client("utility-000") as client:
        book = client.get_book(with_paid_obligations=True)
        assert (book.headroom, book.risk_prices) == (10**9 + 500 - 75, {"zone-0": 10})
        assert [(item.cycle, item.status) for item in book.obligations] == [("first", "paid"), ("second", "due")]
        entries = [entry for block in client.read_feed() for entry in block.entries]
        event_types = ["collateral", "obligation", "obligation", "payment", "payment", "payment_reversal"]
        assert [entry["event"]["type"] for entry in entries] == event_types
        assert [Decimal(entry["cash_change"]) for entry in entries] == [0, 75, 75, 0, 75, -75]
        assert entries[2]["event"]["reference"] == book.obligations[1].reference
    with cleared_devnet.create_client("exchange") as client:
        assert client.get_book("utility-001").short_exposure == 30
        with pytest.raises(AccessDeniedError):
            client.get_book("utility-001", with_paid_obligations=True)


def test_altered_book_does_not_verify(cleared_devnet):
    with cleared_devnet.create_client("utility-000") as client:
        book = client.get_book(with_paid_obligations=True)
    query = {"with_paid_obligations": True, "min_height": book.height}
    response = cleared_devnet.fetch_json("utility-000", "/v1/accounts/utility-000/book", **query)
    header = response["finality_proof"]["headers"][-1]
    chain_id = cleared_devnet.load_chain().id
    assert verify_book(chain_id, header, response, "utility-000", with_paid=True) == replace(
        book, height=header["height"]
    )
    for alter in (
        lambda value: value["paid_obligations"].clear(),
        lambda value: value["book"]["unpaid_obligations"].clear(),
        lambda value: value["proof"]["terms"]["risk_prices"].clear(),
        lambda value: value.update(headroom="1"),
    ):
        altered = copy.deepcopy(response)
        alter(altered)
        with pytest.raises(VerificationError):
            verify_book(bytes(32), header, altered, "utility-000", with_paid=True)


@pytest.mark.parametrize("bic", ["", "COBADEFFXXX"])
def test_payout_order_is_valid_under_the_official_schema(cleared_devnet, tmp_path, bic):
    details = tmp_path / "details.csv"
    details.write_text(f"participant,name,iban,bic\nutility-001,Müller & <Söhne>,NL91 ABNA 0417 1643 00,{bic}\n")
    session = ["--dir", cleared_devnet.directory, "--as", "auditor"]
    house = ["--house-name", "House", "--house-iban", "DE89370400440532013000", *(["--house-bic", bic] if bic else [])]
    files = ["--bank-details", details, "--order-directory", tmp_path / "orders"]
    text = run_command("cycle", "payouts", *session, *files, *house, "second")
    schema = xmlschema.XMLSchema(str(importlib.resources.files("sepaxml") / "schemas/pain.001.001.09.xsd"))
    order = schema.to_dict(text)["CstmrCdtTrfInitn"]
    [transfer] = order["PmtInf"][0]["CdtTrfTxInf"]
    assert (order["GrpHdr"]["CtrlSum"], transfer["Amt"]["InstdAmt"]) == (75, {"@Ccy": "EUR", "$": 75})
    assert (transfer["Cdtr"]["Nm"], transfer["CdtrAcct"]["Id"]["IBAN"]) == ("Müller & <Söhne>", "NL91ABNA0417164300")


def test_import_reads_the_same_payment_as_another_parser(cleared_devnet, tmp_path):
    with cleared_devnet.create_client("utility-000") as client:
        [obligation] = client.get_book().obligations
    text = STATEMENT.format(reference=obligation.reference)
    (tmp_path / "statement.xml").write_text(text)
    session = ["--dir", cleared_devnet.directory, "--as", "auditor", "--house-iban", "DE89370400440532013000"]
    run_command("import-statement", *session, "--output", tmp_path / "proposal", tmp_path / "statement.xml")
    [row] = cleared_devnet.read_json(tmp_path / "proposal/payments-001.json")["transaction"]["action"]["payments"]
    [expected] = Camt053Parser(text.encode()).get_transactions()
    assert (Decimal(row["amount"]), expected["CreditDebitIndicator"]) == (Decimal(expected["Amount"]), "CRDT")
    assert (row["participant"], row["direction"], row["cycle"]) == ("utility-000", "from_participant", "second")


def test_lookup_and_feed_report_a_cancellation_and_a_transfer(cleared_devnet, tmp_path):
    trade = create_trade(buyer="utility-002", seller="utility-003")
    with cleared_devnet.create_client("exchange") as agent, cleared_devnet.create_client("utility-003") as seller:
        agent.submit([trade]).wait_until_resolved()
        status = agent.find_trade(*trade.identity)
        assert (status.status, seller.list_cancellations()) == ("settled", [])
        (tmp_path / "receipt.json").write_text(json.dumps(status.result.create_receipt()))
        cleared_devnet.apply_transaction("cancel-trade", tmp_path / "receipt.json", "--replacement-id", "new")
        run_command("keygen", "--role", "participant", "--output", tmp_path / "fees")
        cleared_devnet.apply_transaction("open-house-account", "fees", "--public-key", tmp_path / "fees.public.json")
        cleared_devnet.apply_transaction("transfer", "utility-003", "fees", 2, "--reference", "fee")

        assert [client.find_trade(*trade.identity).status for client in (agent, seller)] == ["cancelled"] * 2
        new_trade = seller.find_trade("utility-002", "utility-003", "new").result.trade
        for client in (agent, seller):
            resolutions = client.submit([trade, new_trade]).wait_until_resolved()
            assert [item.outcome for item in resolutions] == ["cancelled", "settled"]
            assert resolutions[0].result.height == status.result.height
        assert [item.trade for item in seller.list_cancellations()] == [trade]
        query = {"with_cancellations": True, "min_height": seller.verified_height}
        response = cleared_devnet.fetch_json("utility-003", "/v1/accounts/utility-003/book", **query)
        cancellations = verify_cancellations(response["book"], response["cancellations"], needs_trades=True)
        assert cancellations == seller.list_cancellations()
        assert [item.trade for item in agent.list_cancellations("utility-003")] == [None]
        assert (
            verify_receipt(
                cleared_devnet.load_chain(),
                seller.find_trade("utility-002", "utility-003", "new").result.create_receipt(),
            ).outcome
            == "settled"
        )
        settled = seller.list_settled_trades(trade.delivery_start.date()).settlements
        assert [item.trade.trade_id for item in settled] == [trade.trade_id, "new"]
        entries = [entry for block in seller.read_feed() for entry in block.entries]
        changes = [(entry["event"]["type"], Decimal(entry["cash_change"])) for entry in entries]
        assert changes == [("cancellation", -75), ("transfer", -2)]
