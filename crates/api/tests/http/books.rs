use std::sync::Arc;

use hinterland_api_types::*;
use hinterland_types::testing::{get_utility_name, parse_name};
use hinterland_types::*;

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
