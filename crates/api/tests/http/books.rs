use std::sync::Arc;

use hinterland_api_types::*;
use hinterland_types::testing::{get_utility_name, parse_name};
use hinterland_types::*;
use serde_json::{Value, json};

use crate::harness::*;

/// Returns the last block, after which utility 0 owes 50 in the cycle `c` and utility 1 has been paid.
fn close_cycle(server: &mut TestServer) -> Arc<Block> {
    let slot = server.confirm_trade("exchange", "t").header().slot;
    let cycle = parse_name("c");
    let payout = PaymentRow {
        participant: get_utility_name(1),
        direction: PaymentDirection::ToParticipant,
        amount: "50".parse().unwrap(),
        reference: "B1".parse().unwrap(),
        cycle: Some(cycle),
        other_references: Vec::new(),
        booking_date: None,
        allow_similar_reference: false,
    };
    let actions = [
        AdminAction::CloseCycle { cycle, value_date: DeliveryDay(22_000) },
        AdminAction::RecordPayments { payments: vec![payout] },
    ];
    server.finalize_block(&actions.map(|action| {
        let signed = server.fixture.sign_transaction(action, slot);
        Arc::new(Batch::from_transaction(signed, Slot(slot.0 + 20)).unwrap())
    }))
}

#[tokio::test]
async fn book_is_for_its_participant_and_its_agents_and_verifies_only_unaltered() {
    let mut server = TestServer::start().await;
    let block = close_cycle(&mut server);
    let path = "/v1/accounts/utility-001/book";
    let full_path = &format!("{path}?with_paid_obligations=true");
    server.get(path, "utility-000").await.assert_error(403, "forbidden", "utility-000");
    server.get(full_path, "exchange").await.assert_error(403, "forbidden", "exchange");
    let verify = |response: &BookResponse| response.verify(block.header(), get_utility_name(1));
    assert!(verify(&server.get(path, "exchange").await.parse()).is_ok());
    let response: BookResponse = server.get(full_path, "utility-001").await.parse();
    assert_eq!(verify(&response).unwrap().headroom, response.account.credit_limit);

    let other: BookResponse = server.get("/v1/accounts/utility-002/book", "auditor").await.parse();
    let (book, merkle_path, paid_obligations) = (other.book, other.merkle_path, None);
    assert!(
        verify(&BookResponse { book, merkle_path, paid_obligations, ..response.clone() }).is_err()
    );
    let alterations: [(fn(&mut BookResponse), _); 5] = [
        (|response| response.headroom.0 += 1, "headroom"),
        (|response| response.book.collateral.0 = i128::MAX, "books_root"),
        (|response| response.account.cash_balance.0 = 1, "state_root"),
        (|response| response.paid_obligations = Some(Vec::new()), "paid_root"),
        (|response| response.proof.terms.currency = "CHF".parse().unwrap(), "state_root"),
    ];
    for (alter, expected) in alterations {
        let mut altered = response.clone();
        alter(&mut altered);
        assert!(verify(&altered).unwrap_err().to_string().contains(expected), "{expected}");
    }
}

#[tokio::test]
async fn books_of_the_house_verify_only_if_they_are_complete() {
    let mut server = TestServer::start().await;
    let block = close_cycle(&mut server);
    let path = "/v1/clearing/books?cycle=c";
    server.get(path, "exchange").await.assert_error(403, "forbidden", "exchange");
    let response: HouseBooksResponse = server.get(path, "auditor").await.parse();
    let verify =
        |response: &HouseBooksResponse| response.verify(block.header(), Some(parse_name("c")));
    assert_eq!((verify(&response), response.cycle_lines.len()), (Ok(()), 2));
    let alterations: [(fn(&mut HouseBooksResponse), _); 6] = [
        (|response| _ = response.accounts.pop(), "accounts_root"),
        (|response| _ = response.books.pop(), "books_root"),
        (|response| response.books[0].unpaid_obligations.clear(), "books_root"),
        (|response| response.cycles.clear(), "cycles_root"),
        (|response| response.cycles.push(response.cycles[0]), "distinct"),
        (|response| _ = response.cycle_lines.pop(), "lines_digest"),
    ];
    for (alter, expected) in alterations {
        let mut altered = response.clone();
        alter(&mut altered);
        assert!(verify(&altered).unwrap_err().to_string().contains(expected), "{expected}");
    }
}

#[tokio::test]
async fn book_and_statement_report_a_cancellation_and_a_late_replacement() {
    let mut server = TestServer::start().await;
    let [trade, replacement] =
        ["t", "new"].map(|trade_id| server.fixture.create_trade(trade_id, 0, 1));
    let action =
        AdminAction::SetCreditLimit { participant: get_utility_name(2), credit_limit: Amount(0) };
    let batch = Batch::from_transaction(server.fixture.sign_transaction(action, Slot(1)), Slot(1));
    server.finalize_block(&[batch.unwrap().into()]);
    let rejected = server.fixture.create_trade("rejected", 2, 0);
    let block =
        server.finalize_block(&[server.sign_batch("exchange", vec![rejected, trade.clone()])]);
    let location = ResultLocation { height: Height(2), leaf_index: block.header().leaf_count - 1 };
    let fixture = server.fixture.clone();
    let sign_cancellation = |trade: &Trade, slot| {
        let replacement = Some(Trade { price_per_mwh: Price(700), ..replacement.clone() }.into());
        fixture.sign_transaction(
            AdminAction::CancelTrade {
                trade: trade.clone().into(),
                location,
                restore_epoch: Epoch(0),
                replacement,
            },
            slot,
        )
    };
    let false_terms = sign_cancellation(&Trade { duration_min: 30, ..trade.clone() }, Slot(1));
    let answer = server.post("/v1/transactions", "", json!(false_terms)).await;
    answer.assert_error(400, "invalid_transaction", "is not the settlement");

    // Every gate of the trade's day has closed by then, even an extended one.
    server.min_slot = Slot(5 * 96 * 1_800);
    let batch =
        Batch::from_transaction(sign_cancellation(&trade, server.min_slot), server.min_slot);
    let block = server.finalize_block(&[batch.unwrap().into()]);
    let path = "/v1/accounts/utility-000/statements/2030-01-02?time_zone=UTC";
    let statement: Value = server.get(path, "auditor").await.parse();
    let rows = statement["trades"].as_array().unwrap().iter();
    let rows = Vec::from_iter(
        rows.map(|r| json!([r["trade_id"], r["is_cancellation"], r["quantity_mwh"], r["cash"]])),
    );
    let expected = json!([
        ["t", false, "1.000", "-50.00000"],
        ["new", false, "1.000", "-7.00000"],
        ["t", true, "-1.000", "50.00000"]
    ]);
    assert_eq!((json!(rows), &statement["summary"]["net_cash"]), (expected, &json!("-7.00000")));
    assert_eq!(statement["trades"][2]["block_time"], "2030-01-06T00:00:00Z");
    let earlier: Value = server.get(&format!("{path}&height=2"), "auditor").await.parse();
    assert_eq!(earlier["summary"]["net_cash"], "-50.00000");

    let path = "/v1/accounts/utility-001/book?with_cancellations=true";
    let verify = |response: &BookResponse| response.verify(block.header(), get_utility_name(1));
    let for_agent: BookResponse = server.get(path, "exchange").await.parse();
    assert!(verify(&for_agent).is_ok() && for_agent.cancellations.unwrap()[0].details.is_none());
    let mut response: BookResponse = server.get(path, "utility-001").await.parse();
    assert!(verify(&response).is_ok());
    response.cancellations.as_mut().unwrap()[0].details.as_mut().unwrap().trade.duration_min = 30;
    assert!(verify(&response).is_err());
    assert!(verify(&BookResponse { cancellations: Some(Vec::new()), ..response }).is_err());
}

#[tokio::test]
async fn waiting_batch_reports_the_cancellation_of_a_duplicate() {
    let mut server = TestServer::start().await;
    let [kept, trade] = ["kept", "t"].map(|trade_id| server.fixture.create_trade(trade_id, 0, 1));
    let block =
        server.finalize_block(&[server.sign_batch("exchange", vec![kept.clone(), trade.clone()])]);
    let location = ResultLocation { height: Height(1), leaf_index: block.header().leaf_count - 1 };
    let action = AdminAction::CancelTrade {
        trade: trade.clone().into(),
        location,
        restore_epoch: Epoch(0),
        replacement: None,
    };
    let signed = server.fixture.sign_transaction(action, Slot(1));
    server.finalize_block(&[Batch::from_transaction(signed, Slot(20)).unwrap().into()]);
    let batch = server.sign_batch("utility-001", vec![kept, trade]);
    let submission = server.post("/v1/batches?wait=true", "utility-001", to_json(&batch));
    server.accepted_batches.recv().await.unwrap();
    server.finalize_block(&[batch]);
    let response: Value = submission.await.parse();
    let heights = [0, 1].map(|index| response["results"][index].get("cancellation_height"));
    assert_eq!(heights, [None, Some(&json!(2))], "{response}");
}
